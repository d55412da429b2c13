# A job that was upgraded during a change of voters committed no more checkpoints

**Found by** the operator tester, a model. Release 0.3.0 was killed while it grew from three to six commands on two hosts. The
upgraded job ran on with `checkpoints need 3 failure domains, and 2 are up`.

**Cause.** Only the first write to a record of an earlier format resets its parity
(upgrade_ends_checkpoints_on_shared_hosts.md). For a joint record, that write completed the change and skipped the reset.

**Fix.** The reset comes first, and counts the hosts of both voter sets, because 0.3.0 raised the parity in the joint record.

**Test.** The cases with `next_voter_count` in `tests/unit/coordinator/test_stored_parity.py`. With real processes, the job
above commits again.

**Cost.** None beyond that of the earlier fix.
