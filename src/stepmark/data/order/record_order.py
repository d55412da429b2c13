"""The record order: a pure function of (dataset layout, seed, epoch, position)."""

import copy

import numpy as np

from stepmark.data.layout import (
    DatasetLayout,
    IntArray,
    Segment,
    compute_starts,
    concatenate_ranges,
    divide_up,
)
from stepmark.data.order.permutation import compute_permutation, derive_key


def compute_rank_range(record_count: int, rank: int, world_size: int) -> range:
    """Return the positions that `rank` reads in each epoch. Lengths differ by at most 1."""
    quotient, remainder = divmod(record_count, world_size)
    start = rank * quotient + min(rank, remainder)
    return range(start, start + quotient + (rank < remainder))


def _expand_ranges(starts: IntArray, indexes: IntArray) -> IntArray:
    """Concatenate range(starts[index], starts[index + 1]) for each of `indexes`."""
    return concatenate_ranges(starts[indexes], starts[indexes + 1] - starts[indexes])


def _interleave_runs(blocks: IntArray, run_blocks: int, window_blocks: int) -> IntArray:
    """Cut `blocks` into pieces of about `run_blocks`, and alternate `window_blocks` of them."""
    piece_count = window_blocks * divide_up(len(blocks), window_blocks * run_blocks)
    positions = np.arange(len(blocks))
    pieces = positions * piece_count // len(blocks)
    return blocks[np.lexsort([positions - pieces.searchsorted(pieces), pieces // window_blocks])]


def permute_range(size: int, label: str, seed: int | None, epoch: int) -> IntArray:
    if seed is None:
        return np.arange(size, dtype=np.int64)
    return compute_permutation(size, derive_key(label, seed, epoch))


def order_blocks(
    layout: DatasetLayout, seed: int | None, epoch: int, window_blocks: int
) -> tuple[IntArray, IntArray]:
    """Return an epoch's blocks, and the position of each one's first record followed by the end."""
    if (runs := layout.sequential_runs) is None:
        blocks = permute_range(layout.block_count, "blocks", seed, epoch)
    else:
        blocks = _expand_ranges(runs, permute_range(len(runs) - 1, "shards", seed, epoch))
        if layout.interleaves_runs and seed is not None:
            blocks = _interleave_runs(blocks, int(np.diff(runs).max()), window_blocks)
    return blocks, compute_starts(np.diff(layout.block_starts)[blocks])


def locate_blocks(block_positions: IntArray, positions: range) -> range:
    """Return the indexes, in the epoch's order, of the blocks that have any of `positions`."""
    first = int(block_positions.searchsorted(positions.start, side="right")) - 1
    return range(first, int(block_positions.searchsorted(positions.stop)))


def compute_window_bounds(block_positions: IntArray, share: range, window_blocks: int) -> IntArray:
    """Windows have near-equal block counts, so that the last one mixes as well as the others."""
    blocks = locate_blocks(block_positions, share)
    window_count = divide_up(len(blocks), window_blocks)
    return blocks.start + np.arange(window_count + 1) * len(blocks) // window_count


class EpochOrder:
    """One epoch's permutation of all record ids, computed one window at a time.

    Blocks are permuted across the whole dataset and grouped into windows, and records are permuted
    within each window. A `seed` of None gives the dataset's own order. `share` restricts
    the positions to those of one rank.
    """

    def __init__(
        self,
        layout: DatasetLayout,
        seed: int | None,
        epoch: int,
        window_blocks: int,
        share: range | None = None,
    ) -> None:
        self.epoch = epoch
        self._seed = seed
        self._block_starts = layout.block_starts
        self._has_rank_windows = layout.has_rank_windows
        self._window_blocks = window_blocks
        self.blocks, self.block_positions = order_blocks(layout, seed, epoch, window_blocks)
        self._form_windows(share)

    def _form_windows(self, share: range | None) -> None:
        positions = self.block_positions
        self._share = share if share and self._has_rank_windows else range(positions[-1])
        self._window_bounds = compute_window_bounds(positions, self._share, self._window_blocks)
        self._window_starts = positions[self._window_bounds]
        self._window_positions = range(0)
        self._window: Segment | None = None

    def select_share(self, share: range) -> "EpochOrder":
        """Return the order for another `share`, without permuting the blocks again."""
        order = copy.copy(self)
        order._form_windows(share)
        return order

    def locate_window(self, position: int) -> range:
        """Return the positions of the window that has `position`, within the share."""
        index = int(np.searchsorted(self._window_starts, position, side="right")) - 1
        start, stop = self._window_starts[index : index + 2].tolist()
        return range(max(start, self._share.start), min(stop, self._share.stop))

    def compute_segments(self, positions: range) -> list[Segment]:
        """Return the records at `positions`, split at window boundaries."""
        segments = []
        while positions:
            segments.append(self.compute_first_segment(positions))
            positions = positions[len(segments[-1].ids) :]
        return segments

    def compute_first_segment(self, positions: range) -> Segment:
        if self._window is None or positions.start not in self._window_positions:
            self._window = None  # Free the old tables before computing the new ones.
            self._window = self._compute_window(positions.start)
        start = positions.start - self._window_positions.start
        window, part = self._window, slice(start, start + len(positions))
        return Segment(window.blocks, window.offsets[part], window.ids[part])

    def _compute_window(self, position: int) -> Segment:
        index = int(np.searchsorted(self._window_starts, position, side="right")) - 1
        start, stop = self._window_starts[index : index + 2].tolist()
        self._window_positions = self.locate_window(position)
        blocks = self.blocks[self._window_bounds[index] : self._window_bounds[index + 1]]
        offsets = self._get_permutation(stop - start, f"window {index + self._window_bounds[0]}")
        if len(self._window_positions) < len(offsets):
            # Ranks that share a block divide its records by a permutation of that block.
            starts = compute_starts(self._block_starts[blocks + 1] - self._block_starts[blocks])
            positions = np.arange(start, stop)
            for edge in {0, len(blocks) - 1}:
                part = positions[starts[edge] : starts[edge + 1]]
                part[:] = part[self._get_permutation(len(part), f"block {blocks[edge]}")]
            is_own = (self._share.start <= positions) & (positions < self._share.stop)
            offsets = offsets[is_own[offsets]]
        return Segment(blocks, offsets, _expand_ranges(self._block_starts, blocks)[offsets])

    def _get_permutation(self, size: int, label: str) -> IntArray:
        return permute_range(size, label, self._seed, self.epoch)
