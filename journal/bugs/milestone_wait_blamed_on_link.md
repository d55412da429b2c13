Status: open

# Ranks that wait for a slow upload are restarted for a broken link

**Found by** the limits tester, a model.

**Trigger.** Only some machines keep their snapshots on the disk. A local snapshot becomes due during an upload, and the ranks reach a milestone over
10 s before that upload ends. The script fixes the intervals; four 4-minute runs with automatic ones did not trigger it.

**Symptom.** 5 to 7 `link` failures for two milestones: `all ranks are blocked in the exchange`. The job took 125 s instead of 37 s.

**Cause.** `Checkpoints._open_next_attempt` (`coordinator/checkpoint/checkpoints.py`) permits a second snapshot. `BufferState._choose_free_index`
withholds it on a bounded machine. In `WorkerMachine.decide_checkpoint`, the permitted ranks enter `RunBarrier` while the other is `holding`.
`FailureDetector._check_links` (`recovery/failures.py`) takes a wait for a holding rank for a broken link. Ranks in the barrier also stay paced.

**Elsewhere.** By reading, the 256 MiB output limit, the million-step limit and `--stop-at-step` wait the same way.

**Test.** `tests/known_bugs/limits/milestone_wait_blamed_on_link.py`, an expected failure. No fix has been tried.
