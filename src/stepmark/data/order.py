"""The record order: a pure function of (dataset layout, seed, epoch, position)."""

import numpy as np

from stepmark.data.layout import IntArray, Layout, Segment, compute_starts, divide_up
from stepmark.data.permutation import compute_permutation, derive_key

# Increment for any change that gives some dataset another order, block boundaries included.
SAMPLER_VERSION = 1


def compute_rank_range(record_count: int, rank: int, world_size: int) -> range:
    """Return the positions that `rank` reads in each epoch. Lengths differ by at most 1."""
    quotient, remainder = divmod(record_count, world_size)
    start = rank * quotient + min(rank, remainder)
    return range(start, start + quotient + (rank < remainder))


class EpochOrder:
    """One epoch's permutation of all record ids, computed one window at a time.

    Blocks are permuted across the whole dataset and grouped into windows, and records are permuted
    within each window. A `seed` of None gives the dataset's own order.
    """

    def __init__(self, layout: Layout, seed: int | None, epoch: int, window_blocks: int) -> None:
        self.epoch = epoch
        self._seed = seed
        self._block_starts = layout.block_starts
        block_count = len(layout.block_starts) - 1
        self._blocks = self._permute(block_count, "blocks")
        # Windows have near-equal block counts, so that the last one mixes as well as the others.
        window_count = divide_up(block_count, window_blocks)
        self._window_bounds = np.arange(window_count + 1) * block_count // window_count
        block_positions = compute_starts(np.diff(layout.block_starts)[self._blocks])
        self._window_starts = block_positions[self._window_bounds]
        self._window_positions = range(0)
        self._window: Segment | None = None

    def compute_segments(self, positions: range) -> list[Segment]:
        """Return the records at `positions`, split at window boundaries."""
        segments = []
        while positions:
            if self._window is None or positions.start not in self._window_positions:
                self._window = None  # Free the old tables before computing the new ones.
                self._window = self._compute_window(positions.start)
            window = self._window
            start = positions.start - self._window_positions.start
            part = slice(start, start + len(positions))
            segments.append(Segment(window.blocks, window.offsets[part], window.ids[part]))
            positions = positions[len(segments[-1].ids) :]
        return segments

    def _compute_window(self, position: int) -> Segment:
        index = int(np.searchsorted(self._window_starts, position, side="right")) - 1
        self._window_positions = range(*self._window_starts[index : index + 2])
        blocks = self._blocks[self._window_bounds[index] : self._window_bounds[index + 1]]
        first_ids = self._block_starts[blocks]
        sizes = self._block_starts[blocks + 1] - first_ids
        offsets = self._permute(len(self._window_positions), f"window {index}")
        ids = np.repeat(first_ids - compute_starts(sizes)[:-1], sizes)[offsets]
        ids += offsets
        return Segment(blocks, offsets, ids)

    def _permute(self, size: int, label: str) -> IntArray:
        if self._seed is None:
            return np.arange(size, dtype=np.int64)
        return compute_permutation(size, derive_key(label, self._seed, self.epoch))
