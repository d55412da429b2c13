"""Sends the fragments of one object, from one thread. See journal/gated-uploads.md."""

import socket
import statistics
import time
from dataclasses import dataclass, field
from operator import attrgetter

import msgspec
import xxhash

from stepmark.parts.coding import ErasureCode
from stepmark.parts.messages import CREDIT_BYTES, Accepted, Credit, Refusal, RefusedError
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Holder
from stepmark.protocol.gate import Gate, GatePoller
from stepmark.transport.sockets import has_buffered_input, receive_message

ROUND_BYTES = CREDIT_BYTES
MAX_STRIPE_BYTES = 4 << 20
"""A larger stripe leaves the cache, and its memory faults again. See journal/wide-codes.md."""
CANCELLATION_SECONDS = 0.1
MAX_LAG_SECONDS = 0.25
"""After a longer stall the schedule is shifted, because a burst costs more than the delay."""
GUARD_SCHEDULE_SHARE = 0.8
"""A sender uses its guard, which delays the exchange, only to finish in this share of its time."""
_REPLY_DECODER: msgspec.msgpack.Decoder[Accepted | Refusal | Credit] = msgspec.msgpack.Decoder(
    Accepted | Refusal | Credit
)


@dataclass(eq=False)
class Stream:
    number: int
    holder: Holder
    connection: socket.socket | None = None
    hasher: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)
    """Of the bytes that the holder must receive."""
    sent_bytes: int = 0
    blocked_seconds: float = 0.0
    granted_bytes: int = 0
    credit_deadline: float = 0.0
    error: OSError | None = None

    def close_with_error(self, error: OSError) -> None:
        self.error = error
        self.close()

    def close(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None

    def expect_acceptance(self) -> None:
        while self.connection and not isinstance(self.read_reply(), Accepted):
            pass

    def read_reply(self) -> Accepted | Credit:
        assert self.connection
        reply = receive_message(self.connection, _REPLY_DECODER)
        if isinstance(reply, Refusal):
            raise RefusedError(reply)
        if isinstance(reply, Credit):
            self.granted_bytes, self.credit_deadline = reply.end, time.monotonic() + reply.seconds
        return reply


@dataclass
class _StreamGroup:
    """Streams that advance together, one round at a time."""

    streams: list[Stream]
    offset: int = 0


class ObjectSender:
    """The first group reads the object through a StripeCopy, which gives the parity and every
    stream's digest. Without gating it has all streams, so that each stripe is sent while cached.

    With gating each data stream is a group of its own, so that a closed gate stops no other. It is
    sent from the object itself. If that has changed, the holder refuses the stream's digest.
    """

    def __init__(
        self, code: ErasureCode, streams: list[Stream], transfer: Transfer, is_gated: bool
    ) -> None:
        self._code, self._streams, self._transfer = code, streams, transfer
        self._range_bytes = ROUND_BYTES
        while self._range_bytes * code.data_count > MAX_STRIPE_BYTES:
            self._range_bytes //= 2
        self._copy = StripeCopy(code, self._range_bytes)
        self._gating = transfer.gating if is_gated else None
        separate = [s for s in streams if is_gated and not code.is_parity(s.number)]
        self._groups = [_StreamGroup([stream for stream in streams if stream not in separate])]
        self._groups += (_StreamGroup([stream]) for stream in separate)
        self._start_time = max(time.monotonic(), self._gating.due_time if self._gating else 0.0)

    def send_fragments(self, slow_stream_seconds: float | None, spare_count: int) -> bytes | None:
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
                if slow_stream_seconds and self._drop_slow_stream(slow_stream_seconds):
                    slow_stream_seconds = None
        if self._gating:
            self._gating.due_time = self._get_due_time(self._code.share_size)
        return self._copy.hasher.compute_digest()

    def _get_due_time(self, offset: float) -> float:
        rate = self._transfer.bytes_per_second
        return self._start_time + offset * len(self._streams) / rate if rate else time.monotonic()

    def _get_deadline(self, offset: int) -> float:
        """Return when the round at offset is sent even if neither end waits."""
        may_lag = self._gating and self._gating.may_lag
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
                size = _send_ranges(stream, ranges)
                transfer.total_bytes += size
                transfer.gated_bytes += size if is_free else 0
        if is_first:
            self._copy.hash_ranges()

    def _drop_slow_stream(self, seconds: float) -> bool:
        """Fail a stream that makes progress but delays all the others."""
        active = sorted((s for s in self._streams if s.connection), key=lambda s: s.blocked_seconds)
        if len(active) < 2 or active[-1].blocked_seconds < seconds:
            return False
        others = statistics.fmean(stream.blocked_seconds for stream in active[:-1])
        if active[-1].blocked_seconds < seconds + 10 * others:
            return False
        active[-1].close_with_error(
            TimeoutError(f"blocked the upload for {active[-1].blocked_seconds:.1f} s")
        )
        return True


def _send_ranges(stream: Stream, ranges: list[memoryview]) -> int:
    """Return the count of bytes sent."""
    assert stream.connection
    start_time, earlier_bytes = time.monotonic(), stream.sent_bytes
    try:
        for data in ranges:
            stream.connection.sendall(data)
            stream.sent_bytes += len(data)
    except OSError as error:
        stream.close_with_error(error)
    stream.blocked_seconds += time.monotonic() - start_time
    return stream.sent_bytes - earlier_bytes
