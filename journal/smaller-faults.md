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
| One of 11 storage disks is limited to 3 MiB/s | A commit of 58 s for 18 | [Not reproduced](#a-slow-disk): an upload takes 26 to 28 s | `unit/parts/test_slow_disk.py` |
| A page migrates during a dry run | Counted as a write | [Not counted](snapshot-pause.md#migrating-pages) | `unit/worker/test_background_copy.py::test_page_migration_is_no_write_and_hides_none` |
| `batch_isend_irecv` on a newer PyTorch | No backend for the CPU | Works on 2.16 | `cluster/pytorch/test_sharded_training.py::test_merged_shards_equal_the_unsharded_values`, in `scripts/test-platforms` |
| `new_group(backend="gloo")` | A silent hang | Stepmark's group serves every backend | `check_subgroups` in `cluster/pytorch/test_process_group.py`'s first job |
| A small `broadcast` into a tensor that is saved for the backward pass | "modified by an inplace operation" | Accepted at any size, as are the other calls that Gloo accepts | `check_saved_tensors` in the same job |
| Accelerate's optimizer in `state` | A refused resume | Identical | `programs/cases/accelerate_prepared_objects.py` |
| The token `passwordpassword` | Accepted, with a cheap scrypt | [Refused](encryption.md#weak-tokens); N is 2^17 | `unit/transport/test_tokens.py` |
| An independent Noise implementation | No live test | Tested in both roles | `unit/transport/test_noise_interoperation.py` |
| gzip named `.tar`; `.tzst`; `.bgz` | Refused | The first bytes decide | `unit/data/test_compression.py` |
| Two links to one empty gzip shard | Refused | Accepted for a shard without records, in any format | `unit/data/test_paths.py::test_only_a_shard_without_records_may_have_two_links` |
| Arrow: a union with an empty batch, a dictionary of lists, run-end encoding | A segmentation fault; refused; refused | Read, also nested. A union with a view or run-end member is refused by name. | `unit/data/test_arrow_types.py` |

## A slow disk

Measured in one process on loopback, without a read-back: each of 10 or 11 uploaders sends 400 MB at 30 MB/s to real fragment
servers. Writes are discarded, and those of one server are limited to 3 MiB/s. Each cell is the range over the uploaders of one run.

| Nodes | No slow disk | Before | Now |
|---|---|---|---|
| 11, so one is spare | 17-19 s | 26-28 s | The same code |
| 10 | 18 s | 40-42 s | 27-36 s |

The 10 s are the failure timeout, in which the slow stream blocks the others, and the repetition of one fragment. A shorter
timeout would risk dropping receivers that only wait for a busy core. Without a spare, the other nine fragments were completed
and then discarded, because the code was too wide. The upload now stops at once. What made a commit take 58 s on real machines
is still unknown. On 11 real machines with 9 ranks, and one disk at 3 MiB/s for 45 s, the two commits of `dee850d` in that time took 12.5 and
5.1 s, against 5.1 to 9.2 s afterwards (one run, with a higher upload rate). A held checkpoint of 3 ranks on 11 local storage nodes took 7 s for 1.5, also with 0.2.0.
