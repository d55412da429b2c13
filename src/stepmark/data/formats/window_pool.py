"""Reuses the memory of a large window of array records. See journal/global-batches.md."""

import math
import weakref
from collections import deque
from typing import Any

import numpy as np
from numpy.typing import NDArray

MINIMUM_BYTES = 32 << 20
"""glibc reuses smaller allocations. It unmaps larger ones, whose pages are then zeroed again."""
SLACK_FRACTION = 0.125
"""Windows differ a little in size. Pages that no window has touched take no memory."""


class WindowPool:
    """It keeps the memory of the last window that was freed. Any thread may call it."""

    def __init__(self) -> None:
        self._free_buffers: deque[NDArray[np.uint8]] = deque(maxlen=1)

    def allocate_array(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        """The result is uninitialized. No view of it may outlive it."""
        size = math.prod(shape) * dtype.itemsize
        try:
            buffer = self._free_buffers.pop()
        except IndexError:
            buffer = None
        if size < MINIMUM_BYTES:
            return np.empty(shape, dtype)
        if buffer is None or not size <= len(buffer) <= (1 + 2 * SLACK_FRACTION) * size:
            del buffer  # Before the next one is allocated.
            buffer = np.empty(int((1 + SLACK_FRACTION) * size), np.uint8)
        array: NDArray[Any] = np.ndarray(shape, dtype, buffer)
        weakref.finalize(array, self._free_buffers.append, buffer).atexit = False
        return array


WINDOW_POOL = WindowPool()
