# A write-back overwrote the record on a disk from another copy of the job

**Found by** simulator seed 43,100,611; it was not run on real processes. A coordinator had won an election while it ignored a disk from a copy of the
job. Before its write-back committed, it lost all but one of the job's own disks. It then sent the write-back to the copy's disk, which accepted it.
The seed also passes `--accept-bare-majority`, but the bug does not need that option.

**Cause.** Without a commit or a confirmed node, the most common history was the reference. With one disk of each, the copy won the tie, so the job's
own disk was ignored and the copy's was not.

**Fix.** A pending write-back is the reference, as a commit is: a quorum has chosen its history.

**Test.** `test_write_back_that_reaches_one_own_disk_and_one_of_a_copy_does_not_overwrite_the_copy` in `tests/simulation/test_copied_disk_scenarios.py`,
and the seed in `test_random_faults.py`.
