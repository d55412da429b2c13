# `--from-archive` silently stopped keeping milestones

**Found by** the upgrade tester, a model, with a last launch that had inherited `--milestone-steps`.

**Cause.** An archive had no `launch_options`.

**Fix.** It has the two that a resume inherits, and the job that is created from it takes them.

**Test.** `test_job_from_an_archive_inherits_the_retention_options` in `tests/cluster/tools/test_background_archive.py`. The
script holds. **Cost.** None.
