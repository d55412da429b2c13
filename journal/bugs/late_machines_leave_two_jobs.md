# After a restart of all machines, a second job ran beside the real one and took its archive

**Found by** the voters tester, a model. The first host had lost its disk, and it and two added machines started first with `--from-archive`.

**Cause.** One of three coordinators could create a job. Once that job had committed, it ignored the archive's origin, which was the running job.

**Fix.** A creation needs half of the coordinators of `--join`, so one lost disk cannot hide the job. If a job is created nevertheless, it fails once an
earlier one with the same `--join` has a quorum, also if that is its origin. A leftover leader without a quorum still counts for nothing.

**Test.** `test_empty_machines_with_one_of_three_coordinators_create_no_job` in `tests/simulation/test_creation_scenarios.py`, and the last test of
`tests/unit/coordinator/test_other_jobs.py`. The script holds.

**Cost.** A creation waits for the second of three coordinators.
