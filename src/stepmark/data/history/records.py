"""Finds the records of a step, and the steps of a record."""

import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache, lru_cache
from itertools import chain

import msgspec
import numpy as np

from stepmark.data.history.epoch_lookups import EpochLookup, create_lookup
from stepmark.data.history.replay import ReplayedPeriod, compute_stream_sizes
from stepmark.data.layout import DatasetLayout, IntArray, divide_up
from stepmark.data.order.mixing import MixedSource
from stepmark.data.order.streams import EpochSource, Position

_MAX_THREAD_COUNT = 8
_CACHED_EPOCH_COUNT = 512


class RecordUse(msgspec.Struct, frozen=True):
    """One record in one batch. A packed sequence has only the first three fields.

    Attributes:
        id: That in Batch.ids.
        epoch: That of the record's own dataset, which keys a transform's generator.
        file: Its path, or "shard N" for a user's dataset.
        position: The index of the record in its file.
    """

    step: int
    rank: int
    id: int
    epoch: int | None = None
    file: str | None = None
    position: int | None = None


class _ShardTable:
    def __init__(self, layout: DatasetLayout) -> None:
        self._starts = layout.shard_starts
        self._paths = layout.list_paths() if layout.list_paths else None

    def locate_record(self, record_id: int) -> tuple[str, int]:
        shard = int(self._starts.searchsorted(record_id, side="right")) - 1
        name = self._paths[shard] if self._paths else f"shard {shard}"
        return name, record_id - int(self._starts[shard])


class MixLookup:
    """Maps between the positions of a mix's streams and its records. Epochs count from `start`."""

    def __init__(self, source: MixedSource, start: Position) -> None:
        self.source = source
        self._start = start
        self._count_epoch_starts = lru_cache(_CACHED_EPOCH_COUNT)(source.count_epoch_starts)
        self._create_lookup = lru_cache(_CACHED_EPOCH_COUNT)(self._create_uncached_lookup)
        self._create_table = cache(lambda index: _ShardTable(self._get_dataset(index).layout))

    def list_records(
        self, stream: int, index: int, offsets: range, epoch: int
    ) -> list[tuple[int, int]]:
        """Return (id, epoch) of a stream's records of dataset `index`, from `epoch` or later."""
        records: list[tuple[int, int]] = []
        while offsets:
            first, end = (int(self._count_epoch_starts(index, epoch + i)[stream]) for i in (0, 1))
            if own := range(offsets.start - first, min(offsets.stop, end) - first):
                ids = self._create_lookup(index, epoch).list_ids(stream, own)
                records += [(record_id, self._start.epoch + epoch) for record_id in ids.tolist()]
            offsets, epoch = offsets[len(own) :], epoch + 1
        return records

    def generate_positions(
        self, index: int, record_id: int, epochs: Iterable[int]
    ) -> Iterator[tuple[int, int, int]]:
        """Yield the record's epoch, its stream and its position in that stream."""
        for epoch in epochs:
            stream, offset = self._create_lookup(index, epoch).locate_record(record_id)
            offset += int(self._count_epoch_starts(index, epoch)[stream])
            position = self.source.schedule.find_position(index, stream, offset)
            yield self._start.epoch + epoch, stream, position

    def split_id(self, mix_id: int) -> tuple[int, int] | None:
        """Return the dataset's index and the record's own id, unless no unpacked dataset has it."""
        record_id, index = divmod(mix_id, len(self.source.sources))
        source = self.source.sources[index]
        is_known = isinstance(source, EpochSource) and record_id < source.layout.record_count
        return (index, record_id) if is_known else None

    def locate_record(self, index: int, record_id: int) -> tuple[str, int]:
        return self._create_table(index).locate_record(record_id)

    def _get_dataset(self, index: int) -> EpochSource:
        source = self.source.sources[index]
        assert isinstance(source, EpochSource)
        return source

    def _create_uncached_lookup(self, index: int, epoch: int) -> EpochLookup:
        sizes = self._count_epoch_starts(index, epoch + 1) - self._count_epoch_starts(index, epoch)
        restart_count, epoch = self._start.restart_count, self._start.epoch + epoch
        return create_lookup(self._get_dataset(index), restart_count, epoch, sizes)


def list_step_records(period: ReplayedPeriod, step: int, rank: int | None) -> list[RecordUse]:
    """Return the batches of all ranks, or of one. The last ones of packed input may be shorter."""
    source, position = period.source, period.compute_position(step)
    offsets = range(position.offset, position.offset + period.settings.batch_size)
    count = period.settings.stream_count
    streams = [stream for stream in range(count) if rank in (None, period.get_rank(stream))]
    if isinstance(source, EpochSource):
        list_stream = _prepare_dataset_step(period, source, step, position)
    elif isinstance(source, MixedSource):
        list_stream = _prepare_mix_step(period, source, step, position)
    else:
        return [
            RecordUse(step, period.get_rank(s), p * count + s) for s in streams for p in offsets
        ]
    # Each rank of a loader with batch_size sorts a whole window, during which NumPy frees the GIL.
    thread_count = 1 if period.settings.fixed_stream_count else _MAX_THREAD_COUNT
    with ThreadPoolExecutor(min(thread_count, os.cpu_count() or 1)) as executor:
        return list(chain.from_iterable(executor.map(list_stream, streams)))


