Status: limit, for globals outside the table of settings.

# A recovery silently undid a change of a library's setting

**Found by** a tester of the known client reports, a model. The default dtype and the decimal precision went back to
their initial values.

**Cause.** A snapshot held no global but the generators.

**Fix.** A table lists the settings that decide results. A snapshot stores those that the loop has changed, and a
resume sets them at its first request for a batch. Reporting them instead would refuse a loop that sets one in every
step.

A changed entry of `os.environ` may be a secret, so it is named and not saved. Libraries change others on import, so
it counts only if the job's code has its name or, since the second fix, has written it. A wrapper of `os.putenv` records the writer.

**Left.** `jax.config` and other globals. A prototype that compared the scalars of all library modules named 96 of 240 programs, and took
38 ms for each snapshot. `test_global_of_a_library_is_not_lost` in `test_known_issues.py` is expected to fail.

**Test.** The two `test_change_of_a_..._setting_is_restored` tests and `test_environment_variable_...` in `tests/unit/state/test_hidden_progress.py`.
The program `torch_default_dtype_set_once_late` needs no correction now. The script holds.

**Cost.** Nine reads and a copy of the environment at each snapshot.

**Attempts with their code.** [Comparing the libraries' globals](../experiments/state_attempts.py) also names `tempfile.tempdir`, a cache. Reading an `mmap`'s position names a job that seeks before each read, and
reading a progress bar's count names every bar. In each case the correct job leaves the same change as the wrong one.
