# A refusal of `--archive` advised the refused command

**Found by** a tester, a model. `--from-archive A --from-step OLD --archive A` was told to pass `--from-archive` with an empty `--dir`. It also warned
that the job runs without `--archive`.

**Cause.** Only a job from an archive's newest checkpoint may continue it, which the advice left out. The warning took the options that the job had
inherited from the archive for those of its launch.

**Fix.** The advice says to omit `--from-step`. Inherited options cause no warning.

**Test.** `test_job_from_an_older_step_is_told_how_to_continue_its_archive`.

**Cost.** None.