def _prepare_dataset_step(
    period: ReplayedPeriod, source: EpochSource, step: int, position: Position
) -> Callable[[int], list[RecordUse]]:
    sizes, table = compute_stream_sizes(source), _ShardTable(source.layout)
    lookup = create_lookup(source, position.restart_count, position.epoch, sizes)

    def list_stream(stream: int) -> list[RecordUse]:
        offsets = range(sizes[stream])[position.offset :][: period.settings.batch_size]
        return [
            RecordUse(step, period.get_rank(stream), i, position.epoch, *table.locate_record(i))
            for i in (lookup.list_ids(stream, offsets).tolist() if offsets else [])
        ]

    return list_stream


def _prepare_mix_step(
    period: ReplayedPeriod, source: MixedSource, step: int, position: Position
) -> Callable[[int], list[RecordUse]]:
    size, stream_count = period.settings.batch_size, period.settings.stream_count
    counts = source.schedule.count_all_records(position.offset * stream_count)
    source.prepare_epochs(epochs := source.count_epochs(position.offset * stream_count))
    streams, offsets = np.divmod(np.arange(stream_count * size), size)
    all_datasets: IntArray = source.schedule.get_datasets_at(streams, position.offset + offsets)
    lookup, dataset_count = MixLookup(source, position), len(source.sources)

    def generate_uses(stream: int, index: int, count: int) -> Iterator[RecordUse]:
        rank, first = period.get_rank(stream), int(counts[index, stream])
        offsets = range(first, first + count)
        if index not in epochs:  # A PackedDataset
            for offset in offsets:
                yield RecordUse(
                    step, rank, (offset * stream_count + stream) * dataset_count + index
                )
            return
        for record_id, epoch in lookup.list_records(stream, index, offsets, epochs[index]):
            location = lookup.locate_record(index, record_id)
            yield RecordUse(step, rank, record_id * dataset_count + index, epoch, *location)

    def list_stream(stream: int) -> list[RecordUse]:
        datasets = all_datasets[stream * size : (stream + 1) * size].tolist()
        uses = {i: generate_uses(stream, i, count) for i, count in Counter(datasets).items()}
        return [next(uses[index]) for index in datasets]

    return list_stream


def generate_record_uses(period: ReplayedPeriod, record_id: int) -> Iterator[RecordUse]:
    """Yield the committed steps of `period` whose Batch.ids have an unpacked `record_id`."""
    if not period.steps:
        return
    if isinstance(source := period.source, EpochSource):
        uses = _generate_dataset_uses(period, source, record_id)
    elif isinstance(source, MixedSource):
        uses = _generate_mix_uses(period, source, record_id)
    else:
        return
    yield from (use for use in uses if use.step in period.steps)


def _generate_dataset_uses(
    period: ReplayedPeriod, source: EpochSource, record_id: int
) -> Iterator[RecordUse]:
    if record_id >= source.layout.record_count:
        return
    sizes, start = compute_stream_sizes(source), period.period.position
    location = _ShardTable(source.layout).locate_record(record_id)
    batch_size, longest = period.settings.batch_size, int(sizes.max())
    first_step, first_offset = period.steps.start, start.offset
    for epoch in range(start.epoch, period.compute_position(period.steps[-1]).epoch + 1):
        lookup = create_lookup(source, start.restart_count, epoch, sizes)
        stream, offset = lookup.locate_record(record_id)
        step = first_step + (offset - first_offset) // batch_size
        yield RecordUse(step, period.get_rank(stream), record_id, epoch, *location)
        first_step, first_offset = first_step + divide_up(longest - first_offset, batch_size), 0


def _generate_mix_uses(
    period: ReplayedPeriod, source: MixedSource, mix_id: int
) -> Iterator[RecordUse]:
    start, end = period.period.position, period.compute_position(period.steps.stop)
    lookup = MixLookup(source, start)
    if (record := lookup.split_id(mix_id)) is None:
        return
    first, last = (
        source.count_epochs(position.offset * period.settings.stream_count)[record[0]]
        for position in (start, end)
    )
    for epoch, stream, position in lookup.generate_positions(*record, range(first, last + 1)):
        step = period.steps.start + (position - start.offset) // period.settings.batch_size
        yield RecordUse(
            step, period.get_rank(stream), mix_id, epoch, *lookup.locate_record(*record)
        )
