# References from the state to a listed constant became copies

**Found by** the worker tester, a model. `city not in state["tour"]` was true again after a recovery.

**Cause.** Only the objects of the initial state had origins.

**Fix.** Before the loop, one pass lists the instances of the job's classes that any variable reaches. A snapshot
names such an instance by its class, its initial scalars and its index among equal ones, and a restore refills the
new process's instance. That also holds for an unlisted constant, so listing it later stays exact. After a change of
the program, a match by index alone needs `--allow-change state`.

**Left.** The state still gets copies of a listed constant's lists, dicts and arrays, of instances that only a
closure reaches, of members of a set with equal scalars, and of instances whose scalars differ in each process.
So it does of an instance to which the loop has rebound a reference
([rebound_variable_aliases_saved_instance](rebound_variable_aliases_saved_instance.md)).

**Test.** `tests/unit/state/test_shared_instances.py`. The script holds.

**Cost.** Each start of a process takes 1.8 s more for a million dicts in variables, and 6 s for a million
instances, listed or not (one run, on a loaded machine). `save_variables=False` skips the pass.
