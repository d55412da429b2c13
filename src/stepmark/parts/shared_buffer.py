"""A snapshot buffer in anonymous shared memory, which vanishes with its last process."""

import ctypes
import mmap
import os
import threading
from contextlib import suppress

from stepmark.protocol.limits import describe_allocation

MADV_POPULATE_WRITE = 23  # Linux 5.14
_PREFAULT_STEP_BYTES = 2 << 20
_RELEASE_STEP_BYTES = 64 << 20
_PREFAULT_LOCK = threading.Lock()
_madvise = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)(
    ("madvise", ctypes.pythonapi)
)


def populate_pages(address: int, size: int) -> None:
    """Map pages for writing, unless the kernel refuses. mmap.madvise would hold the GIL."""
    _madvise(address, size, MADV_POPULATE_WRITE)


class SharedBuffer:
    """Each process has its own instance and mapping. The file only ever grows."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self._mapping: mmap.mmap | None = None
        self.prefaulted_size = 0
        self.requested_size = 0
        """Of the largest prefault that a thread has yet to finish."""
        self._lock = threading.Lock()

    def get_view(self, size: int) -> memoryview:
        """Return the first size bytes. Views that were returned earlier stay valid."""
        return memoryview(self._map_memory(size))[:size]

    def prefault_pages(self, size: int) -> None:
        """Allocate and map pages now, which is 10 to 40 times as slow as a copy into them."""
        first_byte = ctypes.c_char.from_buffer(self._map_memory(size))  # Keeps the mapping alive.
        first = self.prefaulted_size // mmap.PAGESIZE * mmap.PAGESIZE
        for start in range(first, size, _PREFAULT_STEP_BYTES):
            length = min(_PREFAULT_STEP_BYTES, size - start)
            os.posix_fallocate(self.descriptor, start, length)
            # This zeroes the pages, which is the slow part. Before Linux 5.14, the first copy does.
            populate_pages(ctypes.addressof(first_byte) + start, length)
            self.prefaulted_size = start + length

    def measure_allocated_bytes(self) -> int:
        return 512 * os.fstat(self.descriptor).st_blocks

    def release_pages(self) -> None:
        """Free the memory in every process. The views stay valid, and then hold zeros."""
        size = os.fstat(self.descriptor).st_size
        with mmap.mmap(self.descriptor, size) as mapping:
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
            for start in range(0, size, _RELEASE_STEP_BYTES):
                _madvise(address + start, min(_RELEASE_STEP_BYTES, size - start), mmap.MADV_REMOVE)
        self.prefaulted_size = 0

    def _map_memory(self, size: int) -> mmap.mmap:
        with self._lock:
            if self._mapping is None or len(self._mapping) < size:
                # Unused capacity costs no memory, and a growing state rarely needs a new mapping.
                capacity = 2 * size + mmap.PAGESIZE
                with describe_allocation(capacity, f"the shared buffer of a {size}-byte snapshot"):
                    os.posix_fallocate(self.descriptor, capacity - 1, 1)  # Never shrinks the file.
                    self._mapping = mmap.mmap(self.descriptor, capacity)
                self.prefaulted_size = 0
            return self._mapping


def list_used_buffers(
    buffers: list[SharedBuffer], resident_index: int | None = None
) -> list[SharedBuffer]:
    """A third buffer is allocated only once the job takes local snapshots."""
    if resident_index is not None:
        return [buffers[resident_index]]
    return buffers[:2] + [buffer for buffer in buffers[2:] if os.fstat(buffer.descriptor).st_size]


def prefault_in_background(buffers: list[SharedBuffer], size: int) -> None:
    """Prefault buffers in their order, after all earlier requests."""

    def prefault_pages() -> None:
        with _PREFAULT_LOCK, suppress(OSError):  # The snapshot reports the same error.
            for buffer in buffers:
                buffer.prefault_pages(size)
        for buffer in buffers:
            buffer.requested_size = 0

    if any(max(buffer.prefaulted_size, buffer.requested_size) < size for buffer in buffers):
        for buffer in buffers:
            buffer.requested_size = size
        threading.Thread(target=prefault_pages, daemon=True).start()
