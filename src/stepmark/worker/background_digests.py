"""Hashes tracked arrays for the reference digests while the next step runs."""

import ctypes
from collections.abc import Collection, Iterator

from stepmark.state.digests import Block, hash_block
from stepmark.state.memory.ranges import get_buffer_address
from stepmark.state.memory.write_tracking import get_interior_pages, read_memory


class ArrayChanged(Exception):
    """The step wrote to an array before it was hashed."""


class DeferredHasher:
    """scratch_address has room for one block. Afterwards the caller checks `ranges` for writes."""

    def __init__(self, scratch_address: int, tracked: Collection[Block]) -> None:
        self.ranges: list[Block] = []
        self._scratch_address = scratch_address
        self._tracked = tracked

    def defer_blocks(self, blocks: list[Block]) -> Iterator[int] | None:
        """Copy the partial pages at both ends now, and read the others on demand."""
        address, end = blocks[0][0], sum(blocks[-1])
        start, size = pages = get_interior_pages(address, end - address)
        if pages not in self._tracked:
            return None
        self.ranges.append(pages)
        head = ctypes.string_at(address, start - address)
        tail = ctypes.string_at(start + size, end - start - size)
        return self._hash_blocks(blocks, pages, head, tail)

    def _hash_blocks(
        self, blocks: list[Block], pages: Block, head: bytes, tail: bytes
    ) -> Iterator[int]:
        start, size = pages
        chunks = (
            (start - len(head), get_buffer_address(memoryview(head)), len(head)),
            (start, start, size),
            (start + size, get_buffer_address(memoryview(tail)), len(tail)),
        )
        for block_start, block_size in blocks:
            copies = []
            for origin, source, length in chunks:
                low, high = max(block_start, origin), min(block_start + block_size, origin + length)
                destination = self._scratch_address + low - block_start
                copies.append((destination, source + low - origin, max(0, high - low)))
            if not read_memory(copies):
                raise ArrayChanged
            yield hash_block((self._scratch_address, block_size))
