# A signalled command gave up if the leader's replies took over 1 s

**Found by** the scale tester, a model, after a run on 500 machines had lost eight ranks and their held checkpoint.

**Symptom.** Three of eight machines got a notice of 120 s while the leader's packets were 1.2 s late. Their commands exited after 16 s, during the
evacuation. Without their disks the checkpoint was unreadable.

**Cause.** A launcher with a request to send ignored its relay's status. Its poll waited 1 s after a standby's reply, and it took that reply for a lack of progress.

**Fix.** `choose_status` takes the relay's status unless the poll has a newer one from a leader. See [the design](../signalled-commands.md). It costs one local request for each poll.

**Tests.** `tests/unit/launch/test_slow_leader.py`, and the planted bug `ignored_relay_status` of the simulator.
