# Uncommitted output and memory grew without bound

**Found by** the recovery tester, a model. A rank with a small state emitted 25 MB/s. After a minute, 858 MB were uncommitted and the
worker had 2.1 GB resident. The same cause made `test_output_is_compacted_and_retired_fragments_are_deleted` fail under load.

**Cause.** The paced rate came from the part's size alone, without the output segment. And nothing slowed a job that emitted faster
than it committed, for any reason.

**Fix.** The rate counts the output. With 256 MiB uncommitted on one rank, all ranks wait until they can take a snapshot, and the
upload that they wait for is no longer paced. That also covers slow disks, a lost quorum and the rate limit of spares. The ranks agree
on the wait through a control bit: one rank that waited alone would look like a broken link. A trial restore ends at such a wait.

**Tests.** `test_rate_keeps_up_with_the_output_of_a_small_state` and `tests/simulation/test_output_limit_scenarios.py`, which fail
without the two changes. The script holds: at most 75 MB were uncommitted, and 248 MB resident (measured once).

**Cost.** A job with that much output now stops stepping while nothing can commit. Its status says so.
