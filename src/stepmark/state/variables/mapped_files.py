"""Finds the loop's writes to a mapped file, and whether a new process has undone them.

The files that were written since this process started are read, without their holes, and so are a
few small ones. The modification time shows a write to any other.
"""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path

import xxhash

from stepmark.state.variables.clock_readings import clock_history

BLOCK_BYTES = 1 << 20
SMALL_FILE_BYTES = 4 << 20
"""The total size of the older files that are read. tmpfs may not record a write to a mapping."""
_WRITABLE_MAPPING = re.compile(rb"^(\w+)-(\w+) rw.s [^/\n]*(/(?!dev/|memfd:).*)", re.MULTILINE)
_ZERO_BLOCK = bytes(BLOCK_BYTES)
_START_TIME = time.time() - 1
"""A file's time comes from a coarser clock."""
Digests = dict[int, int]
"""By offset, of each block that is not zero."""


class MappedFiles:
    """The writable files that the undeclared variables map.

    Attributes:
        writes: By the variable's name and the file's index, the offset of a block that the loop
            has changed, and that block's initial digest.
        written_names: The variables whose files have changed since the loop began.
    """

    def __init__(self) -> None:
        self.writes: dict[str, tuple[int, int]] = {}
        self.written_names: set[str] = set()
        self._modification_times: dict[str, tuple[bytes, int]] = {}
        self._baselines: dict[str, tuple[bytes, Digests]] = {}

    def record_baselines(self, addresses: dict[str, list[int]]) -> list[str]:
        """Return the variables whose files lack the restored `writes`.

        Args:
            addresses: By the name of a variable, an address in each mapping that it reaches.
        """
        lost_names, mappings = [], _list_mappings() if addresses else []
        remaining_bytes = SMALL_FILE_BYTES
        for name, address_list in addresses.items():
            paths = (p for a in address_list for start, end, p in mappings if start <= a < end)
            for index, path in enumerate(dict.fromkeys(paths)):
                with _open_mapped_file(path) as descriptor:
                    if descriptor is None:
                        continue
                    if write := self.writes.get(key := f"{name}/{index}"):
                        offset, digest = write
                        lost_names += [name] * (_hash_block(descriptor, offset) == digest)
                        continue
                    status = os.fstat(descriptor)
                    write_time = status.st_mtime
                    is_new = write_time >= _START_TIME or clock_history.has_wall_time(write_time)
                    if is_new or status.st_size <= remaining_bytes:
                        remaining_bytes -= 0 if is_new else status.st_size
                        self._baselines[key] = path, _hash_blocks(descriptor)
                    else:
                        self._modification_times[key] = path, status.st_mtime_ns
        return lost_names

    def compare_files(self) -> dict[str, float]:
        """Extend `writes`. Return the CPU time for each variable whose file is unchanged."""
        seconds: dict[str, float] = {}
        for key, (path, initial) in list(self._baselines.items()):
            start_time = time.thread_time()
            with _open_mapped_file(path) as descriptor:
                digests = initial if descriptor is None else _hash_blocks(descriptor)
            if differences := digests.items() ^ initial.items():
                offset = min(differences)[0]
                self.writes[key] = offset, initial.get(offset, 0)
                del self._baselines[key]
            else:
                name = key.rpartition("/")[0]
                seconds[name] = seconds.get(name, 0) + time.thread_time() - start_time
        self.written_names.update(key.rpartition("/")[0] for key in self.writes)
        for key, (path, modification_time) in self._modification_times.items():
            with contextlib.suppress(OSError):  # It has been unlinked.
                if os.stat(path).st_mtime_ns != modification_time:
                    self.written_names.add(key.rpartition("/")[0])
        return seconds


def _list_mappings() -> list[tuple[int, int, bytes]]:
    mappings = _WRITABLE_MAPPING.findall(Path("/proc/self/maps").read_bytes())
    return [(int(start, 16), int(end, 16), path) for start, end, path in mappings]


@contextlib.contextmanager
def _open_mapped_file(path: bytes) -> Iterator[int | None]:
    """An `mmap` object keeps a descriptor, which also leads to a file that was unlinked."""
    for name in os.listdir(b"/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.readlink(link := b"/proc/self/fd/" + name) == path:
                path = link
                break
    with contextlib.ExitStack() as stack:
        descriptor = None
        with contextlib.suppress(OSError):
            descriptor = stack.enter_context(open(path, "rb")).fileno()
        yield descriptor


def _hash_blocks(descriptor: int) -> Digests:
    digests, offset = {}, 0
    with contextlib.suppress(OSError):  # ENXIO follows the last data.
        while True:
            offset = os.lseek(descriptor, offset, os.SEEK_DATA) // BLOCK_BYTES * BLOCK_BYTES
            if digest := _hash_block(descriptor, offset):
                digests[offset] = digest
            offset += BLOCK_BYTES
    return digests


def _hash_block(descriptor: int, offset: int) -> int:
    """Return 0 for zeros."""
    data = os.pread(descriptor, BLOCK_BYTES, offset)
    return 0 if _ZERO_BLOCK.startswith(data) else xxhash.xxh3_64_intdigest(data)
