"""Shared memory in which the ranks of a machine show when background work would delay them.

Each rank publishes the interval in which it closes the gate. The interval ends by itself, so a rank
that hangs or dies cannot keep the gate closed. No result depends on a gate, only the timing.
Each agent also publishes the expected duration of its upload, while the job waits for that.
"""

import math
import mmap
import os
import select
import socket
import sys
import time
from typing import Self

from stepmark.protocol.config import GateDescriptors
from stepmark.system_calls import create_event_file, create_memory_file

IDLE_BYTES_PER_SECOND = (70e6, 140e6, 210e6)
"""Equally likely rates of a machine's upload while its ranks wait. Its holders must wait too."""
_SLOT_BYTES = 24
_EVENT = (1).to_bytes(8, sys.byteorder)


def create_gate(rank_count: int) -> GateDescriptors:
    memory = create_memory_file("stepmark-gate")
    os.ftruncate(memory, rank_count * _SLOT_BYTES)
    return GateDescriptors(memory, create_event_file())


class Gate:
    """Without descriptors it is always open, as on a machine without a rank. Thread-safe."""

    def __init__(self, descriptors: GateDescriptors | None = None) -> None:
        self.descriptors = descriptors
        memory = mmap.mmap(descriptors.memory, 0) if descriptors else bytearray()
        values = memoryview(memory).cast("d")
        slot_count = len(memory) // _SLOT_BYTES
        self._times, self._upload_seconds = values[: 2 * slot_count], values[2 * slot_count :]

    def close_between(self, start_time: float, end_time: float) -> None:
        """Replace this rank's interval. The times are those of time.monotonic.

        start_time is 0 while the rank works. A later one starts a guard: the rank waits, but
        expects the exchange in that interval.
        """
        if descriptors := self.descriptors:
            self._times[2 * descriptors.slot], self._times[2 * descriptors.slot + 1] = (
                start_time,
                end_time,
            )
            if start_time or not end_time:
                os.write(descriptors.event, _EVENT)

    def open(self) -> None:
        self.close_between(0.0, 0.0)

    def get_open_seconds(self) -> float:
        """Return for how long it expects to stay open, or minus the time until it opens."""
        now, times = time.monotonic(), self._times.tolist()
        intervals = zip(times[::2], times[1::2], strict=True)
        seconds = (
            start - now if now < start else now - end for start, end in intervals if now < end
        )
        return min(seconds, default=math.inf)

    def is_any_rank_working(self) -> bool:
        now, times = time.monotonic(), self._times.tolist()
        return any(
            not start and now < end for start, end in zip(times[::2], times[1::2], strict=True)
        )

    def set_upload_seconds(self, seconds: float) -> None:
        """seconds is infinite until the first byte has been delivered, and 0 without an upload."""
        if self.descriptors:
            self._upload_seconds[self.descriptors.slot] = seconds

    def get_upload_seconds(self) -> float:
        return max(self._upload_seconds.tolist(), default=0.0)

    def wait_until_open(self, timeout_seconds: float) -> None:
        if timeout_seconds > 0 and self.get_open_seconds() < 0:
            deadline = time.monotonic() + timeout_seconds
            with GatePoller(self) as poller:
                while self.get_open_seconds() < 0 and time.monotonic() < deadline:
                    poller.wait_for_event(deadline - time.monotonic())


class GatePoller:
    """Waits, in one thread, for a gate to open or for input on a connection."""

    def __init__(self, gate: Gate) -> None:
        self._gate, self._poller = gate, select.epoll()
        if gate.descriptors:  # Nothing reads the event file, so each write wakes every poller.
            self._poller.register(gate.descriptors.event, select.EPOLLIN | select.EPOLLET)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_error: object) -> None:
        self._poller.close()

    def add_connection(self, connection: socket.socket) -> None:
        self._poller.register(connection, select.EPOLLIN)

    def wait_for_event(self, timeout_seconds: float) -> list[int]:
        """Return the descriptors that have input. It may return early."""
        if (seconds := self._gate.get_open_seconds()) < 0:
            timeout_seconds = min(timeout_seconds, -seconds)
        return [descriptor for descriptor, _ in self._poller.poll(max(0.0, timeout_seconds), 32)]
