"""Warns if many ranks must read the same bytes, because a window has too few blocks for them."""

import logging
from functools import cache

from stepmark.data.order.streams import EpochSource

_MIN_READ_FACTOR = 8
_MIN_DATASET_BYTES = 2**30

logger = logging.getLogger(__name__)


def warn_of_shared_reads(sources: list[EpochSource]) -> None:
    factor = sum(source.settings.share * _estimate_read_factor(source) for source in sources)
    size = sum(source.layout.block_bytes * source.layout.block_count for source in sources)
    if factor >= _MIN_READ_FACTOR and size >= _MIN_DATASET_BYTES:
        _log_once(sources[0].settings.context.world_size, round(factor))


def _estimate_read_factor(source: EpochSource) -> float:
    """All ranks of a lane decompress its files."""
    layout = source.layout
    if layout.sequential_runs is None:
        return source.settings.context.world_size / min(source.window_blocks, layout.block_count)
    return source.settings.context.world_size / (source.lane_count or 1)


@cache
def _log_once(world_size: int, factor: int) -> None:
    logger.warning(
        "with %d workers, about %d of them read each block of the loader. If the steps wait for "
        "input, start the job with shuffle_blocks=%d, or write more shards or smaller row groups.",
        world_size,
        factor,
        4 * world_size,
    )
