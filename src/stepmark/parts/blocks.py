"""An object as a sequence of blocks in a buffer: digests, and the blocks that changed."""

from collections.abc import Sequence

import xxhash

BLOCK_BYTES = 256 << 10


class BlockView:
    """The bytes of an object in memory: here, all of buffer."""

    def __init__(self, buffer: memoryview) -> None:
        self._buffer = buffer
        self.size = len(buffer)

    def list_ranges(self, start: int, end: int) -> list[memoryview]:
        """Return the memory that holds bytes start to end. Bytes past `size` are left out."""
        return [self._buffer[start:end]] if start < min(end, self.size) else []

    def read_range(self, start: int, end: int) -> memoryview:
        """Return bytes start to end, which are copied only if they are scattered."""
        ranges = self.list_ranges(start, end)
        return ranges[0] if len(ranges) == 1 else memoryview(b"".join(ranges))

    def compute_block_digests(self) -> list[bytes]:
        return [
            xxhash.xxh3_128_digest(self.read_range(start, start + BLOCK_BYTES))
            for start in range(0, self.size, BLOCK_BYTES)
        ]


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
