"""Maps between record ids and the streams' offsets in one epoch of one dataset."""

from collections.abc import Iterator
from typing import Protocol

import numpy as np

from stepmark.data.global_batches.windows import EpochWindows, LaneWindow, deal_records
from stepmark.data.layout import DatasetLayout, IntArray, compute_starts
from stepmark.data.order.record_order import EpochOrder, locate_blocks
from stepmark.data.order.streams import NO_IDS, EpochSource


class EpochLookup(Protocol):
    def list_ids(self, stream: int, offsets: range) -> IntArray: ...

    def locate_record(self, record_id: int) -> tuple[int, int]:
        """Return its stream and offset."""


def create_lookup(
    source: EpochSource, restart_count: int, epoch: int, sizes: IntArray
) -> EpochLookup:
    """`sizes` has each stream's record count in this epoch."""
    lookup_class = _GlobalLookup if source.settings.fixed_stream_count else _RankLookup
    return lookup_class(source, restart_count, epoch, sizes)


def _generate_overlaps(
    layout: DatasetLayout, order: EpochOrder | EpochWindows, record_id: int, starts: IntArray
) -> Iterator[tuple[int, int]]:
    """Yield (index, position) for each of the shares at `starts` that has the record's block."""
    block = layout.block_starts.searchsorted(record_id, side="right") - 1
    [index] = np.flatnonzero(order.blocks == block)
    positions = range(*order.block_positions[index : index + 2].tolist())
    for share in locate_blocks(starts, positions):
        if starts[share] < starts[share + 1]:
            yield share, max(positions.start, int(starts[share]))


class _RankLookup:
    def __init__(
        self, source: EpochSource, restart_count: int, epoch: int, sizes: IntArray
    ) -> None:
        self._layout = source.layout
        seed = source.derive_seed(restart_count)
        self._order = EpochOrder(source.layout, seed, epoch, source.window_blocks)
        self._starts = compute_starts(sizes)

    def list_ids(self, stream: int, offsets: range) -> IntArray:
        share = self._get_share(stream)
        positions = share[offsets.start : offsets.stop]
        segments = self._order.select_share(share).compute_segments(positions)
        return np.concatenate([NO_IDS, *(segment.ids for segment in segments)])

    def locate_record(self, record_id: int) -> tuple[int, int]:
        for rank, position in _generate_overlaps(
            self._layout, self._order, record_id, self._starts
        ):
            order = self._order.select_share(self._get_share(rank))
            positions = order.locate_window(position)
            for index in np.flatnonzero(order.compute_first_segment(positions).ids == record_id):
                stream = int(self._starts.searchsorted(positions[index], side="right")) - 1
                return stream, positions[index] - int(self._starts[stream])
        raise AssertionError(f"no rank has record id {record_id} in epoch {self._order.epoch}")

    def _get_share(self, rank: int) -> range:
        return range(*self._starts[rank : rank + 2].tolist())


class _GlobalLookup:
    def __init__(
        self, source: EpochSource, restart_count: int, epoch: int, sizes: IntArray
    ) -> None:
        self._order = EpochWindows(source, restart_count, epoch, np.zeros_like(sizes), sizes)
        self._sizes = sizes
        self._lane_size = len(sizes) // (source.lane_count or 1)

    def list_ids(self, stream: int, offsets: range) -> IntArray:
        parts, lane = [NO_IDS], self._get_lane(stream // self._lane_size)
        counts = np.array([offsets.start])
        for window in self._order.generate_windows(lane, range(stream, stream + 1), counts):
            first = int(window.before[0])
            parts.append(_list_ids(window)[max(0, offsets.start - first) : offsets.stop - first])
            if window.after[0] >= offsets.stop:
                break
        return np.concatenate(parts)

    def locate_record(self, record_id: int) -> tuple[int, int]:
        order, starts = self._order, compute_starts(self._sizes)[:: self._lane_size]
        for index, position in _generate_overlaps(order.layout, order, record_id, starts):
            lane = self._get_lane(index)
            counts = deal_records(self._sizes[lane], position - int(starts[index]))
            window = next(order.generate_windows(lane, lane, counts))
            for entry in np.flatnonzero(_list_ids(window) == record_id):
                row = int(window.starts.searchsorted(entry, side="right")) - 1
                return lane[row], int(window.before[row] + entry - window.starts[row])
        raise AssertionError(f"no stream has record id {record_id} in epoch {order.epoch}")

    def _get_lane(self, index: int) -> range:
        return range(index * self._lane_size, (index + 1) * self._lane_size)


def _list_ids(window: LaneWindow) -> IntArray:
    return window.compute_ids(window.offsets)
