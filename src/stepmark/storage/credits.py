"""Tells the sender of a gated write when this machine has time to receive."""

import socket
import time
from collections.abc import Callable

from stepmark.parts.messages import CREDIT_BYTES, Credit
from stepmark.protocol.gate import Gate, GatePoller
from stepmark.transport.sockets import has_buffered_input, receive_batches, send_message

MAX_CREDIT_SECONDS = 2.0
GUARD_CREDIT_SECONDS = 0.1
"""The wait may end at any time during the guard, so a credit must not last into the next step."""
FENCE_CHECK_SECONDS = 1.0


class GatedReceiver:
    """It reads whatever arrives, also without a credit, so a closed gate never blocks a send."""

    def __init__(
        self,
        connection: socket.socket,
        gate: Gate,
        poller: GatePoller,
        check_fence: Callable[[], None],
    ) -> None:
        self._connection, self._gate, self._poller = connection, gate, poller
        self._check_fence = check_fence
        self._received_bytes = self._granted_bytes = 0
        self._renewal_time = 0.0
        poller.add_connection(connection)

    def receive_into(self, buffer: memoryview) -> None:
        for offset in range(0, len(buffer), CREDIT_BYTES):
            chunk = buffer[offset : offset + CREDIT_BYTES]
            self._wait_for_input()
            # The next chunk then travels while this one is decrypted and written.
            self._received_bytes += len(chunk)
            self._grant_credit()
            receive_batches(self._connection, chunk)

    def _wait_for_input(self) -> None:
        """TCP's keepalive ends the wait for a sender that has vanished."""
        while not has_buffered_input(self._connection):
            self._grant_credit()
            seconds = max(0.0, self._renewal_time - time.monotonic()) or FENCE_CHECK_SECONDS
            if self._connection.fileno() in self._poller.wait_for_event(seconds):
                return
            self._check_fence()

    def _grant_credit(self) -> None:
        now, end = time.monotonic(), self._received_bytes + CREDIT_BYTES
        is_needed = end > self._granted_bytes or now >= self._renewal_time
        if is_needed and not self._gate.is_any_rank_working():
            seconds = max(GUARD_CREDIT_SECONDS, self._gate.get_open_seconds())
            self._granted_bytes, self._renewal_time = end, now + min(seconds, FENCE_CHECK_SECONDS)
            send_message(self._connection, Credit(end, min(seconds, MAX_CREDIT_SECONDS)))
