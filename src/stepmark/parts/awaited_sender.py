"""Sends the fragments of an upload that the job waits for. See journal/commit-tail.md.

Invariants:
- No call blocks on one holder, so a slow one delays the other streams only beyond LEAD_BYTES.
- A stream ends with the digest of the bytes that the StripeCopy gave for its fragment, and only
  once that copy has matched the object's digest. So a holder refuses any other bytes.
"""

import select
import socket
import ssl
import statistics
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Literal

from stepmark.parts.coding import ErasureCode
from stepmark.parts.messages import Accepted, FragmentEnd, UploadProgress, WriteFragment
from stepmark.parts.streams import (
    ROUND_BYTES,
    Stream,
    choose_range_bytes,
    drop_slow_stream,
)
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Holder
from stepmark.transport.framing import encode_frame
from stepmark.transport.sockets import (
    count_unacknowledged_bytes,
    has_buffered_input,
    reset_on_close,
)

MIN_SHARE_BYTES = 2 << 20
"""The sockets' buffers take a smaller fragment at once, so its streams are independent anyway."""
LEAD_BYTES = 16 << 20
"""Of all parity streams together: what is encoded and not yet sent."""
CONNECT_POLL_SECONDS = 0.002
CHECK_SECONDS = 0.05
"""Between checks for timeouts and for holders to replace."""
RATE_SECONDS = 0.15
STALLING_FRACTION = 0.25
"""If more of the streams are pending, the upload waits for its own machine or for all holders."""
MIN_STALL_SECONDS = 0.2
STALL_FRACTION = 0.1
"""A holder is replaced once it has stalled the upload for this share of its duration."""
MIN_ESTIMATE_SECONDS = 0.6
MIN_ESTIMATE_FRACTION = 0.2
"""Of the median upload. An earlier UploadProgress shows mostly when the holder's upload began."""
ESTIMATED_FRACTION = 0.75
"""Of the holders, before any is compared with the median."""
OVERLOAD_FACTORS = (3.0, 2.2, 1.75)
"""By the spares that are left: how many times the median a holder's own upload may take."""
MIN_OVERLOAD_SECONDS = 0.5


@dataclass(eq=False)
class AwaitedStream(Stream):
    size: int = 0
    phase: Literal["connecting", "opening", "sending", "closing", "stored"] = "connecting"
    unsent: deque[memoryview] = field(default_factory=deque)
    """The rest of the chunk or message that the socket has not taken. sent_bytes includes it."""
    delivered_bytes: int = 0
    """Of sent_bytes, those that had left the kernel's send queue at the last check."""
    sample: tuple[float, int] = (0.0, 0)
    """A time and its delivered_bytes, from which the next bytes_per_second is measured."""
    bytes_per_second: float = 0.0
    is_socket_full: bool = False
    is_replaced: bool = False
    """Another stream has the same number. The first to be stored counts."""
    event_time: float = field(default_factory=time.monotonic)
    parity: dict[int, memoryview] = field(default_factory=dict)
    """The ranges that are encoded and not yet sent, by offset."""
    holder_seconds: float = 0.0
    progress_time: float = 0.0
    """Both are of the holder's last UploadProgress."""

    @property
    def is_active(self) -> bool:
        return self.phase != "stored" and self.error is None

    @property
    def is_blocked(self) -> bool:
        return self.is_socket_full or self.phase != "sending"


