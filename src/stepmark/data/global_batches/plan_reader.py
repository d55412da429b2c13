"""Reads the records of a plan, and puts them in its order."""

import threading
from collections.abc import Callable, Mapping
from itertools import chain

import numpy as np

from stepmark.data.global_batches.plans import Plan, sort_small_integers
from stepmark.data.layout import IntArray
from stepmark.data.order.mixing import MixedSource, interleave_chunks
from stepmark.data.order.streams import NO_IDS, Chunk, EpochSource
from stepmark.data.order.window_readers import (
    FileReader,
    UserReader,
    select_records,
)

ReadPacked = Callable[[IntArray], Chunk]
"""Takes ascending indexes of the rank's streams, and returns the next sequence for each item."""


class PlanReader:
    """`packed` reads the PackedDatasets of a mix, by their index in it."""

    def __init__(
        self,
        source: EpochSource | MixedSource,
        cancelled: threading.Event,
        packed: Mapping[int, ReadPacked] | None = None,
    ) -> None:
        sources = source.sources if isinstance(source, MixedSource) else [source]
        self._dataset_count = len(sources)
        self._packed = packed or {}
        self._files: dict[int, FileReader] = {}
        self._users: dict[int, UserReader] = {}
        for index, inner in enumerate(sources):
            if isinstance(inner, EpochSource) and inner.layout.create_loader:
                self._files[index] = FileReader(inner, cancelled)
            elif isinstance(inner, EpochSource):
                self._users[index] = UserReader(inner, cancelled)
        self.has_only_files = len(self._files) == len(sources)
        self.set_plan(Plan.allocate(0))

    def set_plan(self, plan: Plan) -> None:
        """The previous plan must have been read to its end."""
        self._plan = plan
        self._datasets = np.array([part.dataset for part in plan.parts], np.int64)
        self._ends: dict[int, int] = {}
        """For each part with the last records of its window, the entry after those."""
        if any(part.is_last for part in plan.parts):
            ends = np.zeros(len(plan.parts), np.int64)
            np.maximum.at(ends, plan.part_indexes, np.arange(1, len(plan.indexes) + 1))
            self._ends = {i: int(ends[i]) for i, part in enumerate(plan.parts) if part.is_last}
        if self._users:
            self._convert_user_parts(plan)
        self._run_ends = np.append(
            np.flatnonzero(np.diff(plan.part_indexes)) + 1, len(plan.indexes)
        )
        """The end of each run of entries that have the same part."""

    def read_entries(self, start: int, stop: int) -> Chunk:
        plan, indexes = self._plan, self._plan.indexes[start:stop]
        if self._dataset_count == 1 and start < stop:
            run = self._run_ends.searchsorted(start, "right")
            if stop <= self._run_ends[run]:
                return self._read_part(int(plan.part_indexes[start]), indexes, stop)
        part_indexes = plan.part_indexes[start:stop]
        order = sort_small_integers(part_indexes)
        indexes, counts = indexes[order], np.bincount(part_indexes)
        present = np.flatnonzero(counts)
        chunks: list[list[Chunk]] = [[] for _ in range(self._dataset_count)]
        first = 0
        for part, count in zip(present.tolist(), counts[present].tolist(), strict=True):
            chunk = self._read_part(part, indexes[first : first + count], stop)
            chunks[plan.parts[part].dataset].append(chunk)
            first += count
        # A count of 0 is read too, so that the form of the records is the same in all batches.
        all_chunks = [
            chunk for i, own in enumerate(chunks) for chunk in own or [self._read_empty(i)]
        ]
        if len(all_chunks) == 1:
            return all_chunks[0]
        inverse = np.empty_like(order)
        inverse[order] = np.arange(len(order))
        if self._dataset_count == 1 and self._files:
            return self._join_windows(all_chunks, inverse)
        ids, epochs, records = interleave_chunks(all_chunks, inverse)
        return ids * self._dataset_count + self._datasets[part_indexes], epochs, records

    def _convert_user_parts(self, plan: Plan) -> None:
        """Replace indexes by ids, and give the windows of one epoch the same part."""
        order = sort_small_integers(plan.part_indexes)
        groups = np.split(order, np.bincount(plan.part_indexes).cumsum())
        first_parts: dict[tuple[int, int], int] = {}
        for index, (part, entries) in enumerate(zip(plan.parts, groups, strict=False)):
            if (window := part.window) and part.dataset in self._users:
                plan.indexes[entries] = window.compute_ids(window.offsets[plan.indexes[entries]])
                first = first_parts.setdefault((part.dataset, window.epoch), index)
                plan.part_indexes[entries] = first

    def _read_part(self, index: int, indexes: IntArray, stop: int) -> Chunk:
        part = self._plan.parts[index]
        if part.window is None:
            return self._packed[part.dataset](indexes)
        if (reader := self._files.get(part.dataset)) is None:
            return self._users[part.dataset].read_chunk(part.window, indexes)
        chunk = reader.read_chunk(part.lane, part.window, indexes)
        if part.is_last and self._ends[index] <= stop:
            reader.release_window(part.window)
        return chunk

    def _read_empty(self, dataset: int) -> Chunk:
        if dataset in self._packed:
            return self._packed[dataset](NO_IDS)
        if dataset in self._users:
            return self._users[dataset].read_chunk(None, NO_IDS)
        return NO_IDS, [], self._files[dataset].empty_records[:]

    def _join_windows(self, chunks: list[Chunk], order: IntArray) -> Chunk:
        """Unlike a mix, it keeps the exact type of an array, such as its byte order."""
        id_parts, epoch_parts, parts = zip(*chunks, strict=True)
        records = self._files[0].join_records(list(parts))
        ids, records = select_records(np.concatenate(id_parts), records, order)
        epochs = list(chain.from_iterable(epoch_parts))
        if len({part[0] for part in epoch_parts}) > 1:
            epochs = list(map(epochs.__getitem__, order.tolist()))
        return ids, epochs, records
