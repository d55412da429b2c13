# After a failover, an appointed coordinator does not hear a healthy machine

**Found by** the control plane tester, a model.

**Trigger.** A machine starts a coordinator just as a relay completes its handshake with that machine's referral server. That coordinator later leads.

**Symptom.** The launcher keeps the connection open and unread. The leader never hears that machine, whose command prints normal progress. It loses
its vote and data, and `redundancy` falls. Up to two of seven machines were affected. A random schedule on busy cores showed this symptom for 80 s,
until its end.

**Cause.** `serve_channels` in `transport/streams.py` closes a channel only in the `finally` of `serve_channel`. By reading, `ReferralServer.close`
cancels that task before its first step, so the socket waits for the garbage collector. The kernel acknowledges the relay's reports, and
`CoordinatorLinks` has no timeout for replies.

**Elsewhere.** A successor, to which all relays connect at once. See `appointment_prints_traceback.md`.

**Fix.** One task owns a connection from its acceptance to its end, and a callback closes the socket also if that task never runs.

**Test.** `test_close_at_the_end_of_a_handshake_ends_the_connection`.

**Cost.** None.
