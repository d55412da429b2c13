"""How many blocks a global batch is drawn from, and how its streams are grouped to read them.

A lane is a group of consecutive streams with one consecutive share of each epoch's blocks. Its
streams divide each window of that share. The numbers never depend on the number of workers.
"""

import numpy as np

from stepmark.data.layout import MIN_WINDOW_BLOCKS, DatasetLayout

# These limits determine the record order. Changing one requires a new sampler version.
_MAX_BLOCKS = 256
_MAX_BYTES = 64 * 2**20
_MAX_RECORDS = 2**20
_FEW_BLOCKS = 16
_FEW_BLOCKS_BYTES = 512 * 2**20
_DATASET_FRACTION = 1024
"""A window has at least 1/1024 of the blocks, since a large dataset is read by many ranks."""
_MIN_BLOCKS_WITHOUT_LANES = 64
_MAX_BLOCK_BYTES_WITHOUT_LANES = 2**20
_MIN_LANE_LENGTH = 16
"""Each lane reads one more block or run than its share, so it has at least this many."""
_MAX_UNIFORM_RECORDS = 2**16
_MAX_UNIFORM_BYTES = 4 * 2**20

UNIFORM_LANE_COUNT = 0
"""The dataset is so small that every rank reads all of it, in a uniformly random order."""


def choose_global_blocks(layout: DatasetLayout, share: float) -> int:
    """Return the blocks that all ranks hold together, for a dataset with `share` of a mix."""
    block_bytes = max(layout.block_bytes, 1)
    block_records = int(np.diff(layout.block_starts).max(initial=1))
    count = min(_MAX_BLOCKS, _MAX_BYTES // block_bytes, _MAX_RECORDS // block_records)
    if layout.create_loader is None and layout.block_bytes:
        count = layout.choose_window_blocks()  # A wrapped dataset has a cost per block and batch.
    elif layout.create_loader:
        few_blocks = min(_FEW_BLOCKS, _FEW_BLOCKS_BYTES // block_bytes)
        count = max(count, few_blocks, layout.block_count // _DATASET_FRACTION)
    return max(1, round(max(count, MIN_WINDOW_BLOCKS) * round(share, 12)))


def choose_lane_count(layout: DatasetLayout, window_blocks: int, stream_count: int) -> int:
    """Return a divisor of `stream_count`, or UNIFORM_LANE_COUNT.

    Ranks that share a lane both read the block at their common edge in every window, and all of
    them decompress its files. More lanes avoid that, but need more calls for each batch.
    """
    if (
        layout.block_count <= window_blocks
        and layout.record_count <= _MAX_UNIFORM_RECORDS
        and layout.block_count * layout.block_bytes <= _MAX_UNIFORM_BYTES
    ):
        return UNIFORM_LANE_COUNT
    is_large = layout.block_bytes > _MAX_BLOCK_BYTES_WITHOUT_LANES
    if layout.create_loader is None:
        return 1
    if layout.sequential_runs is not None:
        run_count = len(layout.sequential_runs) - 1
        limit = max(min(run_count, _FEW_BLOCKS), run_count // _MIN_LANE_LENGTH)
    elif is_large or window_blocks < _MIN_BLOCKS_WITHOUT_LANES:
        limit = layout.block_count // _MIN_LANE_LENGTH
    else:
        return 1
    limit = max(1, min(limit, window_blocks, layout.block_count, stream_count))
    return next(count for count in range(limit, 0, -1) if stream_count % count == 0)
