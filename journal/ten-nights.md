# Ten nights of checkpoints, and the regressions of the tails

A night is taken as 1,000 checkpoints, 100 milestones and 10 recoveries. Figures are **measured** on four shared cores unless marked. The states were tiny, so this is a test of the control plane.

## The run

Four ranks of 32 kB on six `node` commands, with a checkpoint in each step and a milestone in every tenth, made **9,914 commits, 1,009 milestones and 105 recoveries** without an abort.
`bc3e87d5` ran the first 6,957 commits, and a second launch with the fixes ran the rest.

| | First launch | Second launch |
|---|---|---|
| The leader's memory | 43 → 60 MB in 6,000 commits and 57 recoveries | 50 → 54 MB in 2,500 commits and 40 recoveries |
| A storage node's | 43 → 53 MB | 48 → 54 MB |
| An agent's | 40 → 41 MB | 40 → 42 MB |
| The leader's descriptors | 22 | 22 |

What still grows follows the milestones: a fresh leader had 43 MB with none, and 50 MB with 700.

## The leads

| Lead | Result |
|---|---|
| Rewrites at 3 to 10 objects a second | Reproduced, and [fixed](bugs/small_repairs_wait_for_each_commit.md). With 1,009 milestones, a notice now moves 34 a second. |
| The leader grows with each recovery | Reproduced, and [fixed](bugs/ended_generations_await_collection.md) |
| Deleted fragments keep their space | Reproduced in a unit test, and [fixed](bugs/deleted_fragments_keep_their_space.md). The run's fragments were too small to be reused. |
| Spools ignore the record's reserve | Reproduced in a unit test, and [fixed](bugs/spools_take_record_reserve.md) |
| A new agent's first upload | Reproduced with parts of 100 MB, and [fixed](bugs/new_agent_paces_for_best_interval.md) |
| A backlog of milestones downloads merged segments | Reproduced with 1,000 milestones, and [open](bugs/milestone_backlog_downloads_whole_segments.md) |
| Each copy rewrites the archive's record | Not seen. The run's first 435 milestones were archived at 4 to 6 a second, and the rate did not fall. |
| The rotation of `events.jsonl` | The run wrote 6 MB of the 256 MiB. A log that was padded to that limit rotated in a real job, and `report` and `status` worked afterwards. |
| A new leader decodes every manifest | All six machines restarted in 4.4 and 5.1 s with 1,009 milestones, against 5.4 s for the new job. 512 ranks are **projected** to add 5 s. It stays a limit. |

## The regressions of [the last profile](time-profile-after-tails.md)

| Regression | Result |
|---|---|
| A tail of 20 s in the checkpoint after a loss | Probably the new agent's first upload, above. The same tail showed with two ranks, also in 0.5.0. A paced upload still drops only one slow holder. |
| Steps after a loss are 19% longer, against 9% | Not changed or measured again. The [earlier figures](tails-comparison.md) give about the same total: 6 to 8 s for the checkpoint, and 9% of 70 s for the repairs of 0.5.0, which ended 43 s later. |
| A stop with four slow holders | [Fixed](bugs/awaited_upload_times_out_slow_holders.md) |
| The first estimates of a gated upload | [Fixed](bugs/gated_cost_omits_starved_sender.md), as far as the noise allows |
| A local snapshot before a checkpoint | [Fixed](bugs/local_snapshot_stalls_next_checkpoint.md) |
| A restart of 8 s during repairs | Not proven. With 100 **simulated** machines, the restart after a notice took 7.6 s during repairs and 7.6 s without. That is one part's download, which starts only once the leaving rank's upload has ended. |
| 8 of 24 signalled commands were killed | A limit; 0.5.0 drained none in the simulator. All repairs of data that is not endangered wait for the held upload and the downloads. |

`experiments/large_repairs.py` **simulated** the last row with 100 machines. If the ranks ran again after 20.5 s, all five commands exited within 25 s. After 31.6 s, none did, although they held only a tenth of a part.
Small output could move beside the downloads. That was not built, because each of its writes costs the leader time during the notice.
