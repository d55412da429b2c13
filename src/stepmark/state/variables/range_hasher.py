"""Hashes the arrays of a job's variables, and skips those that the kernel reports as unwritten."""

import re
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from msgspec.structs import astuple

from stepmark.state.digests import hash_block
from stepmark.state.memory.ranges import describe_array, get_layout
from stepmark.state.memory.write_tracking import (
    WriteTracker,
    get_whole_pages,
    may_have_pinned_pages,
)

_MINIMUM_TRACKED_BYTES = 256 << 10
_MINIMUM_FILE_BYTES = 16 << 20
_FILE_MAPPING = re.compile(rb"^(\w+)-(\w+) (?:r-..|...s) [^/\n]*/(?!dev/|memfd:)", re.MULTILINE)


class RangeHasher:
    """A range is tracked once two digests were equal, because tracking slows the writes to it."""

    def __init__(self) -> None:
        self._tracker: WriteTracker | None = None
        self._digests: dict[tuple[int, int], int] = {}
        self._tracked: set[tuple[int, int]] = set()

    def hash_array(self, value: Any) -> object:
        """Cover an array, or a tensor and its gradient. Return None for any other value."""
        if issubclass(type(value), np.ndarray) and type(value) is not np.memmap:
            value = np.asarray(value)
        if type(value) is np.ndarray and value.dtype.kind in "OT":
            return xxhash.xxh3_64_intdigest(value.tobytes())
        if (found := describe_array(value)) is None:
            return None
        node, address = found
        low, high, _ = get_layout(node)
        data = self._hash_range(address + low, high - low)
        return astuple(node), data, self.hash_array(getattr(value, "grad", None))

    def end_snapshot(self) -> None:
        if self._tracker and may_have_pinned_pages():
            self._stop_tracking()

    def _hash_range(self, address: int, size: int) -> object:
        if size < _MINIMUM_TRACKED_BYTES:
            return hash_block((address, size))
        pages = get_whole_pages(address, size)
        head, tail = pages[0] - address, address + size - sum(pages)
        if size >= _MINIMUM_FILE_BYTES and pages not in self._digests and _is_in_file(address):
            return address
        edges = hash_block((address, head)), hash_block((address + size - tail, tail))
        return edges, self._hash_pages(pages)

    def _hash_pages(self, pages: tuple[int, int]) -> int:
        with suppress(OSError):
            if self._tracker and pages in self._tracked and self._tracker.is_unchanged(*pages):
                return self._digests[pages]
        previous, self._digests[pages] = self._digests.get(pages), hash_block(pages)
        is_equal = previous == self._digests[pages]
        if pages in self._tracked and not is_equal:
            self._stop_tracking()
        # Tracking a range would erase the record of writes to one that overlaps it.
        elif is_equal and not any(t[0] < sum(pages) and pages[0] < sum(t) for t in self._tracked):
            with suppress(OSError):
                self._tracker = self._tracker or WriteTracker()
                self._tracker.track(*pages)
                self._tracked.add(pages)
        return self._digests[pages]

    def _stop_tracking(self) -> None:
        if self._tracker:
            self._tracker.close()
        self._tracker, self._tracked = None, set()


def _is_in_file(address: int) -> bool:
    """Whether it is in a read-only or shared mapping of a file, which may exceed the memory."""
    mappings = _FILE_MAPPING.findall(Path("/proc/self/maps").read_bytes())
    return any(int(start, 16) <= address < int(end, 16) for start, end in mappings)
