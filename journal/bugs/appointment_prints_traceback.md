# A launcher prints tracebacks when its machine starts a coordinator

**Found by** the control plane tester, a model.

**Trigger.** A machine is appointed, or becomes a successor, while a handshake with its referral port is in progress. Relays and searching launchers
connect at just that time. The script holds idle connections instead.

**Symptom.** One `Exception in callback StreamReaderProtocol.connection_made ... CancelledError` traceback for each, on the command's standard error,
with Python 3.11.7. Three of the first six random fault schedules printed it without any such connection.

**Cause.** `ReferralServer.close` in `launch/referral_server.py` ends `asyncio.run`, which cancels `authenticate_connection` in
`transport/streams.py`. That task is outside the task group. It does not close its channel on a cancellation either.

**Elsewhere.** `CoordinatorHost.close` at each launcher's exit.

**Fix.** The handshake runs in [the connection's task](relay_stays_on_closed_referral.md), which the task group cancels and awaits.

**Test.** `test_close_during_a_handshake_ends_the_connection_silently`. The script holds.

**Cost.** None.
