# A job took over the archive of a sibling history

**Found by** the archive tester, a model. `--from-archive A --archive B` overwrote B's last checkpoint and mixed the outputs.

**Cause.** An origin was a job id, a version and a step, which copies of a run directory share.

**Fix.** `archive.origin_digest` adds the checkpoint's time, part digests and output sizes. A job that 0.3.0 created has
none, and is compared as before.

**Test.** `tests/cluster/tools/test_archive_writers.py`:
`test_only_a_job_created_from_the_newest_checkpoint_continues_an_archive`. The script holds.

**Cost.** None.
