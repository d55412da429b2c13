# A repair that wrote more slowly than it read used up its good targets

**Found by** the tester of repairs, a model, with real machines in namespaces and `tc`. It came with [the fix for slow machines](slow_machine_loses_notice.md), and was in no release.

**Symptom.** Agents wrote at 64 Mbit/s and read without a limit, as they do from their own disk. One target received at 2 Mbit/s. Three holders got a notice of 30 s, and the only checkpoint was lost.

**Cause.** A target gave way for good once its write took three times as long as the read. The agent's own link made every target look slow, so the repair ended on the last one, whatever its rate.
Each such change also doubled the uploader's timeout, which only a whole rewrite lowers again.

**Fix.** A target that was left stays a candidate, with an estimate of its duration. The repair returns to it if the rest of a write would take twice as long. These changes no longer count as timeouts. See `slow_targets.py`.

**Result.** The drain took 11 s, **measured** once. The links need 7.5 s.

**Failed attempt.** Keeping a target whose write is half done missed slow targets, because the sockets' buffers take several megabytes at once.

**Cost.** None is new. A slow uplink still tries two targets in vain, each for 1 s and three times the read's duration.

**Test.** `test_repair_returns_to_an_earlier_target_from_a_slower_one` in `tests/unit/agent/test_fragment_repair.py`.
