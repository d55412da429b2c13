"""Asks the kernel whether private memory was written, without blocking or failing any write.

It uses asynchronous userfaultfd write protection, which needs Linux 6.7 and no privilege. Only
`track` sets a page's protection bit. A write clears it, and so does freeing or remapping the page.
Pinning a page for writing counts as a write too, but writes through an earlier pin bypass the page
tables. So a caller checks `may_have_pinned_pages` after `track`, before it lets the process go on.
"""

import bisect
import ctypes
import errno
import mmap
import os
import platform
import re
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress

from stepmark.state.memory.ranges import Copy
from stepmark.system_calls import check_result

# The values are from linux/userfaultfd.h, linux/fs.h, linux/mman.h and linux/io_uring.h.
_USERFAULTFD_NUMBERS = {"x86_64": 323, "aarch64": 282}
_UFFD_USER_MODE_ONLY = 1
_UFFD_API = 0xAA
_UFFD_FEATURE_WP_ASYNC = 1 << 15
_UFFDIO_API = 0xC018AA3F
_UFFDIO_REGISTER = 0xC020AA00
_UFFDIO_REGISTER_MODE_WP = 2
_UFFDIO_UNREGISTER = 0x8010AA01
_UFFDIO_WRITEPROTECT = 0xC018AA06
_UFFDIO_WRITEPROTECT_MODE_WP = 1
_PAGEMAP_SCAN = 0xC0606610
_PM_SCAN_ARG_BYTES = 96
_PM_SCAN_WP_MATCHING, _PM_SCAN_CHECK_WPASYNC = 1, 2
_PAGE_IS_WPALLOWED, _PAGE_IS_WRITTEN, _PAGE_IS_FILE, _PAGE_IS_PRESENT = 1, 2, 4, 8
_MADV_POPULATE_READ = 22
_MAX_PRESENT_RUNS = 256
_MAX_FAULT_COUNT = 8
"""A page that is still absent after this many read faults counts as written."""
_DEVICE_MAPPING = re.compile(rb"/(?<= /)(dev/(?!shm/|zero)|\[aio\])|:(?<=anon_inode:|    socket:)")
_STATUS_FIELD = re.compile(rb"^(\w+):\s+(\d+)", re.MULTILINE)
_IO_URING_ENTER = 426
_IORING_ENTER_REGISTERED_RING = 16
_REGISTERED_RING_COUNT = 16
_NO_RING_ERRORS = {errno.EBADF, errno.EOPNOTSUPP, errno.EINVAL, errno.ENOSYS, errno.EPERM}
_MAX_VECTOR_COUNT = 1024
_MAX_READ_BYTES = 1 << 30
"""The kernel ends a read at 2 GiB."""
_MAX_GAP_BYTES = 2 * mmap.PAGESIZE
"""The partial pages between two adjacent arrays."""
_RELEASE_GIL_BYTES = 8 << 20
"""The kernel scans or unprotects this many bytes of 4 KiB pages in about 0.5 ms."""

# While another Python thread runs, taking the GIL back costs 5 ms, so short calls keep it.
_libc_with_gil = ctypes.PyDLL(None, use_errno=True)
_libc = ctypes.CDLL(None, use_errno=True)


