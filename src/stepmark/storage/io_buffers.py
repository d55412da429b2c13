"""Reused buffers for direct I/O. See journal/checkpoint-cpu.md."""

import ctypes
import mmap
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

IO_BYTES = 1 << 20
HUGE_PAGE_BYTES = 2 * IO_BYTES
MAX_IDLE_BUFFERS = 32
_idle_buffers: deque[memoryview] = deque(maxlen=MAX_IDLE_BUFFERS)


@contextmanager
def borrow_buffer() -> Iterator[memoryview]:
    """Yield IO_BYTES of aligned memory with arbitrary content. Thread-safe."""
    try:
        buffer = _idle_buffers.pop()
    except IndexError:
        page = _allocate_huge_page()
        buffer = page[:IO_BYTES]
        _idle_buffers.append(page[IO_BYTES:])
    try:
        yield buffer
    finally:
        _idle_buffers.append(buffer)


def _allocate_huge_page() -> memoryview:
    """The kernel pins each page of a request, and passes it to the device as one segment."""
    mapping = mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with suppress(OSError):  # A kernel may lack huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    start = -ctypes.addressof(ctypes.c_char.from_buffer(mapping)) % HUGE_PAGE_BYTES
    return memoryview(mapping)[start : start + HUGE_PAGE_BYTES]
