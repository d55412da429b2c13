"""The gated sender and receiver before they had windows. See journal/short-commits.md."""

import socket
import time
from collections.abc import Callable
from dataclasses import dataclass
from operator import attrgetter

from stepmark.parts import streams as current
from stepmark.parts.coding import ErasureCode
from stepmark.parts.messages import CREDIT_BYTES, Credit
from stepmark.parts.streams import CANCELLATION_SECONDS, MAX_LAG_SECONDS, ROUND_BYTES, Stream
from stepmark.parts.transfer import Transfer
from stepmark.protocol.gate import Gate, GatePoller
from stepmark.storage.credits import FENCE_CHECK_SECONDS, GUARD_CREDIT_SECONDS, MAX_CREDIT_SECONDS
from stepmark.transport.sockets import has_buffered_input, receive_batches, send_message

GUARD_SCHEDULE_SHARE = 0.8


@dataclass
class _StreamGroup:
    """Streams that advance together, one round at a time."""

    streams: list[Stream]
    offset: int = 0


class ObjectSender(current.ObjectSender):
    """The first group reads the object through a StripeCopy, which gives the parity and every
    stream's digest. Without gating it has all streams, so that each stripe is sent while cached.

    With gating each data stream is a group of its own, so that a closed gate stops no other. It is
    sent from the object itself. If that has changed, the holder refuses the stream's digest.
    """

    def __init__(
        self, code: ErasureCode, streams: list[Stream], transfer: Transfer, is_gated: bool = True
    ) -> None:
        super().__init__(code, streams, transfer)
        self._gating = transfer.gating if is_gated else None
        separate = [s for s in streams if is_gated and not code.is_parity(s.number)]
        self._groups = [_StreamGroup([stream for stream in streams if stream not in separate])]
        self._groups += (_StreamGroup([stream]) for stream in separate)
        self._start_time = max(time.monotonic(), self._gating.due_time if self._gating else 0.0)

    def send_fragments(
        self, limit: current.SlowStreamLimit | None, spare_count: int
    ) -> bytes | None:
        """Return the digest of the object as it was read. At most one slow stream is dropped.

        Return None once more than spare_count streams have failed, as the code is then too wide.
        """
        gate = self._gating.gate if self._gating else Gate()
        with GatePoller(gate) as poller:
            for stream in self._streams:
                if self._gating and stream.connection:
                    poller.add_connection(stream.connection)
            delay = 0.0
            while groups := [g for g in self._groups if g.offset < self._code.share_size]:
                self._read_credits(poller.wait_for_event(delay))
                self._transfer.check_cancelled()
                if sum(stream.error is not None for stream in self._streams) > spare_count:
                    return None
                delay = CANCELLATION_SECONDS
                # The group that is furthest behind has the fewest chances, so it goes first.
                for group in sorted(groups, key=attrgetter("offset")):
                    is_free = self._is_free(group)
                    seconds = self._get_deadline(group.offset) - time.monotonic()
                    if (delay := min(delay, 0.0 if is_free else seconds)) <= 0:
                        self._send_round(group, is_free)
                        break
                if limit and current.drop_slow_stream(self._streams, limit.blocked_seconds):
                    limit = None
        if self._gating:
            self._gating.due_time = self._get_due_time(self._code.share_size)
        return self._copy.hasher.compute_digest()

    def _get_due_time(self, offset: float) -> float:
        rate = self._transfer.bytes_per_second
        return self._start_time + offset * len(self._streams) / rate if rate else time.monotonic()

    def _get_deadline(self, offset: int) -> float:
        """Return when the round at offset is sent even if neither end waits."""
        may_lag = self._gating and self._gating.waiting_bytes > 0
        return self._get_due_time((offset + self._code.share_size) / 2 if may_lag else offset)

    def _is_free(self, group: _StreamGroup) -> bool:
        """Whether the next round may be sent because the ranks at both ends wait."""
        if self._gating is None or self._gating.gate.is_any_rank_working():
            return False
        now = time.monotonic()
        is_late = now >= self._get_due_time(GUARD_SCHEDULE_SHARE * group.offset)
        return (is_late or self._gating.gate.get_open_seconds() > 0) and all(
            group.offset < stream.granted_bytes and now < stream.credit_deadline
            for stream in group.streams
            # The holder of a short fragment grants no credit beyond its end.
            if stream.connection and group.offset < self._code.get_fragment_size(stream.number)
        )

    def _read_credits(self, descriptors: list[int]) -> None:
        for stream in self._streams if self._gating else ():
            try:
                if stream.connection and stream.connection.fileno() in descriptors:
                    stream.read_reply()
                while stream.connection and has_buffered_input(stream.connection):
                    stream.read_reply()
            except OSError as error:
                stream.close_with_error(error)

    def _send_round(self, group: _StreamGroup, is_free: bool) -> None:
        start, end = group.offset, min(group.offset + ROUND_BYTES, self._code.share_size)
        self._start_time += max(0.0, time.monotonic() - self._get_deadline(start) - MAX_LAG_SECONDS)
        group.offset = end
        size = self._range_bytes if group is self._groups[0] else ROUND_BYTES
        for offset in range(start, end, size):
            self._send_stripe(group, offset, offset + size, is_free)

    def _send_stripe(self, group: _StreamGroup, start: int, end: int, is_free: bool) -> None:
        transfer = self._transfer
        if is_first := group is self._groups[0]:
            self._copy.load_ranges(start)
        for stream in self._streams if is_first else group.streams:
            if stream.connection is None:
                continue
            if is_first:
                ranges = [self._copy.read_range(stream.number)]
                stream.hasher.update(ranges[0])
            else:
                ranges = self._code.list_data_ranges(stream.number, start, end)
            if stream in group.streams:
                size = stream.send_ranges(ranges)
                transfer.total_bytes += size
                transfer.gated_bytes += size if is_free else 0
        if is_first:
            self._copy.hash_ranges()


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

    def close(self) -> None:
        pass
