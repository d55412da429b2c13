# A recovery silently undid a change of a library's setting

**Found by** a tester of the known client reports, a model. The default dtype and the decimal precision went back to
their initial values.

**Cause.** A snapshot held no global but the generators.

**Fix.** A table lists the settings that decide results. A snapshot stores those that the loop has changed, and a
resume sets them at its first request for a batch. Reporting them instead would refuse a loop that sets one in every
step.

**Left.** `os.environ`, which libraries change on import, `jax.config` and other globals are not covered.

**Test.** The two `test_change_of_a_..._setting_is_restored` tests in `tests/unit/state/test_hidden_progress.py`.
The program `torch_default_dtype_set_once_late` needs no correction now. The script holds.

**Cost.** Nine reads at each snapshot.
