"""Reuses large allocations. See journal/global-batches.md and journal/lazy-collectives.md."""

import weakref
from collections import deque

import numpy as np
from numpy.typing import NDArray

MINIMUM_BYTES = 32 << 20
"""glibc reuses smaller allocations. It unmaps larger ones, whose pages are then zeroed again."""
SLACK_FRACTION = 0.125
"""Sizes may differ a little. Pages that no user has touched take no memory."""


class BufferPool:
    """It keeps the last buffer that was freed. Any thread may call it."""

    def __init__(self) -> None:
        self._free_buffers: deque[memoryview] = deque(maxlen=1)

    def allocate_bytes(self, size: int) -> NDArray[np.uint8]:
        """The result is uninitialized. It is reused once it and all its views have been freed."""
        if size < MINIMUM_BYTES:
            return np.empty(size, np.uint8)
        try:
            buffer = self._free_buffers.pop()
        except IndexError:
            buffer = None
        if buffer is None or not size <= len(buffer) <= (1 + 2 * SLACK_FRACTION) * size:
            del buffer  # Before the next one is allocated.
            buffer = np.empty(int((1 + SLACK_FRACTION) * size), np.uint8).data
        # The base of a view is the last array in the chain of bases, which the memoryview ends.
        array = np.frombuffer(buffer, np.uint8, size)
        weakref.finalize(array, self._free_buffers.append, buffer).atexit = False
        return array