class WriteTracker:
    """Ranges are whole pages. Methods raise OSError if the kernel or a sandbox refuses them."""

    def __init__(self) -> None:
        number = _USERFAULTFD_NUMBERS.get(platform.machine(), -1)
        flags = os.O_CLOEXEC | _UFFD_USER_MODE_ONLY
        with ExitStack() as stack:
            self._descriptor = check_result(_libc_with_gil.syscall(number, flags))
            stack.callback(os.close, self._descriptor)
            _run_ioctl(self._descriptor, _UFFDIO_API, _UFFD_API, _UFFD_FEATURE_WP_ASYNC, 0)
            self._pagemap = stack.enter_context(open("/proc/self/pagemap", "rb")).fileno()
            self._cleanup = stack.pop_all()

    def track_range(self, address: int, size: int) -> None:
        descriptor = self._descriptor
        _run_ioctl(descriptor, _UFFDIO_REGISTER, address, size, _UFFDIO_REGISTER_MODE_WP, 0)
        # Closing the descriptor is not enough, because a forked child may hold it too.
        self._cleanup.callback(self._untrack_range, address, size)
        # A scan protects four times as fast as UFFDIO_WRITEPROTECT, but only for present pages:
        # one that is being migrated would lose its protection bit, and count as written.
        end, flags = address + size, _PM_SCAN_WP_MATCHING | _PM_SCAN_CHECK_WPASYNC
        runs = self._scan_pages((address, end), _MAX_PRESENT_RUNS, _PAGE_IS_PRESENT, 0, flags)
        for start, stop, _ in (*runs, [end, end, 0]):
            if address < start:
                mode = _UFFDIO_WRITEPROTECT_MODE_WP
                _run_ioctl(descriptor, _UFFDIO_WRITEPROTECT, address, start - address, mode)
            address = stop

    def track_ranges(self, ranges: Iterable[tuple[int, int]]) -> None:
        """Track adjacent ranges as one, so that `close` needs few calls and can release the GIL."""
        bounds: list[list[int]] = []
        for address, size in sorted(ranges):
            if not bounds or address - bounds[-1][1] > _MAX_GAP_BYTES:
                bounds.append([address, address])
            bounds[-1][1] = address + size
        for start, end in bounds:
            self.track_range(start, end - start)

    def find_changed_ranges(self, ranges: Sequence[tuple[int, int]]) -> set[tuple[int, int]]:
        """Return the ranges that fail `is_unchanged`. One scan without the GIL passes most."""
        runs = self._find_unwritten_runs(min(ranges)[0], sum(max(ranges)), 2 * len(ranges))
        bounds = [bound for *run, is_present in runs if is_present for bound in run]
        changed = set()
        for address, size in ranges:
            index = bisect.bisect_right(bounds, address)
            is_in_run = index % 2 and address + size <= bounds[index]
            if not (is_in_run or self.is_unchanged(address, size)):
                changed.add((address, size))
        return changed

    def is_unchanged(self, address: int, size: int) -> bool:
        """Whether every page is present, still tracked, unwritten, and neither shared nor a file's.

        Call it after the range was read. An absent page proves nothing: older kernels report a
        page that was written and then discarded as unwritten, and an evicted one as private. A page
        is also absent while the kernel migrates it, so absent pages are faulted in and rescanned.
        """
        end, fault_count = address + size, 0
        while address < end:
            runs = self._find_unwritten_runs(address, end, 1)
            if not runs or runs[0][0] != address:
                return False
            start, stop, is_present = runs[0]
            if is_present:
                address, fault_count = stop, 0
            elif fault_count < _MAX_FAULT_COUNT and _fault_in_pages(start, stop - start):
                fault_count += 1
            else:
                return False
        return True

    def close(self) -> None:
        self._cleanup.close()

    def _find_unwritten_runs(self, address: int, end: int, run_count: int) -> list[list[int]]:
        """Return the first runs of tracked, unwritten private pages."""
        excluded = _PAGE_IS_WRITTEN | _PAGE_IS_FILE
        return self._scan_pages((address, end), run_count, _PAGE_IS_WPALLOWED, excluded, 0)

    def _scan_pages(
        self, bounds: tuple[int, int], run_count: int, required: int, excluded: int, flags: int
    ) -> list[list[int]]:
        """Return the start, end and presence of at most run_count runs of matching pages."""
        found = (ctypes.c_uint64 * 3 * run_count)()
        search = (_PM_SCAN_ARG_BYTES, flags, *bounds, 0, ctypes.addressof(found), run_count, 0)
        categories = (excluded, excluded | required, 0, _PAGE_IS_PRESENT)
        size = 0 if flags else bounds[1] - bounds[0]  # Protecting keeps the GIL: it is the pause.
        count = _run_ioctl(self._pagemap, _PAGEMAP_SCAN, *search, *categories, size=size)
        return [run[:] for run in found[:count]]

    def _untrack_range(self, address: int, size: int) -> None:
        with suppress(OSError):  # The memory was freed.
            _run_ioctl(self._descriptor, _UFFDIO_UNREGISTER, address, size, size=size)


