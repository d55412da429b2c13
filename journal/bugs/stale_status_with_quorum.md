# A deposed leader reported an old commit with `has_quorum: true`

**Found by** the history tester, a model. After TCP resets, the other nodes had elected a successor while the leader saw only
silence.

**Cause.** The claim rested on the age of the last reports.

**Fix.** For a command, the leader raises the probe number in its directives, and claims a quorum once one has echoed it.
Requests share a round, and launchers' polls need none.

**Test.** `test_probe_confirms_a_quorum_only_if_no_successor_was_elected` in `tests/simulation/test_command_scenarios.py`,
and `tests/cluster/faults/test_quorum_probe.py`. The script holds.

**Cost.** Each status or record request waits for a round trip to the storage nodes, and for 0.8 s without a quorum. Rounds
are limited to 4,000 messages a second. Not measured at scale.
