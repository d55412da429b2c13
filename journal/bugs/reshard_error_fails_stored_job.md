# An exception in a `reshard` function turned a stopped job and its archive into failed ones

**Found by** the tester of the operator's tools, a model. The manual says that nothing stored has changed.

**Cause.** Only fatal errors counted as a refusal, and not an exception that reached `--restart-limit`.

**Fix.** Any failure before the launch has completed a step is a refusal, also one in the set-up.

**Test.** `test_exception_in_a_reshard_function_changes_nothing`.

**Cost.** None.
