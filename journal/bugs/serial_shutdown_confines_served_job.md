# Ending seven serving machines one by one left four voters

**Found by** a tester of the fixes, a model.

**Symptom.** Every disk was kept, but the loss of two then left the finished job without a quorum. 0.5.0 kept five voters.

**Cause.** A regression of [the fix for a lost zone](evacuation_leaves_no_quorum.md), which removed every absent vote together with the signalled ones.

**Fix.** The absent nodes lose their votes only in a second change, if the remaining ones still cannot restart.

**Cost.** That case takes one more change of the voters.

**It came back** with real processes, which a later tester (a model) ended one by one: six or seven machines kept three voters, and the loss of two of those left no quorum.
The three remaining machines were only a bare majority of five, so the second change followed. The test had passed only with no gap between the signals, and failed with a gap of 1 s.

**Second fix.** When a single command leaves a job that has ended, a majority of the remaining machines is enough, and the choice of voters assumes that its disk stays.
If those disks are lost after all, the last three machines need `--accept-bare-majority`, as three of five always do. Commands that leave together still leave three voters.

**Tests.** `test_ending_seven_serving_machines_one_by_one_keeps_five_voters` in `tests/simulation/test_evacuation_scenarios.py`.
