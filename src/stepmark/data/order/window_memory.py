"""One limit on the blocks that a rank holds for a loader, whatever its streams and datasets."""

import logging

from stepmark.data.layout import MIN_WINDOW_BLOCKS

DEFAULT_MAX_WINDOW_BYTES = 512 * 2**20

logger = logging.getLogger(__name__)


class WindowMemory:
    """It always admits one window of the smallest size, however large its blocks are.

    Several threads and finalizers may call it, so it uses only atomic operations of a dict.

    Attributes:
        limits_rank_windows: The windows of a mix with batch_size may not all fit.
    """

    def __init__(self, max_bytes: int = DEFAULT_MAX_WINDOW_BYTES) -> None:
        self.max_bytes = max_bytes
        self.limits_rank_windows = False
        self._windows: dict[int, tuple[int, int]] = {}
        self._has_warned = False

    def reserve_blocks(self, key: int, block_count: int, block_bytes: int) -> bool:
        window = block_count, block_count * block_bytes
        total_count, total_bytes = map(
            sum, zip(window, *self._windows.copy().values(), strict=True)
        )
        if total_bytes <= self.max_bytes or total_count <= MIN_WINDOW_BLOCKS:
            self._windows[key] = window
            return True
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "the loader's blocks do not fit in max_window_bytes=%d, so it reads some of them "
                "several times. Raise max_window_bytes if the steps wait for input.",
                self.max_bytes,
            )
        return False

    def release_blocks(self, key: int) -> None:
        self._windows.pop(key, None)
