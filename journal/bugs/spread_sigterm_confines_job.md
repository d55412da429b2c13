# SIGTERM to all five machines within 1.5 s left a job that two losses destroyed

**Found by** the tester of the fixes, a model.

**Symptom.** Three machines got SIGTERM, and the other two 1.5 s later. The job stopped with three voters and a parity of 1, without a message.

**Cause.** A regression of the [evacuation to two machines](notice_leaves_two_machines.md), which began after two heartbeats.

**Fix.** It begins after a failure timeout without a further notice. Until then, a checkpoint that would depend on the signalled machines waits.

**Cost.** A notice that leaves two machines must be 5 s longer. With a longer spread than that, the job still stops on those two.

**Tests.** `test_sigterm_to_three_and_soon_to_all_five_machines_keeps_the_voters_and_the_parity` in `tests/simulation/test_evacuation_scenarios.py`.

**Second fix.** The first waited for one failure timeout, and narrowed the manual's 15 s to that. The evacuation to two machines now waits for three, unless a
voter is lost too. It costs 10 s of such a notice, so the simulator's deadline for two remaining machines rose by as much.
`test_sigterm_to_the_last_two_machines_within_three_timeouts_costs_no_redundancy` fails without it.

**Why the rest has no fix.** Once A and B are a quorum, C, D and E exit, and no later record reaches their disks. When A and B get SIGTERM too, the job could survive their loss only if C, D and E were a quorum as well.
The two sets share no node, so both could commit. A longer wait before the evacuation only moves the limit, and must end within a notice of 30 s.
`test_late_sigterm_to_the_last_two_machines_costs_no_redundancy` is the expected failure. Serving the job on all five machines restores its parity and its voters.
