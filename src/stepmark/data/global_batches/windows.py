"""The record order of a global batch: a pure function of (layout, seed, epoch, stream, position).

An epoch's blocks are permuted, and cut into one share for each lane. A share is cut into windows,
and a window into one consecutive piece for each of the lane's streams. So consecutive streams need
consecutive blocks, whichever rank has them. Records are permuted within each block, and then
within each piece.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import islice, pairwise

import numpy as np

from stepmark.data.layout import IntArray, compute_starts
from stepmark.data.order.lanes import UNIFORM_LANE_COUNT
from stepmark.data.order.permutation import derive_key, hash_counters
from stepmark.data.order.record_order import (
    compute_window_bounds,
    locate_blocks,
    order_blocks,
    permute_range,
)
from stepmark.data.order.streams import EpochSource
from stepmark.data.order.window import Window


def divide_epoch(record_count: int, stream_count: int) -> IntArray:
    """Return each stream's record count. Those of equally many streams differ by at most 1."""
    quotient, remainder = divmod(record_count, stream_count)
    return quotient + np.diff(np.arange(stream_count + 1) * remainder // stream_count)


def deal_records(sizes: IntArray, record_count: int) -> IntArray:
    """Give one record to each stream in turn, unless it has `sizes`. Return what each has got."""
    level = record_count // len(sizes)
    if level >= sizes.min():
        levels = range(level + 1, int(sizes.max()) + 1)
        level += bisect_left(levels, True, key=lambda n: np.minimum(sizes, n).sum() > record_count)
    counts = np.minimum(sizes, level)
    counts[np.flatnonzero(sizes > level)[: record_count - counts.sum()]] += 1
    return counts


class EpochWindows:
    """One epoch of a dataset. `before` and `after` count each stream's records at its two ends."""

    def __init__(
        self, source: EpochSource, restart_count: int, epoch: int, before: IntArray, after: IntArray
    ) -> None:
        self.layout = source.layout
        self.seed = source.derive_seed(restart_count)
        self.epoch = epoch
        lane_count = source.lane_count
        self.is_uniform = lane_count == UNIFORM_LANE_COUNT
        self._window_blocks = min(source.window_blocks, self.layout.block_count) // (
            lane_count or 1
        )
        self.blocks, self.block_positions = order_blocks(
            self.layout, self.seed, epoch, self._window_blocks
        )
        self._before = before
        self._sizes = after - before
        self._stream_starts = compute_starts(self._sizes)
        self._window_ends: dict[range, list[int]] = {}
        """By lane, counted from the start of its share. The first is 0."""

    def generate_windows(
        self, lane: range, streams: range, counts: IntArray
    ) -> Iterator["LaneWindow"]:
        """Yield the windows of `lane` in which `streams` have records beyond their `counts`."""
        share = range(*self._stream_starts[[lane.start, lane.stop]].tolist())
        if not share:
            return
        if (ends := self._window_ends.get(lane)) is None:
            bounds = compute_window_bounds(self.block_positions, share, self._window_blocks)
            ends = (
                self.block_positions[bounds].clip(share.start, share.stop) - share.start
            ).tolist()
            self._window_ends[lane] = ends
        sizes = self._sizes[lane.start : lane.stop]
        own = slice(streams.start - lane.start, streams.stop - lane.start)
        before = self._before[streams.start : streams.stop]

        def has_unread(end: int) -> bool:
            return bool((before + deal_records(sizes, end)[own] > counts).any())

        first = max(1, bisect_left(ends, True, key=has_unread))
        dealt = deal_records(sizes, ends[first - 1])
        for start, end in pairwise(islice(ends, first - 1, None)):
            previous, dealt = dealt, deal_records(sizes, end)
            piece_sizes = dealt - previous
            if piece_sizes[own].any():
                position = share.start + start + int(piece_sizes[: own.start].sum())
                first_counts = before + previous[own]
                yield LaneWindow(
                    self, position, first_counts, piece_sizes[own], counts, end - start
                )


class LaneWindow(Window):
    """The pieces that a rank's streams have in one window of a lane.

    Attributes:
        before, after: Each stream's count of the dataset's records, at the two ends of its piece.
    """

    def __init__(
        self,
        order: EpochWindows,
        position: int,
        before: IntArray,
        sizes: IntArray,
        read_counts: IntArray,
        lane_record_count: int,
    ) -> None:
        self.before, self.after = before, before + sizes
        self._order = order
        self._positions = range(position, position + int(sizes.sum()))
        self._index_bits = lane_record_count.bit_length()
        all_positions = range(order.layout.record_count)
        indexes = locate_blocks(
            order.block_positions, all_positions if order.is_uniform else self._positions
        )
        self._first_position = int(order.block_positions[indexes.start])
        super().__init__(
            order.layout, order.epoch, order.blocks[indexes.start : indexes.stop], sizes
        )
        self.first_unread = self.starts[:-1] + (read_counts - before).clip(0, sizes)

    def _compute_offsets(self) -> IntArray:
        order, positions = self._order, self._positions
        if order.is_uniform:
            offsets = permute_range(order.layout.record_count, "records", order.seed, order.epoch)
            return offsets[positions.start : positions.stop]
        if order.seed is None:
            return np.arange(positions.start, positions.stop) - self._first_position
        return self._permute_blocks(order.seed)[self._permute_pieces(order.seed)]

    def _permute_blocks(self, seed: int) -> IntArray:
        """Return the offset for each position. Record i of n in a block is (a * i + b) mod n."""
        sizes, starts = np.diff(self.block_offsets), self.block_offsets[:-1]
        key = derive_key("block records", seed, self.epoch)
        hashes = hash_counters(self.blocks.astype(np.uint64), key)
        factors = (hashes >> np.uint64(33)).astype(np.int64) % sizes
        while (has_divisor := np.gcd(factors, sizes) > 1).any():
            factors += has_divisor
        terms = (hashes & np.uint64(2**31 - 1)).astype(np.int64)
        first = self._positions.start - self._first_position
        counts = np.diff(self.block_offsets.clip(first, first + len(self._positions)))
        offsets = np.arange(first, first + len(self._positions))
        offsets *= factors.repeat(counts)
        offsets += (terms - starts * factors).repeat(counts)
        offsets %= sizes.repeat(counts)
        offsets += starts.repeat(counts)
        return offsets

    def _permute_pieces(self, seed: int) -> IntArray:
        """Sort each piece by a hash of its positions. Equal hashes keep their order."""
        positions, sizes = self._positions, np.diff(self.starts)
        keys = np.arange(positions.start, positions.stop, dtype=np.uint64)
        keys = hash_counters(keys, derive_key("pieces", seed, self.epoch))
        keys &= np.uint64(2**64 - 2**self._index_bits)
        keys |= np.arange(len(keys), dtype=np.uint64)
        for start, size in zip(self.starts.tolist(), sizes.tolist(), strict=False):
            keys[start : start + size].sort()
        keys &= np.uint64(2**self._index_bits - 1)
        return keys.view(np.int64)
