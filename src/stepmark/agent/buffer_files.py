"""Copies snapshot buffers to unlinked files on the local disk, and back.

One thread makes every system call on the files, and its callers wait with a timeout. It never
writes to a snapshot buffer, so a read that a hung disk completes late changes nothing.
The caller verifies what it loads. See journal/disk-snapshots.md.
"""

import errno
import fcntl
import mmap
import os
import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress

from stepmark.parts.priority import lower_thread_priority
from stepmark.parts.transfer import Transfer, TransferError

CHUNK_BYTES = 8 << 20
MINIMUM_BYTES_PER_SECOND = 20e6
"""A slower copy is abandoned: a save delays the next snapshot, and a load can be a download."""
RESERVED_BYTES = 256 << 20
RESERVED_COPIES = 2
"""The disk keeps room for this many times the size of each rank's part, for new fragments."""
_POLL_SECONDS = 0.02
_F_GET_SEALS = 1034


def round_to_pages(size: int) -> int:
    return -(-size // mmap.PAGESIZE) * mmap.PAGESIZE


class BufferFiles:
    """The methods that wait for the disk may be called from one thread at a time.

    Attributes:
        error: Why the last copy failed or was dropped. Empty after a successful save.
        lost_indexes: The files whose contents are gone, until the caller takes them.
    """

    def __init__(self, descriptors: Sequence[int], rank_count: int, timeout_seconds: float) -> None:
        """rank_count is the number of ranks that share the disk."""
        self.error = ""
        self.lost_indexes: deque[int] = deque()
        self._descriptors = descriptors
        self._rank_count = rank_count
        self._timeout_seconds = timeout_seconds
        self._executor = ThreadPoolExecutor(1, initializer=lower_thread_priority)
        self._overdue: Future[None] | None = None
        self._space_check: Future[None] | None = None

    def save_buffer(self, index: int, buffer: memoryview, transfer: Transfer) -> bool:
        """buffer has whole pages, and may change once this returns. Return if the file has it."""
        try:
            if not self._descriptors:
                raise OSError("the launcher could not create files in the run directory")
            descriptor, start_time = self._descriptors[index], time.monotonic()
            self._wait_for_call(
                self._submit(self._allocate_file, descriptor, len(buffer)), transfer
            )
            for offset in range(0, len(buffer), CHUNK_BYTES):
                chunk = buffer[offset : offset + CHUNK_BYTES]
                self._wait_for_call(self._submit(_write_chunk, descriptor, chunk, offset), transfer)
                self._check_rate(start_time, offset + len(chunk))
        except OSError as error:
            self.error = error.strerror or str(error)
        except TransferError:
            pass
        else:
            self.error = ""
            return True
        self.clear_file(index)
        return False

    def load_buffer(
        self, index: int, buffer: memoryview, is_intact: Callable[[], bool], transfer: Transfer
    ) -> bool:
        """Fill buffer, and return is_intact(). No thread writes to buffer after this returns."""
        try:
            self._read_file(self._descriptors[index], buffer, transfer)
            if is_intact():
                return True
            self.error = "a copy did not match its digest"
        except OSError as error:
            self.error = error.strerror or str(error)
        except TransferError:
            return False
        self.lost_indexes.append(index)
        return False

    def call_with_timeout(self, function: Callable[[], None], transfer: Transfer) -> None:
        """Run another use of the disk. Raises OSError if it hangs, and TransferError."""
        self._wait_for_call(self._submit(function), transfer)

    def clear_file(self, index: int) -> None:
        if self._descriptors:
            with suppress(OSError):
                self._submit(os.ftruncate, self._descriptors[index], 0)

    def start_space_check(self, part_size: int) -> None:
        """Empty the files in the background if the disk lacks room for new fragments."""
        if self._descriptors and (self._space_check is None or self._space_check.done()):
            with suppress(OSError):
                self._space_check = self._submit(self._yield_space, part_size)

    def _read_file(self, descriptor: int, buffer: memoryview, transfer: Transfer) -> None:
        """The next chunk is read while this thread copies the last one."""
        chunks = [memoryview(mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE)) for _ in range(2)]

        def start_read(offset: int) -> tuple[Future[None], memoryview]:
            size = min(CHUNK_BYTES, len(buffer) - offset)
            chunk = chunks[offset // CHUNK_BYTES % 2][: round_to_pages(size)]
            return self._submit(_read_chunk, descriptor, chunk, offset), chunk[:size]

        start_time, pending = time.monotonic(), start_read(0)
        for offset in range(0, len(buffer), CHUNK_BYTES):
            future, chunk = pending
            self._wait_for_call(future, transfer)
            if offset + CHUNK_BYTES < len(buffer):
                pending = start_read(offset + CHUNK_BYTES)
            buffer[offset : offset + len(chunk)] = chunk
            self._check_rate(start_time, offset + len(chunk))

    def _submit(self, function: Callable[..., None], *arguments: object) -> Future[None]:
        if self._overdue and not self._overdue.done():
            raise TimeoutError("the disk does not respond")
        return self._executor.submit(function, *arguments)

    def _wait_for_call(self, future: Future[None], transfer: Transfer) -> None:
        deadline = time.monotonic() + self._timeout_seconds
        while not wait([future], _POLL_SECONDS).done:
            transfer.check_cancelled()
            if time.monotonic() > deadline:
                self._overdue = future
                raise TimeoutError("the disk does not respond")
        future.result()
        transfer.check_cancelled()

    def _check_rate(self, start_time: float, size: int) -> None:
        if time.monotonic() - start_time > self._timeout_seconds + size / MINIMUM_BYTES_PER_SECOND:
            raise TimeoutError(f"the disk moves less than {MINIMUM_BYTES_PER_SECOND / 1e6:g} MB/s")

    def _allocate_file(self, descriptor: int, size: int) -> None:
        if is_in_memory(descriptor):
            raise OSError("the run directory is in memory (tmpfs)")
        self._check_space(size, size - 512 * os.fstat(descriptor).st_blocks)
        with suppress(OSError):  # Without O_DIRECT, each chunk leaves the page cache by itself.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        os.ftruncate(descriptor, size)

    def _check_space(self, part_size: int, growth_bytes: int) -> None:
        status = os.fstatvfs(self._descriptors[0])
        required_bytes = RESERVED_BYTES + RESERVED_COPIES * self._rank_count * part_size
        if status.f_bavail * status.f_frsize - max(0, growth_bytes) < required_bytes:
            message = f"the disk must keep {required_bytes / 1e9:.2f} GB free for fragments"
            raise OSError(errno.ENOSPC, message)

    def _yield_space(self, part_size: int) -> None:
        try:
            self._check_space(part_size, 0)
        except OSError as error:
            self.error = error.strerror or str(error)
            for index, descriptor in enumerate(self._descriptors):
                self.lost_indexes.append(index)
                os.ftruncate(descriptor, 0)


def is_in_memory(descriptor: int) -> bool:
    """Only the files of tmpfs and hugetlbfs have seals."""
    try:
        fcntl.fcntl(descriptor, _F_GET_SEALS)
    except OSError:
        return False
    return True


def _write_chunk(descriptor: int, chunk: memoryview, offset: int) -> None:
    if os.pwrite(descriptor, chunk, offset) < len(chunk):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    if not _has_direct_io(descriptor):
        os.fdatasync(descriptor)
        os.posix_fadvise(descriptor, offset, len(chunk), os.POSIX_FADV_DONTNEED)


def _read_chunk(descriptor: int, chunk: memoryview, offset: int) -> None:
    if os.preadv(descriptor, [chunk], offset) < len(chunk):
        raise OSError("a copy is shorter than its snapshot")
    if not _has_direct_io(descriptor):
        os.posix_fadvise(descriptor, offset, len(chunk), os.POSIX_FADV_DONTNEED)


def _has_direct_io(descriptor: int) -> bool:
    return bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT)
