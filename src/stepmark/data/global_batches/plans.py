"""Finds the windows and indexes of the next records of a rank's streams, without reading them."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import count
from typing import Protocol

import numpy as np

from stepmark.data.global_batches.windows import EpochWindows, LaneWindow, divide_epoch
from stepmark.data.layout import IntArray, compute_starts, concatenate_ranges
from stepmark.data.order.mixing import MixedSource
from stepmark.data.order.streams import EpochSource, Position

_CACHED_EPOCH_COUNT = 2


@dataclass
class Part:
    """Where some records of a plan are.

    Attributes:
        dataset: The index in the mix, or 0.
        lane: The index among the rank's lanes of that dataset.
        window: None for a PackedDataset, whose `indexes` are the rank's streams.
        is_last: No later plan has this window.
    """

    dataset: int
    lane: int = 0
    window: LaneWindow | None = None
    is_last: bool = False


@dataclass
class Plan:
    """For each record, its item of `parts` and its index in that part."""

    parts: list[Part]
    part_indexes: IntArray
    indexes: IntArray

    @classmethod
    def allocate(cls, record_count: int) -> "Plan":
        return cls([], np.empty(record_count, np.int64), np.empty(record_count, np.int64))

    def add_part(self, part: Part, destinations: IntArray, indexes: IntArray) -> None:
        self.part_indexes[destinations] = len(self.parts)
        self.indexes[destinations] = indexes
        self.parts.append(part)


class Planner(Protocol):
    def plan_records(self, counts: IntArray) -> Plan:
        """Advance each of the rank's streams by `counts`. The plan lists them stream by stream."""


class DatasetPlanner:
    """A dataset whose epochs follow each other in each stream.

    Args:
        count_epoch_starts: Gives all streams' record counts before an epoch, counted from `start`.
        counts: The records that the rank's streams have had since that epoch began.
        first_epoch: No earlier epoch, counted from `start`, has a record beyond `counts`.
    """

    def __init__(
        self,
        source: EpochSource,
        start: Position,
        count_epoch_starts: Callable[[int], IntArray],
        counts: IntArray,
        first_epoch: int = 0,
        dataset: int = 0,
    ) -> None:
        @lru_cache(_CACHED_EPOCH_COUNT)
        def create_epoch(index: int) -> EpochWindows:
            before, after = count_epoch_starts(index), count_epoch_starts(index + 1)
            return EpochWindows(source, start.restart_count, start.epoch + index, before, after)

        def generate_windows(lane: range, streams: range, counts: IntArray) -> Iterator[LaneWindow]:
            for index in count(first_epoch):
                yield from create_epoch(index).generate_windows(lane, streams, counts)

        self._dataset = dataset
        self._counts = counts
        self._lanes: list[tuple[slice, Iterator[LaneWindow], list[LaneWindow]]] = []
        own, size = (
            source.settings.streams,
            source.settings.stream_count // (source.lane_count or 1),
        )
        for first in range(own.start - own.start % size, own.stop, size):
            streams = range(max(first, own.start), min(first + size, own.stop))
            rows = slice(streams.start - own.start, streams.stop - own.start)
            windows = generate_windows(range(first, first + size), streams, counts[rows])
            self._lanes.append((rows, windows, []))

    @classmethod
    def create_single(cls, source: EpochSource, start: Position) -> "DatasetPlanner":
        """Return the planner of a dataset that is in no mix."""
        settings = source.settings
        sizes = divide_epoch(source.layout.record_count, settings.stream_count)
        counts = np.minimum(sizes[settings.streams], start.offset)
        return cls(source, start, sizes.__mul__, counts)

    def plan_records(self, counts: IntArray) -> Plan:
        plan = Plan.allocate(int(counts.sum()))
        self.fill_plan(plan, counts, None)
        return plan

    def fill_plan(self, plan: Plan, counts: IntArray, destinations: IntArray | None) -> None:
        """`destinations` are the entries of `plan` that belong to this dataset, if not all do."""
        before, after = self._counts, self._counts + counts
        self._counts = after
        differences = compute_starts(counts)[:-1] - before
        for lane, (rows, next_windows, windows) in enumerate(self._lanes):
            starts, ends = before[rows], after[rows]
            missing_count, open_windows = int(counts[rows].sum()), iter(windows.copy())
            while missing_count:
                if (window := next(open_windows, None)) is None:
                    windows.append(window := next(next_windows))
                firsts = np.maximum(starts, window.before)
                sizes = np.maximum(np.minimum(ends, window.after) - firsts, 0)
                is_last = bool(((ends >= window.after) | (window.before == window.after)).all())
                if is_last:
                    windows.remove(window)
                if size := int(sizes.sum()):
                    missing_count -= size
                    entries = concatenate_ranges(firsts + differences[rows], sizes)
                    plan.add_part(
                        Part(self._dataset, lane, window, is_last),
                        entries if destinations is None else destinations[entries],
                        concatenate_ranges(firsts - window.before + window.starts[:-1], sizes),
                    )


class MixPlanner:
    """`positions` has the position of each of the rank's streams.

    Attributes:
        first_counts: For each dataset, the records that these streams have had at `positions`.
    """

    def __init__(self, source: MixedSource, start: Position, positions: IntArray) -> None:
        self._schedule = source.schedule
        self._streams = np.array(source.settings.streams)
        self._positions = positions
        self.first_counts = self._schedule.count_records_at(self._streams, positions)
        global_positions = positions * source.settings.stream_count + self._streams
        epochs = source.count_epochs(int(global_positions.min()))
        source.prepare_epochs(epochs)
        self._planners = [
            DatasetPlanner(
                inner,
                start,
                partial(source.count_epoch_starts, index),
                self.first_counts[index],
                epochs[index],
                index,
            )
            if isinstance(inner, EpochSource)
            else None
            for index, inner in enumerate(source.sources)
        ]

    def plan_records(self, counts: IntArray) -> Plan:
        rows = np.arange(len(counts)).repeat(counts)
        positions = concatenate_ranges(self._positions, counts)
        self._positions = self._positions + counts
        datasets = self._schedule.get_datasets_at(self._streams[rows], positions)
        order = sort_small_integers(datasets)
        starts = compute_starts(np.bincount(datasets, minlength=len(self._planners))).tolist()
        plan = Plan.allocate(len(rows))
        for index, planner in enumerate(self._planners):
            if len(entries := order[starts[index] : starts[index + 1]]) == 0:
                continue
            if planner:
                planner.fill_plan(plan, np.bincount(rows[entries], minlength=len(counts)), entries)
            else:
                plan.add_part(Part(index), entries, rows[entries])
        return plan


def sort_small_integers(values: IntArray) -> IntArray:
    """Return the stable argsort of non-negative `values`. NumPy has a radix sort for 16 bits."""
    return (values.astype(np.uint16) if values.max(initial=0) < 2**16 else values).argsort(
        kind="stable"
    )
