Status: open

# A late change fails the first real recovery

**Found by** a tester of the known client reports, a model. Programs passed the trial restore, and then bound a new
local, assigned a SciPy distribution or registered a hook.

**Cause.** A checkpoint cannot hold these, and whether a resumed step needs them is unknown at the snapshot.

**Attempt.** Refusing a new local would refuse every step's temporaries, and refusing a placeholder every cached
activation. The snapshot now names each new placeholder, as it does a hook, which is no fix. All three cases fail
loudly, and none gives a wrong result.

**Test.** `test_placeholder_is_announced_once_at_its_snapshot` in `tests/unit/state/test_unsaved_values.py` covers
the message. The script still fails in all three cases.

**Cost.** One pass over a snapshot's nodes.
