"""Hashes tracked arrays for the reference digests while the next step runs."""

import ctypes
from collections.abc import Collection, Iterator

import xxhash

from stepmark.state.digests import Block
from stepmark.state.memory.ranges import get_buffer_address
from stepmark.state.memory.write_tracking import WriteTracker, get_whole_pages, read_memory


class ArrayChanged(Exception):
    """The step wrote to an array before it was hashed."""


def defer_blocks(
    tracker: WriteTracker, tracked: Collection[Block], blocks: list[Block]
) -> Iterator[int] | None:
    """Copy the partial pages at both ends now, and read the others when the digests are needed."""
    address, end = blocks[0][0], sum(blocks[-1])
    start, size = pages = get_whole_pages(address, end - address)
    if pages not in tracked:
        return None
    head = ctypes.string_at(address, start - address)
    tail = ctypes.string_at(start + size, end - start - size)

    def hash_blocks() -> Iterator[int]:
        scratch = memoryview(bytearray(blocks[0][1]))
        for block_start, block_size in blocks:
            low, high = max(block_start, start), min(block_start + block_size, start + size)
            if not read_memory([(get_buffer_address(scratch), low, high - low)]):
                raise ArrayChanged
            hasher = xxhash.xxh3_64(head if block_start == address else b"")
            hasher.update(scratch[: max(0, high - low)])
            offset = block_start - start - size
            hasher.update(tail[max(0, offset) : max(0, offset + block_size)])
            yield hasher.intdigest()
        if not tracker.is_unchanged(*pages):
            raise ArrayChanged

    return hash_blocks()
