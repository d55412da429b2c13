"""Unlinked files for the data that a coordinator seldom reads. They end with its process."""

import os
import tempfile
import weakref
from collections.abc import Callable
from functools import partial
from pathlib import Path

import xxhash

from stepmark.files import check_free_space
from stepmark.quorum.manifests.spooled import keep_in_memory

SEGMENT_BYTES = 64 << 20


class _Segment:
    """Its disk space is freed once nothing refers to any of its contents."""

    def __init__(self, directory: str) -> None:
        self.size = 0
        with tempfile.TemporaryFile(dir=directory) as file:
            self.descriptor = os.dup(file.fileno())
        weakref.finalize(self, os.close, self.descriptor)


class DiskSpool:
    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._segment: _Segment | None = None

    def store_content(self, content: bytes) -> Callable[[], bytes]:
        """Content that the disk does not take stays in memory."""
        try:
            check_free_space(Path(self._directory), len(content), "a manifest")
            if self._segment is None or self._segment.size >= SEGMENT_BYTES:
                self._segment = _Segment(self._directory)
            segment, offset = self._segment, self._segment.size
            if os.pwrite(segment.descriptor, content, offset) < len(content):
                return keep_in_memory(content)
        except OSError:
            return keep_in_memory(content)
        segment.size += len(content)
        return partial(_read_content, segment, offset, len(content), xxhash.xxh3_64_digest(content))


def _read_content(segment: _Segment, offset: int, size: int, checksum: bytes) -> bytes:
    """An error ends the coordinator. Its successor fetches the files from the storage nodes."""
    content = os.pread(segment.descriptor, size, offset)
    if xxhash.xxh3_64_digest(content) != checksum:
        raise RuntimeError(f"the spooled manifest at offset={offset} does not match its checksum")
    return content
