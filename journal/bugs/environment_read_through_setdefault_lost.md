# A recovery lost an environment variable that only `setdefault` read

**Found by** the tester of the listed leads, a model.

**Symptom.** A step assigned `os.environ["PHASE"]`, and a later one read it through `setdefault`. After a recovery it
got the default, with exit code 0.

**Cause.** The check took the key of every `setdefault` for a write.

**Attempt.** Release 0.4.0 told reads from writes by their bytecode. It missed a variable that only `setdefault` writes, or whose
default has a branch.

**Fix.** That analysis is deleted. A changed environment variable is named if the job's code has its name at all.

**Test.** `test_environment_variable_that_only_setdefault_writes_is_named` in `tests/unit/state/test_named_state.py`.

**Cost.** A variable that the loop sets only for its child processes must be listed.
