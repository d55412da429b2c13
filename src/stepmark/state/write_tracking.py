"""Asks the kernel whether private memory was written, without blocking or failing any write.

It uses asynchronous userfaultfd write protection, which needs Linux 6.7 and no privilege. Only
`track` sets a page's protection bit. A write clears it, and so does freeing or remapping the page.
"""

import ctypes
import os
import platform
import re
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from stepmark.state.memory import Copy

# The values are from linux/userfaultfd.h and linux/fs.h.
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
_PAGE_IS_WPALLOWED, _PAGE_IS_WRITTEN, _PAGE_IS_FILE, _PAGE_IS_PRESENT = 1, 2, 4, 8
_DEVICE_MAPPING = re.compile(rb" (/dev/(?!shm/|zero)|anon_inode:|/\[aio\])")
_MAX_VECTOR_COUNT = 1024
_MAX_READ_BYTES = 1 << 30
"""The kernel ends a read at 2 GiB."""

# While another Python thread runs, taking the GIL back costs 5 ms, so short calls keep it.
_libc_with_gil = ctypes.PyDLL(None, use_errno=True)
_libc = ctypes.CDLL(None, use_errno=True)


class WriteTracker:
    """Ranges are whole pages. Methods raise OSError if the kernel or a sandbox refuses them."""

    def __init__(self) -> None:
        number = _USERFAULTFD_NUMBERS.get(platform.machine(), -1)
        flags = os.O_CLOEXEC | _UFFD_USER_MODE_ONLY
        with ExitStack() as stack:
            self._descriptor = _check_result(_libc_with_gil.syscall(number, flags))
            stack.callback(os.close, self._descriptor)
            _run_ioctl(self._descriptor, _UFFDIO_API, _UFFD_API, _UFFD_FEATURE_WP_ASYNC, 0)
            self._pagemap = stack.enter_context(open("/proc/self/pagemap", "rb")).fileno()
            self._cleanup = stack.pop_all()

    def track(self, address: int, size: int) -> None:
        descriptor = self._descriptor
        _run_ioctl(descriptor, _UFFDIO_REGISTER, address, size, _UFFDIO_REGISTER_MODE_WP, 0)
        # Closing the descriptor is not enough, because a forked child may hold it too.
        self._cleanup.callback(self._untrack, address, size)
        _run_ioctl(descriptor, _UFFDIO_WRITEPROTECT, address, size, _UFFDIO_WRITEPROTECT_MODE_WP)

    def is_unchanged(self, address: int, size: int) -> bool:
        """Whether every page is present, still tracked, unwritten, and neither shared nor a file's.

        Call it after the range was read. An absent page proves nothing: older kernels report a
        page that was written and then discarded as unwritten, and an evicted one as private.
        """
        found = (ctypes.c_uint64 * 3)()
        required, excluded = _PAGE_IS_WPALLOWED | _PAGE_IS_PRESENT, _PAGE_IS_WRITTEN | _PAGE_IS_FILE
        search = (_PM_SCAN_ARG_BYTES, 0, address, address + size, 0, ctypes.addressof(found), 1, 0)
        categories = (excluded, excluded | required, 0, _PAGE_IS_WPALLOWED)
        _run_ioctl(self._pagemap, _PAGEMAP_SCAN, *search, *categories)
        return found[:2] == [address, address + size]

    def close(self) -> None:
        self._cleanup.close()

    def _untrack(self, address: int, size: int) -> None:
        with suppress(OSError):  # The memory was freed.
            _run_ioctl(self._descriptor, _UFFDIO_UNREGISTER, address, size)


def has_device_mapping() -> bool:
    """Whether a GPU, a network card or io_uring could write memory without a page fault."""
    return _DEVICE_MAPPING.search(Path("/proc/self/maps").read_bytes()) is not None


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


def _pack_words(words: Sequence[int]) -> ctypes.Array[ctypes.c_uint64]:
    return (ctypes.c_uint64 * len(words))(*words)


def _run_ioctl(descriptor: int, request: int, *words: int) -> None:
    _check_result(_libc_with_gil.ioctl(descriptor, ctypes.c_ulong(request), _pack_words(words)))


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
