"""The records that a rank reads from one group of blocks."""

from abc import ABC, abstractmethod
from functools import cached_property

import numpy as np

from stepmark.data.layout import DatasetLayout, IntArray, Segment, compute_starts


class Window(ABC):
    """It has one *piece* for each of some consecutive streams.

    An *index* numbers the records, piece by piece, in the order of reading. An *offset* is into
    the concatenated records of `blocks`.

    Attributes:
        starts: The index of each piece, followed by the end.
        first_unread: The index at which the reading of each piece starts or resumes.
        block_offsets: The offset of each block, followed by the end.
    """

    def __init__(
        self, layout: DatasetLayout, epoch: int, blocks: IntArray, sizes: IntArray
    ) -> None:
        self.epoch = epoch
        self.blocks = blocks
        self.starts = compute_starts(sizes)
        self.first_unread = self.starts[:-1]
        first_ids = layout.block_starts[blocks]
        self.block_offsets = compute_starts(layout.block_starts[blocks + 1] - first_ids)
        self._id_differences = first_ids - self.block_offsets[:-1]

    @cached_property
    def offsets(self) -> IntArray:
        """The offset for each index."""
        return self._compute_offsets()

    def compute_ids(self, offsets: IntArray) -> IntArray:
        return offsets + self._id_differences[self.block_offsets[1:].searchsorted(offsets, "right")]

    @abstractmethod
    def _compute_offsets(self) -> IntArray: ...


class RankWindow(Window):
    """That of a loader with batch_size. `segment` has its unread records."""

    def __init__(self, layout: DatasetLayout, epoch: int, segment: Segment) -> None:
        super().__init__(layout, epoch, segment.blocks, np.array([len(segment.ids)]))
        self._offsets = segment.offsets

    def _compute_offsets(self) -> IntArray:
        return self._offsets
