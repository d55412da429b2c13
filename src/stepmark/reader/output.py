"""Reads the committed output of many ranks concurrently, and yields it in order."""

from collections import deque
from collections.abc import Collection, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise
from typing import NamedTuple

from stepmark.quorum.record import ControlRecord
from stepmark.reader.job import Job

READ_THREAD_COUNT = 16
MAX_PENDING_COUNT = 4 * READ_THREAD_COUNT
MAX_PENDING_BYTES = 64 << 20
"""The read-ahead. One segment is read whatever its size."""


class _Range(NamedTuple):
    rank: int
    start: int
    end: int


def iterate_job_output(
    job: Job, record: ControlRecord, ranks: Collection[int]
) -> Iterator[memoryview]:
    """Yield the output of ranks up to record's newest checkpoint, in rank order."""
    ranges = _list_ranges(record, ranks)
    if job.local_dir is None:
        yield from _read_concurrently(job, deque(ranges))
        return
    # Local files have no round trips to overlap, and threads would only contend for the GIL.
    for rank, start, end in ranges:
        yield from job.iterate_output(rank, end, start)


def _read_concurrently(job: Job, waiting: deque[_Range]) -> Iterator[memoryview]:
    pending: deque[tuple[_Range, Iterator[memoryview], Future[memoryview]]] = deque()
    pending_bytes = 0
    executor = ThreadPoolExecutor(READ_THREAD_COUNT, "stepmark-output")
    try:
        while waiting or pending:
            while waiting and len(pending) < MAX_PENDING_COUNT:
                rank, start, end = waiting[0]
                if pending and pending_bytes + end - start > MAX_PENDING_BYTES:
                    break
                chunks = job.iterate_output(rank, end, start)
                pending.append((waiting.popleft(), chunks, executor.submit(chunks.__next__)))
                pending_bytes += end - start
            (_, start, end), chunks, first_chunk = pending.popleft()
            yield first_chunk.result()
            yield from chunks  # There are more only if a newer record divides the range.
            pending_bytes -= end - start
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


def _list_ranges(record: ControlRecord, ranks: Collection[int]) -> Iterator[_Range]:
    checkpoint = record.get_newest_checkpoint()
    for rank, part in enumerate(checkpoint.parts if checkpoint else ()):
        if rank in ranks:
            offsets = {min(s.offset, part.output_size) for s in record.outputs.get(rank, ())}
            for start, end in pairwise(sorted({0, *offsets, part.output_size})):
                yield _Range(rank, start, end)
