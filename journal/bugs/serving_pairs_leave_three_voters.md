Status: open.

# Serving machines that end in pairs leave three voters

**Found by** two testers, which were models, on real processes. Six or seven machines served a finished job, and their commands were ended two at a time. The loss of two
of the last machines then left no quorum. With six machines, `1428026e` passed its one run, so this is probably a regression of [the move to two machines](ending_serving_machines_lowers_parity.md).

**Cause.** Probably that a notice to several machines counts as a reclaim, so their votes move to the few that remain. Only a single command's exit counts as one whose disk stays. No fix was tried.

**Test.** `test_ending_serving_machines_in_pairs_keeps_five_voters` is expected to fail.
