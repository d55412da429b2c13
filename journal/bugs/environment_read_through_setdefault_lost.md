# A recovery lost an environment variable that only `setdefault` read

**Found by** the tester of the listed leads, a model.

**Symptom.** A step assigned `os.environ["PHASE"]`, and a later one read it through `setdefault`. After a recovery it
got the default, with exit code 0.

**Cause.** The check took the key of every `setdefault` for a write.

**Fix.** The call is a read if its result is used and the job also assigns that key. Without the second condition, a job
that only sets and uses a constant default would be refused.

**Test.** `test_setdefault_reads_an_assigned_variable_only_if_its_result_is_used` in
`tests/unit/state/test_hidden_progress.py`.

**Cost.** Such a variable is now named, like one that `get` reads. One that only `setdefault` writes, or whose default
has a branch, is still missed.
