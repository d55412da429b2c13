# Smaller faults of 0.2.0, and their tests

Paths are under `tests/`.

| Input | Got | Now | Test |
|---|---|---|---|
| The leader's machine is lost | No `failure` event, a counter of 0, and 13% lost for 22% | The [timeline is in the record](stored-timeline.md) | `cluster/acceptance/test_lost_leader.py`; `simulation/test_timeline_scenarios.py::test_lost_time_is_right_after_the_loss_of_two_leaders` |
| Any failure | The event named no machine, and `status` no dead one | Both do | The same; `simulation/test_timeline_scenarios.py::test_dead_spare_is_listed_until_it_returns_and_a_drained_one_is_not` |
| Draining from 3 to 2 of an original 5 storage nodes | A wait until the timeout | Refused. The command and the leader share one rule. | `cluster/faults/test_refused_drain.py` |
| `output --follow --join` while the only coordinator pauses for 4 s | Exit 1 | It waits up to 10 minutes, and other reads 30 s | `cluster/acceptance/test_follow_output.py::test_one_rank_is_followed_over_the_network_through_a_pause_to_the_end` |
| 6 of 11 storage nodes are cut off for 30 s | Five voters were removed and added again | An absence counts only while a majority is live | `simulation/test_membership_scenarios.py::test_nodes_keep_their_votes_when_a_majority_returns_one_by_one` |
| A full disk | "electing a leader" | `waiting`, with the nodes and their error | `cluster/faults/test_disk_faults.py::test_status_names_the_full_disks_that_block_an_election` |
| `verify` with 708 MB of output | 2.1 GB of memory | Stripe by stripe: 15 MB for one such object in a 3+2 code, which took 1,162 MB, in the same time | `unit/parts/test_fragment_transfer.py::test_verify_holds_only_stripes_of_a_large_object` |
