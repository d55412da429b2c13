"""The stream of a MixedDataset. Its batches are full, and its datasets wrap around within them."""

import threading
from itertools import chain
from typing import Any

import numpy as np
from msgspec.structs import replace

from stepmark.data.layout import IntArray, compute_starts, divide_up
from stepmark.data.order.mix_schedule import AccumulatorSchedule, TableSchedule
from stepmark.data.order.permutation import derive_key
from stepmark.data.order.records import interleave_records
from stepmark.data.order.streams import (
    Chunk,
    EpochReader,
    EpochSource,
    Position,
    ReadSettings,
    RecordSource,
    RecordStream,
)


class MixedSource(RecordSource):
    def __init__(
        self, sources: list[RecordSource], shares: list[float], settings: ReadSettings
    ) -> None:
        self.sources = sources
        self.settings = settings
        context = settings.context
        create_schedule = TableSchedule if context.sampler_version == 1 else AccumulatorSchedule
        self.schedule = create_schedule(shares, context.rank, context.world_size)
        self.has_user_code = any(source.has_user_code for source in sources)
        self.may_draw = any(source.may_draw for source in sources)
        self.is_pure = all(source.is_pure for source in sources)
        self.fingerprint = " + ".join(
            f"{weight:.12g} x ({source.fingerprint})"
            for weight, source in zip(self.schedule.weights, sources, strict=True)
        )
        self._record_counts = {
            index: source.layout.record_count
            for index, source in enumerate(sources)
            if isinstance(source, EpochSource)
        }
        self._current_epoch = 0, range(0)

    @property
    def order_digest(self) -> int:
        # A PackedDataset has its own cursor, which stays valid with other weights.
        weights = self.schedule.weights if self._record_counts else ()
        return derive_key(*(source.order_digest for source in self.sources), *map(repr, weights))

    def list_epoch_sources(self) -> list[EpochSource]:
        return [inner for source in self.sources for inner in source.list_epoch_sources()]

    def find_end(self, epochs: int) -> int:
        """Return the global position at which every dataset has been read `epochs` times."""
        counts = self._record_counts.items()
        return max(self.schedule.find_end(index, epochs * count) for index, count in counts)

    def compute_epoch(self, global_position: int) -> int:
        epoch, positions = self._current_epoch
        if global_position not in positions and self._record_counts:
            epoch = min(
                int(self.schedule.count_records(index, global_position).sum()) // count
                for index, count in self._record_counts.items()
            )
            self._current_epoch = epoch, range(global_position, self.find_end(epoch + 1))
        return epoch

    def count_steps(self, start: Position, epochs: int) -> int:
        end = divide_up(self.find_end(epochs - start.epoch), self.settings.context.world_size)
        return divide_up(end - start.offset, self.settings.batch_size)

    def create_stream(
        self, start: Position, cursor: Any, cancelled: threading.Event
    ) -> RecordStream:
        context, streams = self.settings.context, list[RecordStream]()
        for index, source in enumerate(self.sources):
            counts = self.schedule.count_records(index, start.offset * context.world_size)
            position = replace(start, offset=int(counts[context.rank]))
            if isinstance(source, EpochSource):
                streams.append(_RepeatingStream(self, index, source, position, cancelled))
            else:
                streams.append(source.create_stream(position, cursor and cursor[index], cancelled))
        return _MixedStream(self, streams, start)


class _MixedStream(RecordStream):
    def __init__(self, source: MixedSource, streams: list[RecordStream], start: Position) -> None:
        self._source = source
        self._streams = streams
        self._first_epoch = start.epoch
        self._position = start.offset

    def get_epoch(self) -> int:
        global_position = self._position * self._source.settings.context.world_size
        return self._first_epoch + self._source.compute_epoch(global_position)

    def get_cursor(self) -> object:
        cursors = [stream.get_cursor() for stream in self._streams]
        return cursors if any(cursors) else None

    def read_chunk(self, count: int) -> Chunk:
        self._position += count
        if len(self._streams) == 1:
            return self._streams[0].read_chunk(count)
        indexes = self._source.schedule.get_datasets(self._position - count, count)
        counts = np.bincount(indexes, minlength=len(self._streams)).tolist()
        # A count of 0 is read too, so that the form of the records is the same in all batches.
        chunks = [
            stream.read_chunk(size) for stream, size in zip(self._streams, counts, strict=True)
        ]
        ids, epochs, records = _interleave_chunks(chunks, indexes.argsort(kind="stable").argsort())
        return ids * len(chunks) + indexes, epochs, records


class _RepeatingStream(RecordStream):
    """One dataset of a mix. A rank's share of an epoch is as long as the schedule requires."""

    def __init__(
        self,
        mix: MixedSource,
        index: int,
        source: EpochSource,
        start: Position,
        cancelled: threading.Event,
    ) -> None:
        self._schedule = mix.schedule
        self._rank = mix.settings.context.rank
        self._index = index
        self._record_count = source.layout.record_count
        self._first_epoch = start.epoch
        self._position = start.offset
        self._reader = EpochReader(source, start.restart_count, cancelled)
        self._reader_epoch = 0

    def get_epoch(self) -> int:
        global_position = self._schedule.locate_record(self._index, self._position)
        counts = self._schedule.count_records(self._index, global_position)
        return int(counts.sum()) // self._record_count

    def read_chunk(self, count: int) -> Chunk:
        chunks: list[Chunk] = []
        end = self._position + count
        while self._position < end or not chunks:
            if count and not self._reader.remaining_count:
                self._seek_reader()
            ids, records = self._reader.read_records(end - self._position)
            chunks.append((ids, [self._reader_epoch] * len(ids), records))
            self._position += len(ids)
        return chunks[0] if len(chunks) == 1 else _interleave_chunks(chunks, np.arange(count))

    def _seek_reader(self) -> None:
        schedule, rank, epoch = self._schedule, self._rank, self.get_epoch()
        before, after = (
            schedule.count_records(self._index, schedule.find_end(self._index, count))
            for count in (epoch * self._record_count, (epoch + 1) * self._record_count)
        )
        share = range(*compute_starts(after - before)[rank : rank + 2].tolist())
        self._reader_epoch = self._first_epoch + epoch
        self._reader.seek(self._reader_epoch, share, self._position - int(before[rank]))


def _interleave_chunks(chunks: list[Chunk], order: IntArray) -> Chunk:
    ids, epoch_lists, parts = zip(*chunks, strict=True)
    epochs = list(chain.from_iterable(epoch_lists))
    all_ids, counts, record_order = np.concatenate(ids), list(map(len, ids)), order
    if not (has_record := all_ids >= 0).all():
        counts = [int((part_ids >= 0).sum()) for part_ids in ids]
        record_order = (has_record.cumsum() - 1)[order[has_record[order]]]
    return (
        all_ids[order],
        list(map(epochs.__getitem__, order.tolist())) if any(epochs) else epochs,
        interleave_records(list(parts), counts, record_order),
    )
