Status: fixed if three machines remain. With two, no fix is possible.

# Serving machines that end in pairs left three voters

**Found by** two testers, which were models, on real processes. Six or seven machines served a finished job, and their commands were ended two at a time. The loss of two
of the last machines then left no quorum.

**Cause.** Only a single command's exit counted as one whose disk stays. After a pair, the remaining three had to be a quorum for a restart, which takes the votes of all others.

**Fix.** A majority is enough whenever three machines of a job that has ended remain. Seven or nine machines that end in pairs keep five voters.

**Cost.** If those disks are lost after all, the last three machines need `--accept-bare-majority`, and survive no further loss until machines join.

**Left.** Six machines that end in pairs leave two, and the leader sees the same events as in a reclaim in two waves. [No choice of voters serves both](ending_serving_machines_lowers_parity.md),
and the other choice loses a reclaimed job for certain. Three of six that end together still leave three voters, which is what survives the reclaim of a zone and one more loss.

**Test.** `test_ending_serving_machines_in_pairs_keeps_five_voters`. The case of six machines is expected to fail.

**Why no quorum rule serves both.** Let D, E and F of six machines get SIGTERM together. If their disks are reclaimed, the job must survive one more loss, so A and B must be a quorum.
If they stay, it must survive the loss of A and B, so C, D, E and F must be one. Two quorums must share a node, and these share none, whatever the number or the weights of the voters.
Five voters would only move the failure to the reclaim. No later event tells the cases apart, because a machine whose command has exited sends nothing.
The same holds if two machines remain: they must be a quorum, and so must all the others.
