Status: open

# A packed rank does not move back to a host name that was lost twice

**Found by** the fleet tester, a model.

**Trigger.** A job without spares loses a machine twice within an hour. Each replacement is empty and has the same host name, as in a StatefulSet or a
managed instance group.

**Symptom.** The replacement stays idle, and one machine keeps two ranks, so steps take up to twice as long. By reading, that lasts an hour, or until
another recovery. `status` shows no quarantine, refusal or message.

**Cause.** `coordinator/scheduling/moves.py:_list_spares` requires `count_failures(failure_log.entries)[machine] < 2`. That counts by name, and
includes ended launchers, which `Attribution` omits. `Spreading` therefore sees no spare.

**Elsewhere.** The same list excludes such spares from moves for speed. Two worker crashes exclude a machine long after its one-minute
quarantine.

**Test.** `tests/known_bugs/fleet/packed_rank_stays_after_second_loss.py`, an expected failure. No fix has been tried.
