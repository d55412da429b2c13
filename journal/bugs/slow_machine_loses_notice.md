# One slow machine kept a repair past the end of a notice

**Found by** the tester of client histories, a model, with real machines in namespaces and `tc`.

**Symptom.** Three holders got a notice of 30 s and then lost their disks. A pinned checkpoint was lost although most machines were fast.

| Slow | Before | 0.5.0 | After, **measured** once |
|---|---|---|---|
| A target, at 2 Mbit/s | A part was lost. | Drained in 22 s | Drained in 7 s |
| A signalled holder, at 2 Mbit/s | Both parts were lost. | Drained in 12 s | Drained in 5 s |
| The repairing agent, at 4 Mbit/s | An object was lost. | The same | Drained in 7 s |

**Cause.** Uploads and downloads find a slow holder by comparing their streams, and a repair of one fragment has only one. The leader moved a task only after 30 s without any progress.

**Fix.** Each of the three now has something to be compared with.

- A target gives way once it has blocked the write for 1 s and three times as long as the read took, if another target is left.
- A copy that has taken 1 s reads one chunk from a holder that stays. It becomes a rebuild if that would end sooner, and that rebuild asks the slow holder last. Without that, and with reads of 1 MiB instead of 128 KiB, the drain took 25 s.
- During a notice, a task of an object without redundancy goes to a free agent after 5 s, if it has a tenth of the fastest task's rate, or has under 2 MB/s and would read for over 20 s. That happens once for each object.

**Rejected.** Whole rewrites of endangered objects, as in 0.5.0, move 36 times the bytes of a copy in 32+8. A duplicate task would share the signalled machines' links with the first.

Without the 20 s, a **simulated** fleet whose links all had 1.5 MB/s drained 5 s later.

**Cost.** A wrong guess repeats those seconds of work. An agent that lost a task gets none for 120 failure timeouts, unless all have failed. The thresholds were not tried on a large fleet.

**Test.** `test_slow_target_gives_way_to_the_next_one` and `test_fragment_of_a_slow_holder_is_rebuilt_and_not_copied` in `tests/unit/agent/test_fragment_repair.py`, and `test_endangered_object_leaves_a_slow_agent_within_the_notice` in `tests/simulation/test_reclaim_scenarios.py`.
