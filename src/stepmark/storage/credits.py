"""Tells the sender of a gated write when this machine has time to receive."""

import socket
import threading
import time
from collections.abc import Callable

from stepmark.parts.messages import CREDIT_BYTES, Credit, compute_window_size
from stepmark.protocol.gate import Gate, GatePoller
from stepmark.transport.sockets import has_buffered_input, receive_batches, send_message

MAX_CREDIT_SECONDS = 2.0
GUARD_CREDIT_SECONDS = 0.1
"""The wait may end at any time during the guard, so a credit must not last into the next step."""
FENCE_CHECK_SECONDS = 1.0
SLOT_SECONDS = 0.025
"""A sender that has not used its credit by then is busy. It keeps the credit, but not the slot."""
SLOT_TIMEOUT_SECONDS = 0.05
"""A stream that waits for a slot reads its connection this often."""


class ReceiveWindow:
    """Limits the credits of all streams to one node, so that they build no queue. Thread-safe."""

    def __init__(self, gate: Gate) -> None:
        self.gate = gate
        self._condition = threading.Condition()
        self._slots: dict[object, bool] = {}
        """By owner, whether its sender is known to be sending."""

    def acquire_slot(self, owner: object, timeout_seconds: float) -> bool:
        with self._condition:
            if owner in self._slots or self._condition.wait_for(
                lambda: self._has_room(len(self._slots)), timeout_seconds
            ):
                self._slots[owner] = False
            return owner in self._slots

    def renew_slot(self, owner: object) -> bool:
        """Call it after a chunk. Credits for senders that may be busy do not count against it."""
        with self._condition:
            if self._has_room(sum(self._slots.values()) - self._slots.get(owner, False)):
                self._slots[owner] = True
            else:
                self.release_slot(owner)
            return owner in self._slots

    def release_slot(self, owner: object) -> None:
        with self._condition:
            if self._slots.pop(owner, None) is not None:
                self._condition.notify()

    def _has_room(self, slot_count: int) -> bool:
        return slot_count + 1 <= compute_window_size(self.gate.get_open_seconds())


class GatedReceiver:
    """It reads whatever arrives, also without a credit, so a closed gate never blocks a send."""

    def __init__(
        self,
        connection: socket.socket,
        window: ReceiveWindow,
        poller: GatePoller,
        check_fence: Callable[[], None],
        size: int,
    ) -> None:
        self._connection, self._window, self._poller = connection, window, poller
        self._gate, self._check_fence, self._size = window.gate, check_fence, size
        self._received_bytes = 0
        self._renewal_time = self._release_time = 0.0
        poller.add_connection(connection)

    def receive_into(self, buffer: memoryview) -> None:
        for offset in range(0, len(buffer), CREDIT_BYTES):
            chunk = buffer[offset : offset + CREDIT_BYTES]
            self._wait_for_input()
            receive_batches(self._connection, chunk)
            self._received_bytes += len(chunk)
            is_needed = self._received_bytes < self._size and not self._gate.is_any_rank_working()
            self._send_credit(has_slot=is_needed and self._window.renew_slot(self))

    def close(self) -> None:
        self._window.release_slot(self)

    def _wait_for_input(self) -> None:
        """TCP's keepalive ends the wait for a sender that has vanished."""
        while not has_buffered_input(self._connection):
            if time.monotonic() >= self._release_time:
                self._window.release_slot(self)
            seconds = FENCE_CHECK_SECONDS
            if time.monotonic() >= self._renewal_time and not self._gate.is_any_rank_working():
                seconds = 0.0
                if self._window.acquire_slot(self, SLOT_TIMEOUT_SECONDS):
                    self._send_credit(has_slot=not self._gate.is_any_rank_working())
            now = time.monotonic()
            times = [t for t in (self._release_time, self._renewal_time) if t > now]
            if self._connection.fileno() in self._poller.wait_for_event(
                min(times) - now if times else seconds
            ):
                return
            self._check_fence()

    def _send_credit(self, has_slot: bool) -> None:
        """Without a slot, it only acknowledges the bytes that have arrived."""
        now, seconds = time.monotonic(), 0.0
        if has_slot:
            seconds = max(GUARD_CREDIT_SECONDS, self._gate.get_open_seconds())
        else:
            self._window.release_slot(self)
        self._renewal_time = now + min(seconds, FENCE_CHECK_SECONDS)
        self._release_time = now + min(seconds, SLOT_SECONDS)
        end = self._received_bytes + CREDIT_BYTES
        send_message(self._connection, Credit(end, min(seconds, MAX_CREDIT_SECONDS)))
