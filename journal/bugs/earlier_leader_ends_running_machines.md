# `node` commands of a running job exited with the previous launch's outcome

**Found by** the history tester, a model. A launch with `--keep-serving` ended, its leader's machine was cut off, and
the others resumed the job. The partition healed while the new leader was paused, and they exited 75.

**Cause.** `retain_progress` kept the final state of a reply with an older generation. Only a standby's reply names
the launchers of its outcome, so nothing showed that the old leader's was another launch's.

**Fix.** A launcher ignores the outcome of a leader that has no quorum and an older generation than it has seen.

**Test.** `tests/unit/launch/test_deposed_leader.py`. The tester's script passes.

**Cost.** None.
