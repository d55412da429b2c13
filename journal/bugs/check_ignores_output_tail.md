# `stepmark check --steps` passed a job whose output differed

**Found by** the worker tester, a model. The faulty run emitted four lines and the reference one, and the result was
`IDENTICAL`.

**Cause.** Stopped runs end at different steps, so only the shorter output was compared.

**Fix.** The trace has the output's size after each step, and the check compares it.

**Test.** `test_additional_output_of_a_stopped_run_is_located` in `tests/cluster/tools/test_check_command.py`. The script
holds.

**Cost.** None.
