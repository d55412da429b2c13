"""Reads the committed output of many ranks concurrently, and yields it in order."""

import sys
import time
from collections import deque
from collections.abc import Callable, Collection, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from itertools import pairwise
from typing import NamedTuple

from stepmark.errors import StepmarkError
from stepmark.protocol.control import FINAL_STATES
from stepmark.protocol.metric_records import iterate_emitted
from stepmark.quorum.record import Checkpoint, ControlRecord, OutputSegment, create_gap
from stepmark.reader.history import History, get_newest_history
from stepmark.reader.job import Job
from stepmark.reader.view import CommittedView, OutputCorruptionError, check_rank

POLL_SECONDS = 0.5
SILENCE_TIMEOUT_SECONDS = 600.0
READ_THREAD_COUNT = 16
MAX_PENDING_COUNT = 4 * READ_THREAD_COUNT
MAX_PENDING_BYTES = 64 << 20
"""The read-ahead. One segment is read whatever its size."""
OutputChunk = memoryview | OutputSegment
"""Bytes of a rank's output, or a gap in it."""
_LocatedChunk = tuple[int, int, OutputChunk]


class _Range(NamedTuple):
    rank: int
    start: int
    end: int


def follow_views(job: Job) -> Iterator[CommittedView]:
    """Yield the committed view every POLL_SECONDS, the last time after the job has ended."""
    end_states = (*FINAL_STATES, "interrupted")
    job.get_view()  # It needs a quorum. An earlier status may show a previous launch's outcome.
    while (status := job.wait_for_status(SILENCE_TIMEOUT_SECONDS)).state not in end_states:
        view = job.get_view()
        if view.is_importing() or status.committed_step != view.record.get_committed_step():
            view = job.get_view(refresh=True)
        if not view.is_importing():
            yield view
        time.sleep(POLL_SECONDS)
    yield job.get_view(refresh=True)


def iterate_commits(
    job: Job, rank: int | None, follow: bool
) -> Iterator[tuple[ControlRecord, Collection[int], Checkpoint | None]]:
    """Yield the record, the selected ranks, and the newest checkpoint of the previous record."""
    previous: ControlRecord | None = None
    for view in follow_views(job) if follow else [job.get_view()]:
        view.check_newest()
        if previous:
            get_newest_history(previous).check_record(view.record)
        elif rollback := job.describe_rollback():
            sys.stderr.write(f"warning: {rollback}; the result includes the discarded steps\n")
        rank_count = view.count_output_ranks()
        if rank is not None and rank_count:
            check_rank(rank, rank_count)
        ranks = range(rank_count) if rank is None else (rank,)
        yield view.record, ranks, previous.get_newest_checkpoint() if previous else None
        previous = view.record


def iterate_rank_output(
    job: Job, history: History, accepts_loss: bool, rank: int, start: int, end: int
) -> Iterator[OutputChunk]:
    """With accepts_loss, yield a gap for each lost segment instead of raising."""
    while True:
        try:
            for data in job.iterate_output(rank, end, start, history):
                start += len(data)
                yield data
        except OutputCorruptionError as error:
            if not accepts_loss:
                raise
            yield (gap := create_gap(rank, start, min(end, error.end_offset)))
            start += gap.size
        else:
            return


def warn_of_gap(gap: OutputSegment) -> None:
    rank, end = gap.stored.key.rank, gap.offset + gap.size
    sys.stderr.write(f"warning: the output of rank {rank}, bytes {gap.offset} to {end}, is lost\n")


def iterate_job_output(
    job: Job,
    record: ControlRecord,
    ranks: Collection[int],
    after: Checkpoint | None = None,
    accepts_loss: bool = False,
) -> Iterator[memoryview]:
    """Yield the output of ranks between `after` and record's newest checkpoint, in rank order."""
    with closing(iterate_job_streams(job, record, ranks, after, accepts_loss)) as streams:
        for _, offset, data in streams:
            yield from iterate_emitted(data, offset)


def iterate_job_streams(
    job: Job,
    record: ControlRecord,
    ranks: Collection[int],
    after: Checkpoint | None,
    accepts_loss: bool,
) -> Generator[tuple[int, int, memoryview]]:
    """Yield the rank, the offset and the stored bytes, which include the records of metrics."""
    ranges, history = _list_ranges(record, ranks, after), get_newest_history(record)

    def read_range(rank: int, start: int, end: int) -> Iterator[_LocatedChunk]:
        for chunk in iterate_rank_output(job, history, accepts_loss, rank, start, end):
            yield rank, start, chunk
            start += chunk.size if isinstance(chunk, OutputSegment) else len(chunk)

    if job.local_dir is None:
        chunks = _read_concurrently(read_range, deque(ranges))
    else:  # Local files have no round trips to overlap, and threads would only contend for the GIL.
        chunks = (chunk for output_range in ranges for chunk in read_range(*output_range))
    with closing(chunks):
        for rank, offset, chunk in chunks:
            if isinstance(chunk, OutputSegment):
                warn_of_gap(chunk)
            else:
                yield rank, offset, chunk


def _read_concurrently(
    read_range: Callable[[int, int, int], Iterator[_LocatedChunk]], waiting: deque[_Range]
) -> Generator[_LocatedChunk]:
    pending: deque[tuple[_Range, Iterator[_LocatedChunk], Future[_LocatedChunk]]] = deque()
    pending_bytes = 0
    executor = ThreadPoolExecutor(READ_THREAD_COUNT, "stepmark-output")
    try:
        while waiting or pending:
            while waiting and len(pending) < MAX_PENDING_COUNT:
                rank, start, end = waiting[0]
                if pending and pending_bytes + end - start > MAX_PENDING_BYTES:
                    break
                chunks = read_range(rank, start, end)
                pending.append((waiting.popleft(), chunks, executor.submit(chunks.__next__)))
                pending_bytes += end - start
            (_, start, end), chunks, first_chunk = pending.popleft()
            yield first_chunk.result()
            yield from chunks  # There are more only if a newer record divides the range.
            pending_bytes -= end - start
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


def _list_ranges(
    record: ControlRecord, ranks: Collection[int], after: Checkpoint | None
) -> Iterator[_Range]:
    checkpoint = record.get_newest_checkpoint()
    if after and not (checkpoint and checkpoint.step >= after.step):
        raise StepmarkError(f"the job was rolled back after the output up to step {after.step}")
    for rank, last in enumerate(checkpoint.output_sizes if checkpoint else ()):
        if rank in ranks:
            first = after.get_output_size(rank) if after else 0
            offsets = {s.offset for s in record.outputs.get(rank, ()) if first < s.offset < last}
            for start, end in pairwise(sorted({first, *offsets, last})):
                yield _Range(rank, start, end)
