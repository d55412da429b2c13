Status: not reproduced.

# A commit could rest on an old presence check after two pauses of the leader

**Found by** the author of the fifth audit, a model, by reading. A repeated check then got twice the time of the expired one, including a pause.

**Result.** Commit `6ccb6a90` has since replaced that rule. Only the time that a holder measures for the same round extends it, and the leader's pauses are no part of that.
`test_no_series_of_leader_pauses_lets_an_old_answer_commit` in `tests/unit/coordinator/test_presence_age.py` pauses it four times.

**Attempt.** With one slow holder, the others' answers are still as old as its check. I capped that credit at T, with `min(presence.holder_seconds, timeout)` in `confirm_objects`.
A holder that needs over 2 T then allows no commit at all, which the file's second test shows. The cap was dropped: a fragment that vanishes in that time equals one that vanishes just after the commit, and is repaired.

**Limit.** A byte that changes in memory before the first digest is committed. No later check has anything to compare it with, so the [failure model](../../docs/guarantees.md) excludes it.