class AwaitedSender:
    def __init__(
        self,
        code: ErasureCode,
        streams: list[Stream],
        spares: list[Holder],
        connections: dict[int, Future[socket.socket]],
        create_request: Callable[[int], WriteFragment],
        transfer: Transfer,
        timeout_seconds: float,
    ) -> None:
        """connections is by node_id, also for spares. It removes those that it uses."""
        self._code, self._spares, self._connections = code, list(spares), connections
        self._create_request, self._transfer = create_request, transfer
        self._timeout = timeout_seconds
        self.streams = [
            AwaitedStream(s.number, s.holder, size=code.get_fragment_size(s.number))
            for s in streams
        ]
        """All that it has started, replacements last. The caller closes their connections."""
        self._active = list(self.streams)
        transfer.plan_fragments(total_size := sum(stream.size for stream in self.streams))
        self._total_size = max(1, total_size)
        self._hashers = {stream.number: stream.hasher for stream in self.streams}
        self._range_bytes = choose_range_bytes(code)
        self._lead_bytes = max(ROUND_BYTES, LEAD_BYTES // code.parity_count)
        self._copy = StripeCopy(code, self._range_bytes)
        self._second_copy: StripeCopy | None = None
        self._read_offset = 0
        self._poller = select.epoll()
        self._by_descriptor: dict[int, AwaitedStream] = {}
        self._idle_seconds = 0.0
        """Since the last check."""
        self._start_time = self._check_time = time.monotonic()

    def send_fragments(
        self, digest: bytes, slow_stream_seconds: float | None, spare_count: int
    ) -> bool:
        """Return False, with no fragment stored, if the object does not have digest.

        It ends early once more than spare_count holders have failed, as the code is then too wide.
        """
        is_verified = False
        with self._poller:
            while self._active:
                if not is_verified and self._read_offset >= self._code.share_size:
                    if self._copy.hasher.compute_digest() != digest:
                        return False
                    is_verified = True
                self._handle_events(is_idle=not self._advance_upload(is_verified))
                if time.monotonic() >= self._check_time:
                    self._check_streams()
                    if slow_stream_seconds and self._drop_slow_stream(slow_stream_seconds):
                        slow_stream_seconds = None
                if len(active := [s for s in self._active if s.is_active]) < len(self._active):
                    failure_count = sum(s.error is not None for s in self.list_results())
                    self._active = active if failure_count <= spare_count else []
        return True

    def list_results(self) -> list[AwaitedStream]:
        """Return one stream for each number: the stored one, or else the last that is left."""
        ordered = sorted(self.streams, key=lambda s: (s.phase == "stored", s.is_active))
        by_number = {stream.number: stream for stream in ordered}
        return [by_number[number] for number in self._hashers]

    def _advance_upload(self, is_verified: bool) -> bool:
        """Send a chunk of the streams that are furthest behind. Return False if all must wait."""
        limit, writable = self._code.share_size, []
        # Only a replacement, or the stream that it has replaced, can be further behind.
        oldest_offset = self._read_offset - self._lead_bytes - self._range_bytes
        for stream in self._active:
            if oldest_offset < stream.sent_bytes < stream.size and not stream.is_replaced:
                limit = min(limit, stream.sent_bytes + self._lead_bytes)
            if stream.phase == "connecting":
                self._open_stream(stream)
            elif not stream.is_socket_full and (stream.unsent or stream.phase == "sending"):
                writable.append(stream)
        # A stream that has sent its bytes has only FragmentEnd left.
        ready = [
            s
            for s in writable
            if s.unsent
            or is_verified
            or s.sent_bytes < min(s.size, s.sent_bytes + ROUND_BYTES) <= limit
        ]
        end = min([stream.sent_bytes for stream in ready], default=0) + ROUND_BYTES
        for stream in ready:
            if not stream.unsent and stream.sent_bytes < end:
                self._load_chunk(stream)
            if stream.unsent:
                self._send_unsent(stream)
        if not ready and self._read_offset < limit:
            self._read_stripe()
            return True
        return bool(ready)

    def _read_stripe(self) -> None:
        self._copy.load_ranges(self._read_offset)
        for number, hasher in self._hashers.items():
            hasher.update(self._copy.read_range(number))
        for stream in self._active:
            has_room = self._read_offset - stream.sent_bytes < self._lead_bytes
            if has_room and self._code.is_parity(stream.number):
                stream.parity[self._read_offset] = self._copy.read_range(stream.number)
        self._copy.hash_ranges()
        self._read_offset += self._range_bytes

    def _load_chunk(self, stream: AwaitedStream) -> None:
        start, end = stream.sent_bytes, min(stream.size, stream.sent_bytes + ROUND_BYTES)
        while self._read_offset < end:
            self._read_stripe()
        if start == end:
            stream.phase = "closing"
            message = FragmentEnd(self._hashers[stream.number].intdigest())
            stream.unsent.append(memoryview(encode_frame(message)))
        elif self._code.is_parity(stream.number):
            offsets = range(start, end, self._range_bytes)
            stream.unsent += (self._pop_parity(stream, offset) for offset in offsets)
        else:
            stream.unsent += self._code.list_data_ranges(stream.number, start, end)
        stream.sent_bytes = end
        self._transfer.total_bytes += end - start

    def _pop_parity(self, stream: AwaitedStream, offset: int) -> memoryview:
        """A range from before the stream's start is encoded again."""
        if (data := stream.parity.pop(offset, None)) is not None:
            return data
        self._second_copy = self._second_copy or StripeCopy(self._code, self._range_bytes)
        self._second_copy.load_ranges(offset)
        return self._second_copy.read_range(stream.number)

    def _open_stream(self, stream: AwaitedStream) -> None:
        if not self._connections[stream.holder.node_id].done():
            return
        try:
            stream.connection = self._connections.pop(stream.holder.node_id).result()
        except OSError as error:
            stream.close_with_error(error)
            return
        stream.connection.setblocking(False)
        self._by_descriptor[stream.connection.fileno()] = stream
        self._poller.register(stream.connection, select.EPOLLIN)
        stream.phase = "opening"
        stream.unsent.append(memoryview(encode_frame(self._create_request(stream.number))))
        self._send_unsent(stream)

    def _send_unsent(self, stream: AwaitedStream) -> None:
        assert stream.connection
        stream.event_time = time.monotonic()
        try:
            while stream.unsent:
                size = stream.connection.send(stream.unsent[0])
                if rest := stream.unsent.popleft()[size:]:
                    stream.unsent.appendleft(rest)
        except (BlockingIOError, ssl.SSLWantWriteError):
            stream.is_socket_full = True
            self._poller.modify(stream.connection, select.EPOLLIN | select.EPOLLOUT)
        except OSError as error:
            stream.close_with_error(error)

    def _handle_events(self, is_idle: bool) -> None:
        start_time, timeout = time.monotonic(), 0.0
        if is_idle and all(stream.is_active for stream in self._active):
            is_connecting = any(stream.phase == "connecting" for stream in self._active)
            timeout = CONNECT_POLL_SECONDS if is_connecting else CHECK_SECONDS / 2
        events = self._poller.poll(timeout)
        now = time.monotonic()
        self._idle_seconds += min(now - start_time, timeout)  # The rest was a pause.
        for descriptor, mask in events:
            stream = self._by_descriptor[descriptor]
            stream.event_time = now
            if mask & ~select.EPOLLOUT and stream.connection:
                self._read_replies(stream, stream.connection)
            if mask & select.EPOLLOUT and stream.connection and stream.is_active:
                stream.is_socket_full = False
                self._poller.modify(stream.connection, select.EPOLLIN)

    def _read_replies(self, stream: AwaitedStream, connection: socket.socket) -> None:
        try:
            connection.settimeout(self._timeout)
            replies = [stream.read_reply()]
            while has_buffered_input(connection):
                replies.append(stream.read_reply())
            connection.setblocking(False)
        except OSError as error:
            stream.close_with_error(error)
            return
        for reply in replies:
            if isinstance(reply, UploadProgress):
                stream.holder_seconds, stream.progress_time = reply.upload_seconds, time.monotonic()
            elif isinstance(reply, Accepted) and stream.phase == "opening":
                stream.phase = "sending"
            elif isinstance(reply, Accepted) and stream.phase == "closing":
                stream.phase = "stored"
                self._poller.unregister(connection)
                for other in self._active:
                    if other.number == stream.number and other.is_active:
                        self._cancel_stream(other)

    def _check_streams(self) -> None:
        now = time.monotonic()
        self._check_time = now + CHECK_SECONDS
        self._transfer.check_cancelled()
        undelivered, pending = {}, []
        for stream in self._active:
            if stream.is_active:
                self._update_delivery(now, stream)
            if stream.is_active and not stream.is_replaced:
                undelivered[stream] = stream.size - stream.delivered_bytes
                if stream.is_blocked or stream.delivered_bytes < stream.sent_bytes:
                    pending.append(stream)
        if (fraction := 1 - sum(undelivered.values()) / self._total_size) > 0:
            self._transfer.gate.set_upload_seconds((now - self._start_time) / fraction)
        count = len(self._hashers)
        if len(pending) <= min(count - 1, max(1, STALLING_FRACTION * count)):
            for stream in pending:
                stream.blocked_seconds += self._idle_seconds
        self._idle_seconds = 0.0
        if spare := next(filter(self._is_connected, self._spares), None):
            early = [stream for stream, size in undelivered.items() if 2 * size >= stream.size]
            if slow := self._find_overloaded_holder(early):
                self._replace_stream(slow, spare, is_kept=False)
            elif slow := self._find_stalled_holder(pending):
                self._replace_stream(slow, spare, is_kept=slow not in early)

    def _drop_slow_stream(self, seconds: float) -> bool:
        """The stored streams are compared too, because the slow one may be the last.

        A replacement is exempt: it starts late, so the upload waits for it at any rate.
        """
        originals = self.streams[: len(self._hashers)]
        streams = (s for s in originals if s.is_active or s.blocked_seconds < seconds)
        return drop_slow_stream(streams, seconds)

    def _update_delivery(self, now: float, stream: AwaitedStream) -> None:
        """A blocked stream times out unless it delivers ROUND_BYTES within each timeout."""
        if stream.connection is None:
            return
        size = max(0, stream.sent_bytes - count_unacknowledged_bytes(stream.connection))
        if size // ROUND_BYTES > stream.delivered_bytes // ROUND_BYTES:
            stream.event_time = now
        if now - stream.sample[0] >= RATE_SECONDS:
            stream.bytes_per_second = (size - stream.sample[1]) / (now - stream.sample[0])
            stream.sample = (now, size)
        stream.delivered_bytes = size
        if stream.is_blocked and now - stream.event_time > self._timeout:
            stream.close_with_error(TimeoutError("timed out"))

    def _is_connected(self, holder: Holder) -> bool:
        future = self._connections[holder.node_id]
        return future.done() and future.exception() is None

    def _find_overloaded_holder(self, streams: list[AwaitedStream]) -> AwaitedStream | None:
        """Receiving costs a machine as much as sending, so one that is behind should only send."""
        estimates = [stream.holder_seconds for stream in self.streams if stream.progress_time]
        median = statistics.median_high(estimates or [0.0])
        oldest_time = self._start_time + max(MIN_ESTIMATE_SECONDS, MIN_ESTIMATE_FRACTION * median)
        recent = {stream for stream in self.streams if stream.progress_time >= oldest_time}
        if len(recent) < ESTIMATED_FRACTION * len(self._hashers):
            return None
        factor = OVERLOAD_FACTORS[min(len(self._spares), len(OVERLOAD_FACTORS)) - 1]
        limit = max(factor * median, median + MIN_OVERLOAD_SECONDS)
        overloaded = (s for s in streams if s in recent and s.holder_seconds > limit)
        return max(overloaded, key=lambda stream: stream.holder_seconds, default=None)

    def _find_stalled_holder(self, streams: list[AwaitedStream]) -> AwaitedStream | None:
        """A replacement gets more time, because it sends a whole fragment by itself."""
        seconds = max(MIN_STALL_SECONDS, STALL_FRACTION * (time.monotonic() - self._start_time))
        for stream in sorted(streams, key=lambda stream: -stream.blocked_seconds):
            limit = seconds * sum(other.number == stream.number for other in self.streams)
            is_ending = 0 < stream.size - stream.delivered_bytes < stream.bytes_per_second * limit
            if stream.blocked_seconds >= limit and not is_ending:
                return stream
        return None

    def _replace_stream(self, stream: AwaitedStream, spare: Holder, is_kept: bool) -> None:
        """With is_kept, stream goes on beside its replacement."""
        replacement = AwaitedStream(stream.number, spare, size=stream.size)
        replacement.parity = dict(stream.parity)
        stream.is_replaced = True
        self._spares.remove(spare)
        self.streams.append(replacement)
        self._active.append(replacement)
        self._transfer.planned_bytes += stream.size
        if not is_kept:
            self._cancel_stream(stream)

    def _cancel_stream(self, stream: AwaitedStream) -> None:
        if stream.connection:
            reset_on_close(stream.connection)
        stream.close_with_error(ConnectionAbortedError("another holder took the fragment"))
        stream.parity.clear()
        self._transfer.planned_bytes -= stream.size - stream.sent_bytes
