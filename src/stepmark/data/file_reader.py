"""Verified range reads of one shard file."""

import io
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError
from dataclasses import dataclass
from itertools import islice
from typing import Any

import xxhash

from stepmark.data.index import Block, Shard
from stepmark.data.shard_files import Ranges, ShardFile, ShardFiles
from stepmark.errors import DataError

SCAN_CHUNK_BYTES = 4 * 2**20
_BLOCK_REQUEST_COUNT = 4
LARGE_READ_BYTES = _BLOCK_REQUEST_COUNT * SCAN_CHUNK_BYTES


@dataclass(slots=True)
class FileReader:
    """Range reads of one shard file."""

    files: ShardFiles
    file: ShardFile
    cancelled: threading.Event
    read_bytes: int = 0

    @property
    def path(self) -> str:
        return self.files.get_path(self.file.name)

    def read_range(self, offset: int, length: int) -> bytes:
        """Return `length` bytes, or fewer at the end of the file."""
        return self.read_ranges([(offset, min(length, self.file.size - offset))])

    def read_ranges(self, ranges: Ranges) -> bytes:
        if self.cancelled.is_set():
            raise CancelledError
        data = self.files.read_ranges(self.file, ranges, self.cancelled) if ranges else b""
        self.read_bytes += len(data)
        return data

    def compute_digest(self, ranges: Ranges) -> int:
        """Return the digest of a block that consists of `ranges`, without holding all of it."""
        hasher = xxhash.xxh3_64()
        for offset, length in _split_ranges(ranges):
            hasher.update(self.read_range(offset, length))
        return hasher.intdigest()

    def read_block(self, block: Block, ranges: Ranges | None = None) -> bytes:
        """Return the bytes of `block`, which may consist of `ranges`, if its digest matches."""
        ranges = ranges or [block[:2]]
        if block[1] <= SCAN_CHUNK_BYTES or not self.files.is_remote:
            return self.verify_block(block, self.read_ranges(ranges))
        # A client holds up to three copies of a response, so the requests are kept small.
        buffer, pieces = io.BytesIO(), _split_ranges(ranges)
        while requests := [[piece] for piece in islice(pieces, _BLOCK_REQUEST_COUNT)]:
            buffer.writelines(self.files.map_calls(self.read_ranges, requests))
        return self.verify_block(block, buffer.getvalue())

    def verify_block(self, block: Block, data: bytes) -> bytes:
        offset, length, _, digest = block
        if xxhash.xxh3_64_intdigest(data) != digest:
            raise DataError(
                f"{self.path!r} changed after it was indexed: bytes {offset} to {offset + length} "
                "do not match their digest. Restore the file to continue this job."
            )
        return data


def _split_ranges(ranges: Ranges) -> Iterator[tuple[int, int]]:
    for offset, length in ranges:
        for start in range(0, length, SCAN_CHUNK_BYTES):
            yield offset + start, min(SCAN_CHUNK_BYTES, length - start)


@dataclass(slots=True)
class LoadedBlock:
    """A block's verified bytes, their origin, and the `details` from FileDataset.locate_block."""

    reader: FileReader
    schema: bytes
    shard: Shard
    index: int
    offset: int
    record_count: int
    data: bytes
    details: Any
