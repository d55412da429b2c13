"""The streams of one rank as one RecordStream. A batch has their records, stream after stream."""

import threading
from abc import abstractmethod
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import numpy as np

from stepmark.data.formats.tables import LARGE_BLOCK_BYTES
from stepmark.data.global_batches.packing import PackedStreams
from stepmark.data.global_batches.plan_reader import PlanReader
from stepmark.data.global_batches.plans import DatasetPlanner, MixPlanner, Planner
from stepmark.data.global_batches.shared_reads import warn_of_shared_reads
from stepmark.data.global_batches.windows import divide_epoch
from stepmark.data.layout import IntArray, divide_up
from stepmark.data.order.mixing import EpochTracker, MixedSource
from stepmark.data.order.packing import PackedSource
from stepmark.data.order.streams import Chunk, EpochSource, Position, RecordSource, RecordStream
from stepmark.errors import DataError

# The sizes of plans and reads share the cost of NumPy's calls. They do not affect the order.
_PLAN_RECORDS = 2**15
_PLAN_GROWTH = 8
_READ_RECORDS = 1024
_READ_BYTES = 2**20
_ARRAY_READ_BYTES = 2**17  # An array that is read ahead is copied once more.
_PART_RECORDS = 128
_MAX_READ_BYTES = 16 * 2**20


def create_global_stream(
    source: RecordSource, start: Position, cursor: Any, cancelled: threading.Event
) -> RecordStream:
    """Like RecordSource.create_stream, for ReadSettings.fixed_stream_count."""
    settings = source.list_epoch_sources()[0].settings
    if settings.context.rank == 0:
        warn_of_shared_reads(source.list_epoch_sources())
    if isinstance(source, PackedSource):
        offsets = [start.offset] * len(settings.streams)
        return PackedStreams(source, start, offsets, cursor, cancelled)
    if isinstance(source, MixedSource):
        return _MixedStreams(source, start, cursor, cancelled)
    assert isinstance(source, EpochSource)
    return _EpochStreams(source, start, cancelled)


