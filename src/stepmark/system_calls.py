"""Linux system calls that `os` lacks in a Python that was built against an old C library."""

import ctypes
import mmap
import os

_LIBC = ctypes.CDLL(None, use_errno=True)
_SYS_PIDFD_OPEN = 434  # The same on every architecture. glibc has a wrapper only from 2.36.
_MREMAP_FLAGS = 3  # MREMAP_MAYMOVE | MREMAP_FIXED
_PR_SET_PTRACER = 0x59616D61
_LIBC.mmap.restype = _LIBC.mremap.restype = ctypes.c_long


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new anonymous file, as os.memfd_create does."""
    return check_result(_LIBC.memfd_create(name.encode(), 1))  # MFD_CLOEXEC


def create_event_file() -> int:
    """Return the descriptor of a new counter, as os.eventfd does."""
    return check_result(_LIBC.eventfd(0, os.O_CLOEXEC))


def open_pidfd(pid: int) -> int:
    """Return a descriptor that is readable once the process has exited, as os.pidfd_open does."""
    return check_result(_LIBC.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def permit_tracer(pid: int) -> None:
    """Let pid trace this process under Yama. Without Yama, the call fails and is not needed."""
    _LIBC.prctl(*map(ctypes.c_ulong, (_PR_SET_PTRACER, pid, 0, 0, 0)))


def replace_mapping(address: int, contents: bytes) -> None:
    """Replace the pages at `address` with a new shared anonymous mapping that has `contents`."""
    size, flags = len(contents), mmap.MAP_SHARED | mmap.MAP_ANONYMOUS
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    source = check_result(_LIBC.mmap(*map(ctypes.c_long, (0, size, protection, flags, -1, 0))))
    ctypes.memmove(source, contents, size)
    check_result(_LIBC.mremap(*map(ctypes.c_long, (source, size, size, _MREMAP_FLAGS, address))))


def check_result(result: int) -> int:
    """Raise the errno of a failed call into a library that was loaded with use_errno=True."""
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
