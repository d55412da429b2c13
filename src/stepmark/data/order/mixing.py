"""The stream of a MixedDataset. Its batches are full, and its datasets wrap around within them."""

import math
import threading
from functools import lru_cache, partial
from itertools import chain
from typing import Any

import numpy as np
from msgspec.structs import replace

from stepmark.data.layout import IntArray, compute_starts, divide_up
from stepmark.data.order.mix_schedule import AccumulatorSchedule, MixSchedule, TableSchedule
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
from stepmark.data.order.window_readers import LimitedEpochReader


class MixedSource(RecordSource):
    def __init__(
        self, sources: list[RecordSource], shares: list[float], settings: ReadSettings
    ) -> None:
        self.sources = sources
        self.shares = shares
        self.settings = settings
        has_table = settings.context.sampler_version == 1 and not settings.fixed_stream_count
        create_schedule = TableSchedule if has_table else AccumulatorSchedule
        self.schedule = create_schedule(shares, settings.streams.start, settings.stream_count)
        self.has_user_code = any(source.has_user_code for source in sources)
        self.may_draw = any(source.may_draw for source in sources)
        self.is_pure = all(source.is_pure for source in sources)
        self.fingerprint = " + ".join(
            f"{weight:.12g} x ({source.fingerprint})"
            for weight, source in zip(self.schedule.weights, sources, strict=True)
        )
        self.record_counts = {
            index: source.layout.record_count
            for index, source in enumerate(sources)
            if isinstance(source, EpochSource)
        }
        self._epoch_starts: dict[tuple[int, int], IntArray] = {}
        self._find_end = lru_cache(partial(_find_end, self.schedule, self.record_counts))
        self._last_epoch = 0, range(0)

    @property
    def order_digest(self) -> int:
        # A PackedDataset has its own cursor, which stays valid with other weights.
        weights = self.schedule.weights if self.record_counts else ()
        return derive_key(*(source.order_digest for source in self.sources), *map(repr, weights))

    def list_epoch_sources(self) -> list[EpochSource]:
        return [inner for source in self.sources for inner in source.list_epoch_sources()]

    def find_end(self, epochs: int) -> int:
        """Return the global position at which every dataset has been read `epochs` times."""
        return self._find_end(epochs)

    def locate_epoch(self, global_position: int) -> tuple[int, float]:
        """Return the epoch of `global_position`, and the global position at which it ends."""
        if not self.record_counts:
            return 0, math.inf
        epoch, positions = self._last_epoch
        if global_position not in positions:
            epoch = min(self.count_epochs(global_position).values())
            positions = range(self.find_end(epoch), self.find_end(epoch + 1))
            self._last_epoch = epoch, positions
        return epoch, positions.stop

    def count_epochs(self, global_position: int) -> dict[int, int]:
        """Return how often each unpacked dataset has been read before `global_position`."""
        totals = self.schedule.count_all_records(global_position).sum(axis=1).tolist()
        return {index: totals[index] // count for index, count in self.record_counts.items()}

    def prepare_epochs(self, epochs: dict[int, int]) -> None:
        """Compute the bounds of one epoch of each dataset together, which is much faster."""
        keys = [(index, epoch + end) for index, epoch in epochs.items() for end in (0, 1)]
        self._epoch_starts = dict(zip(keys, self._divide_epochs(keys), strict=True))

    def count_epoch_starts(self, index: int, epoch: int) -> IntArray:
        """Return how many records of dataset `index` each stream has before its `epoch`."""
        counts = self._epoch_starts.get((index, epoch))
        return self._divide_epochs([(index, epoch)])[0] if counts is None else counts

    def count_steps(self, start: Position, epochs: int) -> int:
        end = divide_up(self.find_end(epochs - start.epoch), self.settings.stream_count)
        return divide_up(end - start.offset, self.settings.batch_size)

    def create_stream(
        self, start: Position, cursor: Any, cancelled: threading.Event
    ) -> RecordStream:
        context, streams = self.settings.context, list[RecordStream]()
        counts = self.schedule.count_all_records(start.offset * context.world_size)
        self.prepare_epochs(epochs := self.count_epochs(start.offset * context.world_size))
        for index, source in enumerate(self.sources):
            position = replace(start, offset=int(counts[index, context.rank]))
            if isinstance(source, EpochSource):
                streams.append(
                    _RepeatingStream(self, index, source, position, epochs[index], cancelled)
                )
            else:
                streams.append(source.create_stream(position, cursor and cursor[index], cancelled))
        return _MixedStream(self, streams, start)

    def _divide_epochs(self, keys: list[tuple[int, int]]) -> list[IntArray]:
        counts = [epoch * self.record_counts[index] for index, epoch in keys]
        return list(self.schedule.divide_records([index for index, _ in keys], counts))


def _find_end(schedule: MixSchedule, record_counts: dict[int, int], epochs: int) -> int:
    counts = {index: epochs * count for index, count in record_counts.items()}
    return schedule.find_end(counts) if epochs else 0


class EpochTracker:
    """The epoch of a mix at global positions that never decrease."""

    def __init__(self, source: MixedSource, first_epoch: int) -> None:
        self._source = source
        self._first_epoch = first_epoch
        self._epoch, self._end = 0, 0.0

    def get_epoch(self, global_position: int) -> int:
        if global_position >= self._end:
            self._epoch, self._end = self._source.locate_epoch(global_position)
        return self._first_epoch + self._epoch


class _MixedStream(RecordStream):
    def __init__(self, source: MixedSource, streams: list[RecordStream], start: Position) -> None:
        self._source = source
        self._streams = streams
        self._epochs = EpochTracker(source, start.epoch)
        self._position = start.offset

    def get_epoch(self) -> int:
        return self._epochs.get_epoch(self._position * self._source.settings.stream_count)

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
        ids, epochs, records = interleave_chunks(chunks, indexes.argsort(kind="stable").argsort())
        return ids * len(chunks) + indexes, epochs, records


class _RepeatingStream(RecordStream):
    """One dataset of a mix. A rank's share of an epoch is as long as the schedule requires."""

    def __init__(
        self,
        mix: MixedSource,
        index: int,
        source: EpochSource,
        start: Position,
        epoch: int,
        cancelled: threading.Event,
    ) -> None:
        self._mix = mix
        self._known_epoch = (
            epoch,
            int(mix.count_epoch_starts(index, epoch + 1)[mix.settings.context.rank]),
        )
        """The dataset's epoch at `start`, and this rank's position at its end."""
        self._schedule = mix.schedule
        self._rank = mix.settings.context.rank
        self._index = index
        self._record_count = source.layout.record_count
        self._first_epoch = start.epoch
        self._position = start.offset
        is_limited = source.settings.memory.limits_rank_windows and source.layout.create_loader
        create_reader = LimitedEpochReader if is_limited else EpochReader
        self._reader = create_reader(source, start.restart_count, cancelled)
        self._reader_epoch = 0

    def get_epoch(self) -> int:
        if self._position < self._known_epoch[1]:
            return self._known_epoch[0]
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
        return chunks[0] if len(chunks) == 1 else interleave_chunks(chunks, np.arange(count))

    def _seek_reader(self) -> None:
        rank, epoch = self._rank, self.get_epoch()
        before, after = (self._mix.count_epoch_starts(self._index, epoch + end) for end in (0, 1))
        share = range(*compute_starts(after - before)[rank : rank + 2].tolist())
        self._reader_epoch = self._first_epoch + epoch
        self._reader.seek(self._reader_epoch, share, self._position - int(before[rank]))


def interleave_chunks(chunks: list[Chunk], order: IntArray) -> Chunk:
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