class _PlannedStreams(RecordStream):
    """Plans many batches at once. If they come only from files, it also reads several at once."""

    def __init__(
        self,
        source: EpochSource | MixedSource,
        start: Position,
        planner: Planner,
        reader: PlanReader,
    ) -> None:
        settings, sources = source.settings, source.list_epoch_sources()
        self._source = source
        self._position = start
        self._planner = planner
        self._reader = reader
        batch_size = settings.batch_size * len(settings.streams)
        # A plan covers about one window of each dataset at most. The first ones are shorter.
        window_records = min(
            inner.window_records / inner.settings.share / settings.context.world_size
            for inner in sources
        )
        self._max_plan_steps = max(1, int(min(_PLAN_RECORDS, window_records) // batch_size))
        self._plan_steps = 1
        read_records = _choose_read_records(sources) if reader.has_only_files else 0
        self._read_steps = max(1, read_records // batch_size)
        self._chunks: deque[Chunk] = deque()
        self._step_size = 0
        self._next_entry = 0
        self._planned_step_count = 0
        self._single_step_count = 0
        """Steps that are read one at a time, because one of them has raised an error."""

    @abstractmethod
    def _count_next_records(self) -> tuple[int, IntArray]:
        """Return a number of steps, and the records that each stream has in each of them."""

    def read_chunk(self, count: int) -> Chunk:
        if not self._chunks:
            if not self._planned_step_count:
                self._plan_next_steps()
            self._read_next_steps()
        self._position = self._source.advance_position(self._position, 1, count)
        return self._chunks.popleft()

    def _plan_next_steps(self) -> None:
        step_count, counts = self._count_next_records()
        plan = self._planner.plan_records(counts * step_count)
        if step_count > 1:
            shape = len(counts), step_count, -1
            plan.indexes = plan.indexes.reshape(shape).swapaxes(0, 1).ravel()
            if len(plan.parts) > 1:
                plan.part_indexes = plan.part_indexes.reshape(shape).swapaxes(0, 1).ravel()
        self._reader.set_plan(plan)
        self._plan_steps = min(_PLAN_GROWTH * self._plan_steps, self._max_plan_steps)
        self._planned_step_count, self._step_size = step_count, int(counts.sum())
        self._next_entry = 0

    def _read_next_steps(self) -> None:
        step_count = min(self._read_steps, self._planned_step_count)
        if step_count > 1 and not self._single_step_count:
            with suppress(DataError):  # A malformed record is reported in its own batch, below.
                return self._read_steps_together(step_count)
            self._single_step_count = step_count
        self._read_steps_together(1)
        self._single_step_count = max(0, self._single_step_count - 1)

    def _read_steps_together(self, step_count: int) -> None:
        stop = self._next_entry + step_count * self._step_size
        chunk = self._reader.read_entries(self._next_entry, stop)
        self._chunks += _split_chunk(chunk, self._step_size) if step_count > 1 else [chunk]
        self._next_entry = stop
        self._planned_step_count -= step_count


class _EpochStreams(_PlannedStreams):
    def __init__(self, source: EpochSource, start: Position, cancelled: threading.Event) -> None:
        planner = DatasetPlanner.create_single(source, start)
        super().__init__(source, start, planner, PlanReader(source, cancelled))
        settings = source.settings
        self._sizes = divide_epoch(source.layout.record_count, settings.stream_count)[
            settings.streams
        ]

    def get_epoch(self) -> int:
        return self._position.epoch

    def _count_next_records(self) -> tuple[int, IntArray]:
        batch_size, counts = self._source.settings.batch_size, self._sizes - self._position.offset
        full_step_count = int(counts.min()) // batch_size
        return max(1, min(self._plan_steps, full_step_count)), counts.clip(0, batch_size)


class _MixedStreams(_PlannedStreams):
    def __init__(
        self,
        source: MixedSource,
        start: Position,
        cursor: list[list[Any]] | None,
        cancelled: threading.Event,
    ) -> None:
        self._counts = np.full(len(source.settings.streams), source.settings.batch_size)
        planner = MixPlanner(source, start, np.full_like(self._counts, start.offset))
        self._packed: dict[int, PackedStreams] = {}
        for index, inner in enumerate(source.sources):
            if isinstance(inner, PackedSource):
                cursors = cursor and [stream[len(self._packed)] for stream in cursor]
                offsets = planner.first_counts[index].tolist()
                self._packed[index] = PackedStreams(inner, start, offsets, cursors, cancelled)
        read_packed = {index: streams.read_rows for index, streams in self._packed.items()}
        super().__init__(source, start, planner, PlanReader(source, cancelled, read_packed))
        self._epochs = EpochTracker(source, start.epoch)

    def get_epoch(self) -> int:
        return self._epochs.get_epoch(self._position.offset * self._source.settings.stream_count)

    def get_cursor(self) -> object:
        """For each stream, the cursor of each PackedDataset."""
        cursors = [streams.get_cursor() for streams in self._packed.values()]
        return list(map(list, zip(*cursors, strict=True))) or None

    def _count_next_records(self) -> tuple[int, IntArray]:
        return self._plan_steps, self._counts


def _choose_read_records(sources: list[EpochSource]) -> int:
    """Return enough records for a call of each lane to be cheap, within a few megabytes."""
    record_bytes = sum(source.settings.share * source.layout.record_bytes for source in sources)
    world_size = sources[0].settings.context.world_size
    part_count = sum(divide_up(_count_parts(source), world_size) for source in sources)
    has_lists = any(source.layout.read_ahead_records for source in sources)
    read_bytes = _READ_BYTES if has_lists else _ARRAY_READ_BYTES
    count = max(min(_READ_RECORDS, read_bytes / record_bytes), _PART_RECORDS * (part_count - 1))
    return int(min(count, _MAX_READ_BYTES / record_bytes))


def _count_parts(source: EpochSource) -> int:
    """Each lane takes a call, and so does each large block of a table."""
    layout = source.layout
    has_large_blocks = layout.read_ahead_records and layout.block_bytes >= LARGE_BLOCK_BYTES
    return source.window_blocks if has_large_blocks else source.lane_count or 1


def _split_chunk(chunk: Chunk, size: int) -> Iterator[Chunk]:
    """The records are a list or an array. No two results share memory."""
    ids, epochs, records = chunk
    has_all_records, first_row = len(records) == len(ids), 0
    for start in range(0, len(ids), size):
        part_ids = ids[start : start + size].copy()
        row_count = size if has_all_records else int(np.count_nonzero(part_ids >= 0))
        rows = records[first_row : first_row + row_count]
        yield part_ids, epochs[start : start + size], rows if type(rows) is list else rows.copy()
        first_row += row_count
