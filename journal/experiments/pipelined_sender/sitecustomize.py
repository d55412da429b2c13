"""On PYTHONPATH, sends every ungated object from several threads. It drops no slow stream.

See journal/short-commits.md.
"""

from collections import deque
from collections.abc import Generator
from concurrent.futures import Future, ThreadPoolExecutor

from stepmark.parts import upload
from stepmark.parts.coding import ErasureCode
from stepmark.parts.streams import ObjectSender, Stream
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.parts.transfer import Transfer

MAX_THREAD_COUNT = 5
STRIPE_COUNT = 4
"""Stripes that are being sent at once."""


class PipelinedSender(ObjectSender):
    """The caller's thread copies and encodes. Each stream has one other thread that sends it."""

    def __init__(self, code: ErasureCode, streams: list[Stream], transfer: Transfer) -> None:
        super().__init__(code, streams, transfer)
        self._executors = [ThreadPoolExecutor(1) for _ in streams[:MAX_THREAD_COUNT]]
        self._free_copies = [StripeCopy(code, self._range_bytes) for _ in range(STRIPE_COUNT - 1)]
        for copy in self._free_copies:
            copy.hasher = self._copy.hasher
        self._free_copies.append(self._copy)
        self._pending: deque[tuple[StripeCopy, list[Future[int]]]] = deque()

    def _iterate_rounds(self) -> Generator[None, None, None]:
        try:
            yield from super()._iterate_rounds()
            self._finish_sends()
        finally:  # The caller closes the connections next.
            for executor in self._executors:
                executor.shutdown(wait=False, cancel_futures=True)
            for executor in self._executors:
                executor.shutdown()

    def _read_stripe(self) -> None:
        if not self._free_copies:
            self._finish_stripe()
        copy, count = self._free_copies.pop(), len(self._executors)
        copy.load_ranges(self._read_offset)
        ranges = [(s, copy.read_range(s.number)) for s in self._streams]
        futures = [e.submit(_send_ranges, ranges[i::count]) for i, e in enumerate(self._executors)]
        self._pending.append((copy, futures))
        self._read_offset += self._range_bytes

    def _finish_stripe(self) -> None:
        copy, futures = self._pending.popleft()
        self._transfer.total_bytes += sum(future.result() for future in futures)
        copy.hash_ranges()
        self._free_copies.append(copy)

    def send_fragments(self, slow_stream_seconds: float | None, spare_count: int) -> bytes | None:
        return super().send_fragments(None, spare_count)

    def _finish_sends(self) -> None:
        while self._pending:
            self._finish_stripe()


def _send_ranges(ranges: list[tuple[Stream, memoryview]]) -> int:
    size = 0
    for stream, data in ranges:
        if stream.connection:
            stream.hasher.update(data)
            size += stream.send_ranges([data])
    return size


upload.ObjectSender = PipelinedSender
