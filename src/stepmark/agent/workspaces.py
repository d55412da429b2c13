"""Memory for an agent's downloads that adds little to that of its snapshot buffers."""

import mmap
import os
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from stepmark.files import check_free_space
from stepmark.parts.blocks import BlockView
from stepmark.parts.download import Workspace
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.protocol.packing import PARITY_FRACTION

RESIDENT_BYTES = 16 << 20


class BufferWorkspace(Workspace):
    """Receives parity fragments in the snapshot buffer that the restore does not fill."""

    def __init__(self, buffer: SharedBuffer) -> None:
        self._buffer = buffer

    def get_parity_buffer(self, index: int, size: int) -> memoryview:
        return self._buffer.get_view((index + 1) * size)[index * size :]


class Spool(Workspace):
    """Temporary files, whose pages are unmapped each time RESIDENT_BYTES have been accessed."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._mappings: list[mmap.mmap] = []
        self._accessed_bytes = 0

    def allocate_buffer(self, size: int) -> memoryview:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)  # It may have been wiped.
        check_free_space(self._directory, size, "a temporary file")
        with tempfile.TemporaryFile(dir=self._directory) as file:
            os.posix_fallocate(file.fileno(), 0, size)
            mapping = mmap.mmap(file.fileno(), size)
        self._mappings.append(mapping)
        return memoryview(mapping)

    def get_parity_buffer(self, index: int, size: int) -> memoryview:
        return self.allocate_buffer(size)

    def count_access(self, size: int) -> None:
        self._accessed_bytes += size
        if self._accessed_bytes >= RESIDENT_BYTES:
            self._accessed_bytes = 0
            for mapping in self._mappings:
                mapping.madvise(mmap.MADV_DONTNEED)  # A shared mapping keeps its content.


class BoundedWorkspace(BufferWorkspace):
    """Receives the parity beyond PARITY_FRACTION of the part in a spool, if the disk allows."""

    def __init__(
        self,
        buffer: SharedBuffer,
        part_size: int,
        spool: Spool,
        call_with_timeout: Callable[[Callable[[], None]], None],
    ) -> None:
        super().__init__(buffer)
        self._limit = PARITY_FRACTION * part_size + RESIDENT_BYTES
        self._spool = spool
        self._call_with_timeout = call_with_timeout

    def get_parity_buffer(self, index: int, size: int) -> memoryview:
        if (index + 1) * size > self._limit:
            views: list[memoryview] = []
            with suppress(OSError):
                self._call_with_timeout(lambda: views.append(self._spool.allocate_buffer(size)))
                return views[0]
        return super().get_parity_buffer(index, size)

    def count_access(self, size: int) -> None:
        self._spool.count_access(size)


class SpoolView(BlockView):
    """Reports every access to buffer, which spool has allocated."""

    def __init__(self, spool: Spool, buffer: memoryview) -> None:
        super().__init__(buffer)
        self._spool = spool

    def list_ranges(self, start: int, end: int) -> list[memoryview]:
        self._spool.count_access(max(0, end - start))
        return super().list_ranges(start, end)
