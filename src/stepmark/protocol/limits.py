"""Names the resource limit behind an error."""

import errno
import mmap
import resource
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from stepmark.transport.sockets import describe_descriptor_limit


def describe_limit(error: BaseException) -> str:
    """Return a suffix for error's message. It is empty if no limit of this process explains it."""
    number = error.errno if isinstance(error, OSError) else None
    if number == errno.EFBIG and (limit := _get_limit(resource.RLIMIT_FSIZE)) is not None:
        return f"; RLIMIT_FSIZE (ulimit -f) limits each file and shared buffer to {limit} bytes"
    is_thread_error = isinstance(error, RuntimeError) and str(error) == "can't start new thread"
    is_out_of_memory = number == errno.ENOMEM or isinstance(error, MemoryError) or is_thread_error
    if is_out_of_memory and (limit := _get_limit(resource.RLIMIT_AS)) is not None:
        mapped_bytes = int(Path("/proc/self/statm").read_bytes().split()[0]) * mmap.PAGESIZE
        return (
            f"; RLIMIT_AS (ulimit -v) limits this process to {limit} bytes of address space, "
            f"of which {mapped_bytes} are in use"
        )
    return describe_descriptor_limit(error)


@contextmanager
def describe_allocation(size: int, purpose: str) -> Iterator[None]:
    """Add size and purpose to an OSError."""
    try:
        yield
    except OSError as error:
        message = f"{error.strerror}: {size} bytes are needed for {purpose}"
        raise OSError(error.errno, message) from None


def _get_limit(kind: int) -> int | None:
    limit, _ = resource.getrlimit(kind)
    return None if limit == resource.RLIM_INFINITY else limit
