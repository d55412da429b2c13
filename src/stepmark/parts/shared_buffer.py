"""A snapshot buffer in anonymous shared memory, which vanishes with its last process."""

import mmap
import os
import threading
from contextlib import suppress

from stepmark.protocol.limits import describe_allocation

MADV_POPULATE_WRITE = 23  # Linux 5.14
_PREFAULT_STEP_BYTES = 1 << 20
_PREFAULT_LOCK = threading.Lock()


class SharedBuffer:
    """Each process has its own instance and mapping. The memory only ever grows."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self._mapping: mmap.mmap | None = None
        self.prefaulted_size = 0
        self._lock = threading.Lock()

    def get_view(self, size: int) -> memoryview:
        """Return the first size bytes. Views that were returned earlier stay valid."""
        return memoryview(self._map(size))[:size]

    def prefault(self, size: int) -> None:
        """Allocate and map pages now, which is 10 to 40 times as slow as a copy into them."""
        mapping = self._map(size)
        first = self.prefaulted_size // mmap.PAGESIZE * mmap.PAGESIZE
        for start in range(first, size, _PREFAULT_STEP_BYTES):
            length = min(_PREFAULT_STEP_BYTES, size - start)
            os.posix_fallocate(self.descriptor, start, length)  # Releases the GIL.
            with suppress(OSError):  # Before Linux 5.14, the first copy maps the pages.
                mapping.madvise(MADV_POPULATE_WRITE, start, length)
            self.prefaulted_size = start + length

    def _map(self, size: int) -> mmap.mmap:
        with self._lock:
            if self._mapping is None or len(self._mapping) < size:
                # Unused capacity costs no memory, and a growing state rarely needs a new mapping.
                capacity = 2 * size + mmap.PAGESIZE
                with describe_allocation(capacity, f"the shared buffer of a {size}-byte snapshot"):
                    os.posix_fallocate(self.descriptor, capacity - 1, 1)  # Never shrinks the file.
                    self._mapping = mmap.mmap(self.descriptor, capacity)
                self.prefaulted_size = 0
            return self._mapping


def list_used_buffers(buffers: list[SharedBuffer]) -> list[SharedBuffer]:
    """A third buffer is allocated only once the job takes local snapshots."""
    return buffers[:2] + [buffer for buffer in buffers[2:] if os.fstat(buffer.descriptor).st_size]


def prefault_in_background(buffers: list[SharedBuffer], size: int) -> None:
    def prefault() -> None:
        with _PREFAULT_LOCK, suppress(OSError):  # The snapshot reports the same error.
            for buffer in buffers:
                buffer.prefault(size)

    if any(buffer.prefaulted_size < size for buffer in buffers) and not _PREFAULT_LOCK.locked():
        threading.Thread(target=prefault, daemon=True).start()
