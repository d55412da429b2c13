Status: limit, for an object that a step writes to, or that lies beyond the constant's first 200,000 items. The job has listed the constant.

# References from the state to a listed constant became copies

**Found by** the worker tester, a model. `city not in state["tour"]` was true again after a recovery.

**Cause.** Only the objects of the initial state have origins.

**An exact restore failed.** It named each instance that a variable reached by its scalars and its order, and refilled the
new process's instance. That broke four kinds of correct job:
[rebound variables](rebound_variable_aliases_saved_instance.md), [another order](restore_overwrites_other_instance.md),
[shared fields](restore_detaches_constant_fields.md) and [large constants](listed_constant_multiplies_memory.md). It is deleted.
Matching a whole constant by its digest would be sound, but hashes it at each snapshot, which listing is meant to avoid.

**Fix.** The resume is refused as `cities<identity>` if an instance of the constant that compares by identity is a key in
`state`, or an item of a sequence or set. The first snapshot with one prints the name.

**Second fix.** Naming every shared object would refuse `state["current"] = tasks[name]`. Instead a snapshot stores the object's position in the variable
beside its contents. A restore takes the new process's object at that position if it is equal, and otherwise a copy, as before. It never writes to the constant, which
was the fault of the first attempt. The index takes 16 bytes for each of at most 200,000 objects. A tester of that fix, a model, showed that it separated a linked
dict from its `Counter` or array view that `state` also held. An object is now linked only if none of its parts has an alias, which one pass over the nodes decides.

**Test.** `tests/unit/state/test_shared_instances.py`, and `test_list_of_a_listed_constant_keeps_its_identity` in `test_known_issues.py`. The script's job is refused
by name, which its harness accepts once it looks for `no checkpoint holds the value of`.

**Cost.** A job that only collects such instances needs one more name in `process_local`. A start took 0.3 s and 15 MiB for a
million listed instances (measured once). If the state has a collection of their class, one snapshot reads the constant whole.

**Attempt for a write.** [Refusing a resume whose object differs](../experiments/state_attempts.py) also refuses a listed buffer that each step overwrites, which is exact.
A search without the limit of items would index the whole constant in each process, which listing it is meant to avoid. `test_late_item_of_a_large_listed_constant_keeps_its_identity` is expected to fail.
