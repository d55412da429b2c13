# A checkpoint committed 8 s after its fragments were deleted

**Found by** the tester of known cluster faults, a model. The leader was paused for 7 s and then for 9 s during the final
checkpoint's checks, and the fragments were deleted in the second pause. The job exited 0 with an unreadable checkpoint. One
pause was enough if the fragments were corrupted instead.

**Cause.** A repeated check stayed valid for twice the duration of the expired one, by the leader's clock. A read-back stayed valid
for 24 failure timeouts, whatever the commit was waiting for.

**Fix.** No earlier round extends a limit. Each holder reports how long its check took, without its own pauses, and only that
time of the current round is added. The read-back also expires once the leader has been paused, or was not allowed to commit,
for one failure timeout. The 24 timeouts remain only for a commit that waits for earlier writes of the record: a shorter limit
there could keep a cluster with slow syncs from ever committing.

Damage in the last moments before the proposal, or after it, is still committed. No check can exclude that, and parity covers it.

**Tests.** `test_damage_during_a_pause_of_the_leader_is_not_committed` in the simulator fails without the new expiry. The script
holds, also with `--corrupt`.

**Cost.** One more read-back, about 0.2 s of CPU time for each stored GB (measured earlier, in `verified-commits.md`), after a
pause of the leader, and when `stop` interrupts the trial restore.
