"""Verified range reads of one shard file."""

import threading
from concurrent.futures import CancelledError
from dataclasses import dataclass
from typing import Any

import xxhash
from msgspec import Struct

from stepmark.data.files.shard_files import Ranges, ShardFile, ShardFiles
from stepmark.data.index.shard_index import Block, Shard
from stepmark.errors import DataError

SCAN_CHUNK_BYTES = 4 * 2**20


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

    @property
    def scan_chunk_bytes(self) -> int:
        """The size of one read of a scan. A remote request has a high fixed cost."""
        return 2 * SCAN_CHUNK_BYTES if self.files.is_remote else SCAN_CHUNK_BYTES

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
        hasher, chunk_bytes = xxhash.xxh3_64(), self.scan_chunk_bytes
        for offset, length in ranges:
            for start in range(0, length, chunk_bytes):
                hasher.update(self.read_range(offset + start, min(chunk_bytes, length - start)))
        return hasher.intdigest()

    def read_block(self, block: Block, ranges: Ranges | None = None) -> bytes:
        """Return the bytes of `block`, which may consist of `ranges`, if its digest matches."""
        return self.verify_block(block, self.read_ranges(ranges or [block[:2]]))

    def verify_block(self, block: Block, data: bytes) -> bytes:
        offset, length, _, digest = block
        if xxhash.xxh3_64_intdigest(data) != digest:
            raise DataError(
                f"{self.path!r} changed after it was indexed: bytes {offset} to {offset + length} "
                "do not match their digest. Restore the file to continue this job. If it is "
                "unchanged, the machine that indexed it has a different copy."
            )
        return data


class LoadedBlock(Struct):
    """A block's verified bytes, their origin, and the `details` from FileDataset.locate_block."""

    reader: FileReader
    schema: bytes
    shard: Shard
    index: int
    offset: int
    record_count: int
    data: bytes
    details: Any
