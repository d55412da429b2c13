"""Touched memory that a spare frees just before its worker allocates the state.

A hypervisor backs a guest's page at its first touch, which is ten times as slow as a page fault.
The kernel reuses the pages that were freed last. See journal/recovery.md.
"""

import ctypes
import mmap
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

from stepmark.parts.priority import lower_thread_priority

CHUNK_BYTES = 16 << 20


class MemoryReserve:
    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, initializer=lower_thread_priority)
        self._chunks: list[mmap.mmap] = []
        self._chunk_count = 0

    def get_size(self) -> int:
        return len(self._chunks) * CHUNK_BYTES

    def resize(self, size: int) -> Future[None]:
        """Hold size bytes, rounded down to whole chunks. The work is done in the background."""
        self._chunk_count = max(0, size) // CHUNK_BYTES
        return self._executor.submit(self._reconcile_chunks)

    def _reconcile_chunks(self) -> None:
        while len(self._chunks) < self._chunk_count:
            self._chunks.append(_create_touched_chunk())
        del self._chunks[self._chunk_count :]


def _create_touched_chunk() -> mmap.mmap:
    chunk = mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE)
    with suppress(OSError):  # Freed huge pages serve any allocation, but a kernel may lack them.
        chunk.madvise(mmap.MADV_HUGEPAGE)
    ctypes.memset(ctypes.byref(ctypes.c_char.from_buffer(chunk)), 0, CHUNK_BYTES)  # No GIL.
    return chunk
