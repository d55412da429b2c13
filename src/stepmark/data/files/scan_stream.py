"""Reads a shard once, in large requests, for both its parser and the digests of its blocks."""

import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO

import xxhash

from stepmark.data.files.compression import SeekableStream, is_compressed, open_stream
from stepmark.data.files.file_reader import FileReader
from stepmark.data.index.shard_index import Block

_MAX_PAGE_COUNT = 2
# Of the concurrent scans, only the holder of this lock keeps more than _MAX_PAGE_COUNT pages.
_large_record_lock = threading.Lock()


class ScanStream(SeekableStream):
    """Keeps the pages that were read until add_records has passed them.

    Attributes:
        block_start: The offset of the open block, or None.
        record_count: The number of records in the open block.
    """

    def __init__(self, reader: FileReader, decompressed: IO[bytes] | None = None) -> None:
        super().__init__(sys.maxsize if decompressed else reader.file.size)
        self.blocks: list[Block] = []
        self.block_start: int | None = None
        self.record_count = 0
        self.is_compressed = decompressed is not None
        self._block_end = 0
        self._hasher = xxhash.xxh3_64()
        self._reader = reader
        self._page_bytes = reader.scan_chunk_bytes
        self._decompressed = decompressed
        self._pages: dict[int, memoryview] = {}
        self._decompressed_page_count = 0
        self._has_lock = False

    def read(self, size: int = -1) -> bytes:
        data = self.read_range(self.position, size)
        self.position += len(data)
        return data

    def read_range(self, offset: int, length: int) -> bytes:
        return b"".join(self.slice_pages(offset, offset + length))

    def add_records(self, start: int, end: int, record_count: int) -> None:
        """Extend the open block to `end`, or open one at `start`."""
        if self.block_start is None:
            self.block_start = self._block_end = start
        for data in self.slice_pages(self._block_end, end):
            self._hasher.update(data)
        self._block_end = end
        self.record_count += record_count
        if len(self._pages) > 1:
            self._release_pages(end // self._page_bytes)

    def end_block(self) -> None:
        """Append the open block to `blocks`, unless it has no records."""
        if (start := self.block_start) is not None and self.record_count:
            digest = self._hasher.intdigest()
            self.blocks.append((start, self._block_end - start, self.record_count, digest))
            self.block_start, self.record_count = None, 0
            self._hasher.reset()

    def close(self) -> None:
        self._release_pages(sys.maxsize)

    def _release_pages(self, stop: int) -> None:
        self._pages = {index: page for index, page in self._pages.items() if index >= stop}
        if self._has_lock and len(self._pages) <= _MAX_PAGE_COUNT:
            self._has_lock = False
            _large_record_lock.release()

    def slice_pages(self, start: int, end: int) -> Iterator[memoryview]:
        while start < min(end, self._size):
            index, offset = divmod(start, self._page_bytes)
            if index in self._pages:
                data = self._pages[index][offset : offset + end - start]
                start += len(data)
                yield data
            else:
                self._load_page(index)

    def _load_page(self, index: int) -> None:
        """A compressed file cannot seek, so its next page is loaded, whatever `index` is."""
        if len(self._pages) >= _MAX_PAGE_COUNT and not self._has_lock:
            self._has_lock = _large_record_lock.acquire()
        if self._decompressed:
            index = self._decompressed_page_count
            self._decompressed_page_count += 1
            data = self._decompressed.read(self._page_bytes)
        else:
            data = self._reader.read_range(index * self._page_bytes, self._page_bytes)
        if len(data) < self._page_bytes:
            self._size = index * self._page_bytes + len(data)
        self._pages[index] = memoryview(data)


@contextmanager
def open_scan_stream(reader: FileReader) -> Iterator[ScanStream]:
    """Like ScanStream(reader), but a compressed file is decompressed."""
    with ScanStream(reader) as plain_stream:
        if not is_compressed(reader, plain_stream.read_range):  # The scan reuses that page.
            yield plain_stream
            return
    with open_stream(reader) as stream, ScanStream(reader, stream) as scan_stream:
        yield scan_stream
