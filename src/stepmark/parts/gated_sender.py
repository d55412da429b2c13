"""Sends fragments while the ranks at both ends wait. See journal/short-commits.md."""

import math
import time
from collections import deque
from collections.abc import Generator

from stepmark.parts.coding import ErasureCode
from stepmark.parts.messages import compute_window_size
from stepmark.parts.streams import (
    CANCELLATION_SECONDS,
    MAX_LAG_SECONDS,
    ROUND_BYTES,
    ObjectSender,
    Stream,
)
from stepmark.parts.transfer import Transfer
from stepmark.protocol.gate import GatePoller
from stepmark.transport.sockets import has_buffered_input

MAX_PARITY_BYTES = 32 << 20
"""Parity that is encoded and not yet sent. Within it, a closed gate stops no other stream."""
ACKNOWLEDGEMENT_SECONDS = 0.1
"""An older chunk leaves the window, so that a stalled holder stops no other stream."""
BURST_STREAM_COUNT = 10
"""This many streams reach their deadline together, however wide the code is."""


class GatedSender(ObjectSender):
    """Each stream advances by itself, in chunks of ROUND_BYTES.

    Data is sent from the object itself. If that has changed since the stripes were read, the holder
    refuses the stream's digest.
    """

    def __init__(self, code: ErasureCode, streams: list[Stream], transfer: Transfer) -> None:
        super().__init__(code, streams, transfer)
        assert transfer.gating
        self._gating, self._gate = transfer.gating, transfer.gating.gate
        self._start_time = max(self._start_time, self._gating.due_time)
        self._sizes = {stream: code.get_fragment_size(stream.number) for stream in streams}
        waiting_bytes = self._gating.waiting_bytes * self._gating.object_share
        self._may_lag = sum(self._sizes.values()) <= waiting_bytes
        self._parity = {s: deque[memoryview]() for s in streams if code.is_parity(s.number)}
        burst_count = math.ceil(len(streams) / BURST_STREAM_COUNT)
        self._phases = {
            s: ROUND_BYTES * (i % burst_count) / burst_count for i, s in enumerate(streams)
        }
        self._send_times: dict[Stream, float] = {}
        """Of the streams whose last chunk is in the window."""

    def _iterate_rounds(self) -> Generator[None, None, None]:
        by_descriptor = {s.connection.fileno(): s for s in self._streams if s.connection}
        with GatePoller(self._gate) as poller:
            for stream in by_descriptor.values():
                assert stream.connection
                poller.add_connection(stream.connection)
                self._read_credits(stream, has_input=False)
            delay = 0.0
            while self._list_unfinished() or self._read_offset < self._code.share_size:
                for descriptor in by_descriptor.keys() & poller.wait_for_event(delay):
                    self._read_credits(by_descriptor[descriptor], has_input=True)
                yield
                delay = self._run_round()
        self._gating.due_time = self._get_due_time(self._code.share_size)

    def _list_unfinished(self) -> list[Stream]:
        return [s for s, size in self._sizes.items() if s.connection and s.sent_bytes < size]

    def _read_credits(self, stream: Stream, has_input: bool) -> None:
        try:
            while stream.connection and (has_input or has_buffered_input(stream.connection)):
                stream.read_reply()
                has_input = False
        except OSError as error:
            stream.close_with_error(error)
        if stream.granted_bytes - ROUND_BYTES >= stream.sent_bytes:
            self._send_times.pop(stream, None)

    def _run_round(self) -> float:
        """Send a chunk or read a stripe, if either may happen now. Return the seconds to wait."""
        # The stream that is furthest behind has the fewest chances, so it goes first.
        streams = sorted(self._list_unfinished(), key=self._get_schedule_offset)
        if not streams and self._read_offset >= self._code.share_size:
            return 0.0
        offset = min([self._read_offset, *map(self._get_schedule_offset, streams[:1])])
        if (seconds := self._get_deadline(offset) - time.monotonic()) <= 0:
            self._start_time += max(0.0, -seconds - MAX_LAG_SECONDS)
            if offset == self._read_offset:
                self._read_stripe()
            else:
                self._send_chunk(streams[0], is_free=bool(self._find_free_stream(streams[:1])))
        elif not self._is_window_full() and (stream := self._find_free_stream(streams)):
            self._send_chunk(stream, is_free=True)
        elif self._read_offset < self._get_read_limit() and not self._gate.is_any_rank_working():
            self._read_stripe()
        else:
            return min(seconds, CANCELLATION_SECONDS)
        return 0.0

    def _get_schedule_offset(self, stream: Stream) -> float:
        return stream.sent_bytes - self._phases[stream]

    def _get_deadline(self, offset: float) -> float:
        """Return when the chunk at offset is sent even if neither end waits."""
        return self._get_due_time((offset + self._code.share_size) / 2 if self._may_lag else offset)

    def _get_due_time(self, offset: float) -> float:
        gating, code = self._gating, self._code
        if not (gating.seconds and self._transfer.bytes_per_second):
            return super()._get_due_time(offset)
        stream_share = len(self._streams) / (code.data_count + code.parity_count)
        seconds = gating.seconds * gating.object_share * stream_share
        return self._start_time + seconds * offset / code.share_size

    def _is_window_full(self) -> bool:
        oldest_time = time.monotonic() - ACKNOWLEDGEMENT_SECONDS
        count = sum(send_time > oldest_time for send_time in self._send_times.values())
        return count + 1 > compute_window_size(self._gate.get_open_seconds())

    def _get_read_limit(self) -> int:
        """Return the offset up to which the parity fits into MAX_PARITY_BYTES."""
        lead_bytes = max(ROUND_BYTES, MAX_PARITY_BYTES // self._code.parity_count)
        ends = [stream.sent_bytes + lead_bytes for stream in self._parity if stream.connection]
        return min([self._code.share_size, *ends])

    def _find_free_stream(self, streams: list[Stream]) -> Stream | None:
        """Return the first of streams whose next chunk would delay no rank at either end."""
        now, read_limit = time.monotonic(), self._get_read_limit()
        for stream in streams:
            has_credit = stream.sent_bytes < stream.granted_bytes and now < stream.credit_deadline
            if has_credit and (stream not in self._parity or stream.sent_bytes < read_limit):
                return None if self._gate.is_any_rank_working() else stream
        return None

    def _send_chunk(self, stream: Stream, is_free: bool) -> None:
        start, end = stream.sent_bytes, stream.sent_bytes + ROUND_BYTES
        if (queue := self._parity.get(stream)) is None:
            ranges = self._code.list_data_ranges(stream.number, start, end)
        else:
            self._read_stripes(end)
            count = min(len(queue), ROUND_BYTES // self._range_bytes)
            ranges = [memoryview(b"".join([queue.popleft() for _ in range(count)]))]
        size = stream.send_ranges(ranges)
        self._send_times[stream] = time.monotonic()
        self._transfer.total_bytes += size
        self._transfer.gated_bytes += size if is_free else 0

    def _consume_range(self, stream: Stream, data: memoryview) -> None:
        if stream in self._parity:  # Unlike a range of data, it outlives its stripe.
            self._parity[stream].append(data)
