"""An object as a sequence of blocks in a buffer: digests, and the blocks that changed."""

from collections.abc import Iterator, Sequence

import xxhash

BLOCK_BYTES = 256 << 10


class BlockView:
    """The concatenation of the blocks of buffer that indexes selects; by default all of them."""

    def __init__(self, buffer: memoryview, indexes: Sequence[int] | None = None) -> None:
        self._buffer = buffer
        self._indexes = indexes
        self.size = len(buffer) if indexes is None else sum(map(len, self._iterate_blocks()))

    def list_ranges(self, start: int, end: int) -> list[memoryview]:
        """Return the memory that holds bytes start to end. Bytes past `size` are left out."""
        end = min(end, self.size)
        if self._indexes is None:
            return [self._buffer[start:end]] if start < end else []
        ranges = []
        while start < end:
            position, offset = divmod(start, BLOCK_BYTES)
            first = self._indexes[position] * BLOCK_BYTES + offset
            ranges.append(self._buffer[first : first + min(end - start, BLOCK_BYTES - offset)])
            start += len(ranges[-1])
        return ranges

    def compute_block_digests(self) -> list[bytes]:
        return [xxhash.xxh3_128_digest(block) for block in self._iterate_blocks()]

    def _iterate_blocks(self) -> Iterator[memoryview]:
        all_indexes = range(-(-len(self._buffer) // BLOCK_BYTES))
        for index in all_indexes if self._indexes is None else self._indexes:
            yield self._buffer[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]


def combine_digests(block_digests: Sequence[bytes]) -> bytes:
    """Return the digest of an object, which does not depend on how it is coded."""
    return xxhash.xxh3_128_digest(b"".join(block_digests))


def find_changed_blocks(base_digests: Sequence[bytes], digests: Sequence[bytes]) -> list[int]:
    return [
        index
        for index, digest in enumerate(digests)
        if index >= len(base_digests) or digest != base_digests[index]
    ]


def encode_bitmap(indexes: Sequence[int]) -> bytes:
    bits = sum(1 << index for index in indexes)
    return bits.to_bytes(-(-bits.bit_length() // 8), "little")


def decode_bitmap(bitmap: bytes) -> list[int]:
    return [index for index in range(8 * len(bitmap)) if bitmap[index // 8] >> index % 8 & 1]
