"""What the loader needs from an opened dataset: its blocks and a way to read them.

A block is a run of consecutive records in one shard, and the unit of reading. A window is a group
of blocks that are in memory together, and the unit of record shuffling.
"""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from stepmark.data.rules import get_rules_version

IntArray = NDArray[np.int64]

# These limits determine the record order. Changing one requires a new sampler version.
MAX_BLOCK_COUNT = 2**19  # Rounding at shard ends adds up to one block per shard.
MIN_WINDOW_BLOCKS = 4
MAX_WINDOW_BLOCKS = 64
MAX_WINDOW_BYTES = 32 * 2**20
MAX_WINDOW_RECORDS = 2**20


class Segment(Struct, frozen=True):
    """The records that one batch takes from one window.

    `blocks` is the same object for consecutive segments of a window. `offsets` index the
    concatenated records of those blocks, and `ids` are the same records' dataset positions.
    """

    blocks: IntArray
    offsets: IntArray
    ids: IntArray


# Takes a batch's ids and segments, and returns its records.
RecordReader = Callable[[IntArray, list[Segment]], Any]


class WindowLoader(Protocol):
    """Reads a file dataset for a caller that holds the windows itself. It serves one thread."""

    def load_window(self, blocks: IntArray) -> Any: ...

    def take_records(self, window: Any, offsets: IntArray, ids: IntArray) -> Any:
        """Return a list or an array."""

    def join_records(self, parts: list[Any]) -> Any: ...


@dataclass(frozen=True)
class DatasetLayout:
    """An opened dataset.

    Attributes:
        block_starts: The first record id of each block, followed by the record count.
        block_bytes: The approximate size of a full block in memory.
        create_reader: Takes an event that cancels pending reads. A reader serves one thread.
        shard_starts: The first record id of each shard, followed by the record count.
        list_paths: Returns the path of each shard. None for a user's dataset.
        create_loader: Like create_reader. None for a user's dataset.
        read_ahead_records: Smaller batches are read together, to share the cost of a call.
            It is 0 unless the records are lists.
        sequential_runs: The first block of each run that is read from its start, followed
            by the block count. Whole runs are shuffled, instead of blocks.
        interleaves_runs: A window has one block from each of several runs.
        has_rank_windows: Each rank forms windows from its own blocks. Otherwise the ranks that
            share a window all decode it.
        min_sampler_version: Earlier versions give the dataset another layout.
        rules_version: The input rules by which the dataset was opened.
    """

    fingerprint: str
    block_starts: IntArray
    block_bytes: int
    create_reader: Callable[[threading.Event], RecordReader]
    shard_starts: IntArray
    list_paths: Callable[[], list[str]] | None = None
    create_loader: Callable[[threading.Event], WindowLoader] | None = None
    read_ahead_records: int = 0
    sequential_runs: IntArray | None = None
    interleaves_runs: bool = False
    has_rank_windows: bool = False
    min_sampler_version: int = 1
    min_window_blocks: int = MIN_WINDOW_BLOCKS
    rules_version: int = field(default_factory=get_rules_version)

    @property
    def block_count(self) -> int:
        return len(self.block_starts) - 1

    @property
    def record_count(self) -> int:
        return int(self.block_starts[-1])

    @property
    def record_bytes(self) -> int:
        """The approximate mean size of a record in memory."""
        return max(1, self.block_bytes * self.block_count // self.record_count)

    def choose_window_blocks(self) -> int:
        """Return the number of blocks per window that fits the memory limits."""
        block_records = int(np.diff(self.block_starts).max(initial=1))
        limit = min(
            MAX_WINDOW_BLOCKS,
            MAX_WINDOW_BYTES // max(self.block_bytes, 1),
            MAX_WINDOW_RECORDS // block_records,
        )
        return max(self.min_window_blocks, limit)


def compute_starts(sizes: NDArray[Any] | list[int]) -> IntArray:
    """Return the exclusive prefix sums of `sizes`, followed by the total."""
    starts = np.zeros(len(sizes) + 1, np.int64)
    starts[1:] = sizes
    return np.cumsum(starts, out=starts)


def concatenate_ranges(starts: IntArray, sizes: IntArray) -> IntArray:
    values = np.repeat(starts + sizes - sizes.cumsum(), sizes)
    values += np.arange(len(values))
    return values


def group_offsets(
    starts: IntArray, offsets: IntArray
) -> tuple[list[tuple[int, IntArray]], IntArray]:
    """Return (index in `starts`, relative offsets) pairs, and the permutation that undoes that."""
    order = offsets.argsort()
    offsets = offsets[order]
    indexes = starts.searchsorted(offsets, side="right") - 1
    distinct, firsts = np.unique(indexes, return_index=True)
    groups = np.split(offsets - starts[indexes], firsts)[1:]
    return list(zip(distinct.tolist(), groups, strict=True)), order.argsort()


def divide_up(dividend: int, divisor: int) -> int:
    """Return ceil(dividend / divisor) in exact integer arithmetic."""
    return -(-dividend // divisor)
