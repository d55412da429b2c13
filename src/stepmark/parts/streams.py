"""Sends the fragments of one object, from one thread. See journal/upload-pacing.md."""

import socket
import statistics
import time
from collections.abc import Generator, Iterable
from contextlib import closing
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import xxhash

from stepmark.parts.coding import ErasureCode
from stepmark.parts.messages import (
    CREDIT_BYTES,
    Accepted,
    Credit,
    Refusal,
    RefusedError,
    UploadProgress,
)
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Holder
from stepmark.transport.sockets import receive_message

ROUND_BYTES = CREDIT_BYTES
MAX_STRIPE_BYTES = 4 << 20
"""A larger stripe leaves the cache, and its memory faults again. See journal/wide-codes.md."""
CANCELLATION_SECONDS = 0.1
MAX_LAG_SECONDS = 0.25
"""After a longer stall the schedule is shifted, because a burst costs more than the delay."""
_Reply = Accepted | Credit | UploadProgress
_REPLY_DECODER: msgspec.msgpack.Decoder[_Reply | Refusal] = msgspec.msgpack.Decoder(
    _Reply | Refusal
)


class SlowStreamError(TimeoutError):
    """The holder made progress, but too slowly."""


class SlowStreamLimit(NamedTuple):
    blocked_seconds: float
    min_stream_count: int = 2
    remaining_seconds: float = 0.0
    """No stream is dropped if the upload is expected to end within this time."""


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

    def send_ranges(self, ranges: list[memoryview]) -> int:
        """Return the count of bytes sent."""
        assert self.connection
        start_time, earlier_bytes = time.monotonic(), self.sent_bytes
        try:
            for data in ranges:
                self.connection.sendall(data)
                self.sent_bytes += len(data)
        except OSError as error:
            self.close_with_error(error)
        self.blocked_seconds += time.monotonic() - start_time
        return self.sent_bytes - earlier_bytes

    def expect_acceptance(self) -> None:
        while self.connection and not isinstance(self.read_reply(), Accepted):
            pass

    def read_reply(self) -> _Reply:
        assert self.connection
        reply = receive_message(self.connection, _REPLY_DECODER)
        if isinstance(reply, Refusal):
            raise RefusedError(reply)
        if isinstance(reply, Credit):
            self.granted_bytes, self.credit_deadline = reply.end, time.monotonic() + reply.seconds
        return reply


class ObjectSender:
    """Reads the object through a StripeCopy, which gives the parity and every stream's digest.

    All streams advance together at the transfer's rate, so each stripe is sent while it is cached.
    """

    def __init__(self, code: ErasureCode, streams: list[Stream], transfer: Transfer) -> None:
        self._code, self._streams, self._transfer = code, streams, transfer
        self._range_bytes = choose_range_bytes(code)
        self._copy = StripeCopy(code, self._range_bytes)
        self._read_offset = 0
        """In each share, of the next stripe."""
        self._start_time = time.monotonic()

    def send_fragments(self, limit: SlowStreamLimit | None, spare_count: int) -> bytes | None:
        """Return the digest of the object as it was read. At most one slow stream is dropped.

        Return None once more than spare_count streams have failed, as the code is then too wide.
        """
        with closing(self._iterate_rounds()) as rounds:
            for _ in rounds:
                self._transfer.check_cancelled()
                if sum(stream.error is not None for stream in self._streams) > spare_count:
                    return None
                if limit and self._drop_slow_stream(limit):
                    limit = None
        return self._copy.hasher.compute_digest()

    def _drop_slow_stream(self, limit: SlowStreamLimit) -> bool:
        slowest = max(self._streams, key=lambda s: s.blocked_seconds * bool(s.connection))
        remaining_bytes = max(0, self._code.share_size - slowest.sent_bytes)
        if slowest.blocked_seconds * remaining_bytes < limit.remaining_seconds * slowest.sent_bytes:
            return False
        return drop_slow_stream(self._streams, limit.blocked_seconds, limit.min_stream_count)

    def _iterate_rounds(self) -> Generator[None, None, None]:
        """Yield before each round, and at least every CANCELLATION_SECONDS."""
        while self._read_offset < self._code.share_size:
            yield
            if (seconds := self._get_due_time(self._read_offset) - time.monotonic()) > 0:
                self._transfer.check_cancelled(min(seconds, CANCELLATION_SECONDS))
                continue
            self._start_time += max(0.0, -seconds - MAX_LAG_SECONDS)
            self._read_stripes(self._read_offset + ROUND_BYTES)

    def _get_due_time(self, offset: float) -> float:
        rate = self._transfer.bytes_per_second
        return self._start_time + offset * len(self._streams) / rate if rate else time.monotonic()

    def _read_stripes(self, end: int) -> None:
        while self._read_offset < min(end, self._code.share_size):
            self._read_stripe()

    def _read_stripe(self) -> None:
        self._copy.load_ranges(self._read_offset)
        for stream in self._streams:
            if stream.connection:
                data = self._copy.read_range(stream.number)
                stream.hasher.update(data)
                self._consume_range(stream, data)
        self._copy.hash_ranges()
        self._read_offset += self._range_bytes

    def _consume_range(self, stream: Stream, data: memoryview) -> None:
        self._transfer.total_bytes += stream.send_ranges([data])


def choose_range_bytes(code: ErasureCode) -> int:
    """Return the size of each fragment's range in a stripe. It divides ROUND_BYTES."""
    range_bytes = ROUND_BYTES
    while range_bytes * code.data_count > MAX_STRIPE_BYTES:
        range_bytes //= 2
    return range_bytes


def drop_slow_stream(streams: Iterable[Stream], seconds: float, min_count: int = 2) -> bool:
    """Fail a stream that makes progress but delays all the others, among at least min_count."""
    active = sorted((s for s in streams if s.connection), key=lambda s: s.blocked_seconds)
    if len(active) < min_count or active[-1].blocked_seconds < seconds:
        return False
    others = statistics.fmean([stream.blocked_seconds for stream in active[:-1]] or [0.0])
    if active[-1].blocked_seconds < seconds + 10 * others:
        return False
    active[-1].close_with_error(
        SlowStreamError(f"blocked the upload for {active[-1].blocked_seconds:.1f} s")
    )
    return True