def get_interior_pages(address: int, size: int) -> tuple[int, int]:
    """Return the part of a range that shares no page with other data."""
    skip = -address % mmap.PAGESIZE
    return address + skip, (size - skip) // mmap.PAGESIZE * mmap.PAGESIZE


def may_have_pinned_pages() -> bool:
    """Whether the kernel or a device may be able to write memory without a page fault.

    Linux does not show which pages are pinned. It counts registered buffers in VmPin (io_uring,
    RDMA) or VmLck (VFIO). Other holders, such as GPU drivers, AIO and AF_XDP, have a mapping. An
    io_uring may have only a descriptor, because some kernels do not count the pins of root.
    """
    status = dict(_STATUS_FIELD.findall(_read_with_gil(b"/proc/self/status")))
    return bool(
        int(status[b"VmPin"])
        or int(status[b"VmLck"])
        or _has_io_uring(int(status[b"FDSize"]), 0)
        or _has_io_uring(_REGISTERED_RING_COUNT, _IORING_ENTER_REGISTERED_RING)
        or _DEVICE_MAPPING.search(_read_with_gil(b"/proc/self/maps"))
    )


def read_memory(copies: Sequence[Copy]) -> bool:
    """Run copies without the GIL. Return False, rather than crash, if a source was unmapped."""
    batches: list[list[Copy]] = []
    batch_size = _MAX_READ_BYTES
    for destination, source, size in copies:
        for offset in range(0, size, _MAX_READ_BYTES):
            length = min(_MAX_READ_BYTES, size - offset)
            if batch_size + length > _MAX_READ_BYTES or len(batches[-1]) == _MAX_VECTOR_COUNT:
                batches.append([])
                batch_size = 0
            batches[-1].append((destination + offset, source + offset, length))
            batch_size += length
    return all(map(_read_batch, batches))


def _read_batch(copies: list[Copy]) -> bool:
    destinations = _pack_words([word for to, _, size in copies for word in (to, size)])
    sources = _pack_words([word for _, source, size in copies for word in (source, size)])
    count, flags = ctypes.c_ulong(len(copies)), ctypes.c_ulong(0)
    size: int = _libc.process_vm_readv(os.getpid(), destinations, count, sources, count, flags)
    return size == sum(copy[2] for copy in copies)


def _fault_in_pages(address: int, size: int) -> bool:
    """A read fault waits for a migration to end, and keeps the page's protection bit."""
    arguments = ctypes.c_void_p(address), ctypes.c_size_t(size), _MADV_POPULATE_READ
    return not _libc_with_gil.madvise(*arguments)


def _has_io_uring(descriptor_count: int, flags: int) -> bool:
    """Enter each descriptor as a ring, with nothing to submit or wait for."""
    return any(
        _libc_with_gil.syscall(_IO_URING_ENTER, descriptor, 0, 0, flags, None, None) >= 0
        or ctypes.get_errno() not in _NO_RING_ERRORS
        for descriptor in range(descriptor_count)
    )


def _read_with_gil(path: bytes) -> bytes:
    """A file in /proc returns one page for each read, and Python would release the GIL for each."""
    descriptor = check_result(_libc_with_gil.open(path, os.O_RDONLY | os.O_CLOEXEC))
    buffer, chunks = ctypes.create_string_buffer(1 << 13), []
    capacity = ctypes.c_size_t(len(buffer))
    try:
        while size := check_result(_libc_with_gil.read(descriptor, buffer, capacity)):
            chunks.append(buffer.raw[:size])
    finally:
        _libc_with_gil.close(descriptor)
    return b"".join(chunks)


def _pack_words(words: Sequence[int]) -> ctypes.Array[ctypes.c_uint64]:
    return (ctypes.c_uint64 * len(words))(*words)


def _run_ioctl(descriptor: int, request: int, *words: int, size: int = 0) -> int:
    """Release the GIL if size, the length of the range that the kernel walks, is large."""
    libc = _libc if size >= _RELEASE_GIL_BYTES else _libc_with_gil
    return check_result(libc.ioctl(descriptor, ctypes.c_ulong(request), _pack_words(words)))
