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
import struct
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Literal

from stepmark.parts.coding import ErasureCode
from stepmark.parts.messages import Accepted, FragmentEnd, UploadProgress, WriteFragment
from stepmark.parts.streams import (
    CANCELLATION_SECONDS,
    ROUND_BYTES,
    Stream,
    choose_range_bytes,
    drop_slow_stream,
)
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Holder
from stepmark.transport.framing import encode_frame
from stepmark.transport.sockets import has_buffered_input

MIN_SHARE_BYTES = 2 << 20
"""The sockets' buffers take a smaller fragment at once, so its streams are independent anyway."""
LEAD_BYTES = 32 << 20
"""Of all parity streams together: what is encoded and not yet sent."""
CONNECT_POLL_SECONDS = 0.002
CHECK_SECONDS = 0.02
"""Between checks for timeouts and for holders to replace."""
MIN_STALL_SECONDS = 0.3
STALL_FRACTION = 0.1
"""A holder is replaced once it alone has stalled the upload for this share of its duration."""
MIN_COMPARISON_SECONDS = 0.5
MIN_COMPARED_FRACTION = 0.12
OVERLOAD_RATIO = 0.5
"""A holder is replaced if its machine's own upload is below this share of the median progress."""


@dataclass(eq=False)
class AwaitedStream(Stream):
    size: int = 0
    phase: Literal["connecting", "opening", "sending", "closing", "stored"] = "connecting"
    unsent: deque[memoryview] = field(default_factory=deque)
    """The rest of the chunk or message that the socket has not taken. sent_bytes includes it."""
    is_socket_full: bool = False
    is_replaced: bool = False
    """Another stream has the same number. The first to be stored counts."""
    event_time: float = field(default_factory=time.monotonic)
    parity: dict[int, memoryview] = field(default_factory=dict)
    """The ranges that are encoded and not yet sent, by offset."""
    received_bytes: int = 0
    holder_fractions: tuple[float, float] = (0.0, 0.0)
    """Of the holder's last two UploadProgress messages."""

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
        self._total_size = sum(stream.size for stream in self.streams)
        transfer.planned_bytes += self._total_size
        self._hashers = {stream.number: stream.hasher for stream in self.streams}
        self._range_bytes = choose_range_bytes(code)
        self._lead_bytes = max(ROUND_BYTES, LEAD_BYTES // code.parity_count)
        self._copy = StripeCopy(code, self._range_bytes)
        self._second_copy: StripeCopy | None = None
        self._read_offset = 0
        self._poller = select.epoll()
        self._by_descriptor: dict[int, AwaitedStream] = {}
        self._start_time = self._check_time = time.monotonic()

    def send_fragments(
        self, digest: bytes, slow_stream_seconds: float | None, spare_count: int
    ) -> bool:
        """Return False, with no fragment stored, if the object does not have digest.

        It ends early once more than spare_count holders have failed, as the code is then too wide.
        """
        is_verified = False
        with self._poller:
            while self._active and len(self.list_failures()) <= spare_count:
                if not is_verified and self._read_offset >= self._code.share_size:
                    if self._copy.hasher.compute_digest() != digest:
                        return False
                    is_verified, slow_stream_seconds = True, None
                self._handle_events(is_idle=not self._advance_upload(is_verified))
                if time.monotonic() >= self._check_time:
                    self._check_streams()
                    if slow_stream_seconds and drop_slow_stream(self._active, slow_stream_seconds):
                        slow_stream_seconds = None
                self._active = [stream for stream in self._active if stream.is_active]
        return True

    def list_results(self) -> list[AwaitedStream]:
        """Return one stream for each number: the stored one, or else the last that is left."""
        ordered = sorted(self.streams, key=lambda s: (s.phase == "stored", s.is_active))
        by_number = {stream.number: stream for stream in ordered}
        return [by_number[number] for number in self._hashers]

    def list_failures(self) -> list[AwaitedStream]:
        if not any(stream.error for stream in self.streams):
            return []
        return [stream for stream in self.list_results() if stream.error]

    def _advance_upload(self, is_verified: bool) -> bool:
        """Send a chunk or read a stripe. Return False if neither is possible now."""
        limit, ready = self._code.share_size, None
        for stream in self._active:
            if stream.sent_bytes < stream.size and self._is_within_lead(stream):
                limit = min(limit, stream.sent_bytes + self._lead_bytes)
        for stream in self._active:
            if stream.phase == "connecting":
                self._open_stream(stream)
            elif not stream.is_socket_full and (stream.unsent or stream.phase == "sending"):
                end = min(stream.size, stream.sent_bytes + ROUND_BYTES)
                is_ready = is_verified if stream.sent_bytes == end else end <= limit
                if (stream.unsent or is_ready) and not (
                    ready and ready.sent_bytes <= stream.sent_bytes
                ):
                    ready = stream
        if ready:
            if not ready.unsent:
                self._load_chunk(ready)
            self._send_unsent(ready)
        elif self._read_offset < limit:
            self._read_stripe()
        else:
            return False
        return True

    def _is_within_lead(self, stream: AwaitedStream) -> bool:
        """Only a replacement, or the stream that it has replaced, may be further behind."""
        lag_bytes = self._read_offset - stream.sent_bytes
        return not stream.is_replaced and lag_bytes < self._lead_bytes + self._range_bytes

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
            stream.unsent.append(
                memoryview(b"".join([self._pop_parity(stream, o) for o in offsets]))
            )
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
        """The time that it waits counts against each stream that is blocked."""
        start_time, blocked, timeout = time.monotonic(), [], 0.0
        if is_idle and all(stream.is_active for stream in self._active):
            blocked = [stream for stream in self._active if stream.is_blocked]
            is_connecting = any(stream.phase == "connecting" for stream in blocked)
            timeout = CONNECT_POLL_SECONDS if is_connecting else CHECK_SECONDS
        events = self._poller.poll(timeout)
        now = time.monotonic()
        for stream in blocked:  # A pause of this process says nothing about the holder.
            stream.blocked_seconds += min(now - start_time, CANCELLATION_SECONDS)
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
                stream.received_bytes = reply.received_bytes
                stream.holder_fractions = (stream.holder_fractions[1], reply.sent_fraction)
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
        received_bytes = sum(s.received_bytes for s in self.streams if not s.is_replaced)
        self._transfer.gate.set_unsent_fraction(1 - received_bytes / max(1, self._total_size))
        for stream in self._active:
            is_waiting = stream.is_active and stream.connection and stream.is_blocked
            if is_waiting and now - stream.event_time > self._timeout:
                stream.close_with_error(TimeoutError("timed out"))
        if spare := next(filter(self._is_connected, self._spares), None):
            if slow := self._find_overloaded_holder(now):
                self._replace_stream(slow, spare, is_kept=False)
            elif slow := self._find_stalled_holder(now):
                self._replace_stream(slow, spare, is_kept=2 * slow.sent_bytes > slow.size)

    def _is_connected(self, holder: Holder) -> bool:
        future = self._connections[holder.node_id]
        return future.done() and future.exception() is None

    def _find_overloaded_holder(self, now: float) -> AwaitedStream | None:
        """Receiving costs a machine as much as sending, so one that is behind should only send.

        The median is one message old, so no holder is behind for having been served last. One spare
        is left for a holder that stalls.
        """
        if len(self._spares) < 2 or now - self._start_time < MIN_COMPARISON_SECONDS:
            return None
        median = statistics.median_low(stream.holder_fractions[0] for stream in self.streams)
        streams = [s for s in self._list_replaceable() if 2 * s.received_bytes <= s.size]
        slowest = min(streams, key=lambda stream: stream.holder_fractions[1], default=None)
        is_behind = slowest and slowest.holder_fractions[1] < OVERLOAD_RATIO * median
        return slowest if is_behind and median >= MIN_COMPARED_FRACTION else None

    def _find_stalled_holder(self, now: float) -> AwaitedStream | None:
        seconds = max(MIN_STALL_SECONDS, STALL_FRACTION * (now - self._start_time))
        seconds += self._get_median_blocked_seconds()
        slowest = max(self._list_replaceable(), key=lambda s: s.blocked_seconds, default=None)
        return slowest if slowest and slowest.blocked_seconds >= seconds else None

    def _list_replaceable(self) -> list[AwaitedStream]:
        return [stream for stream in self._active if stream.is_active and not stream.is_replaced]

    def _get_median_blocked_seconds(self) -> float:
        return statistics.median_low(stream.blocked_seconds for stream in self.streams)

    def _replace_stream(self, stream: AwaitedStream, spare: Holder, is_kept: bool) -> None:
        """With is_kept, stream goes on beside its replacement."""
        replacement = AwaitedStream(stream.number, spare, size=stream.size)
        replacement.blocked_seconds = self._get_median_blocked_seconds()
        replacement.holder_fractions = (1.0, 1.0)
        replacement.parity = dict(stream.parity)
        stream.is_replaced = True
        self._spares.remove(spare)
        self.streams.append(replacement)
        self._active.append(replacement)
        self._transfer.planned_bytes += stream.size
        if not is_kept:
            self._cancel_stream(stream)

    def _cancel_stream(self, stream: AwaitedStream) -> None:
        """A reset discards what the socket still holds, so the holder does not receive it."""
        if stream.connection:
            stream.connection.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
        stream.close_with_error(ConnectionAbortedError("another holder took the fragment"))
        stream.parity.clear()
        self._transfer.planned_bytes -= stream.size - stream.sent_bytes
