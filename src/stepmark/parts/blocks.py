"""An object as a sequence of blocks in a buffer: digests, and the blocks that changed."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import xxhash

from stepmark.errors import CorruptionError

BLOCK_BYTES = 256 << 10
DIGEST_TASK_BYTES = 2048 * BLOCK_BYTES
CHANGED_BUFFER_ERROR = "a buffer was corrupted: it changed after it was sealed"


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

    def iterate_verified(self, start: int, end: int, digests: Sequence[bytes]) -> Iterator[bytes]:
        """Yield copies of bytes start to end. Raises CorruptionError unless digests match."""
        for offset in range(start - start % BLOCK_BYTES, end, BLOCK_BYTES):
            block = bytes(self.read_range(offset, offset + BLOCK_BYTES))
            if xxhash.xxh3_128_digest(block) != digests[offset // BLOCK_BYTES]:
                raise CorruptionError(f"{CHANGED_BUFFER_ERROR}, in the block at offset={offset}")
            yield block[max(0, start - offset) : end - offset]


class BlockHasher:
    """Computes the digest of an object from its ranges, which may arrive in any order."""

    def __init__(self) -> None:
        self._digests: dict[int, bytes] = {}
        """Of complete blocks, by the offset of their end."""
        self._hashers: dict[int, xxhash.xxh3_128] = {}
        """Of incomplete blocks, by the offset of their next byte."""
        self._deferred: dict[int, bytes] = {}
        """Bytes that arrived before the preceding bytes of their block, by offset."""

    def update(self, offset: int, data: memoryview) -> None:
        while data:
            size = min(len(data), BLOCK_BYTES - offset % BLOCK_BYTES)
            self._update_block(offset, data[:size])
            offset, data = offset + size, data[size:]

    def compute_digest(self) -> bytes:
        digests = self._digests | {end: hasher.digest() for end, hasher in self._hashers.items()}
        return combine_digests([digests[end] for end in sorted(digests)])

    def _update_block(self, offset: int, data: bytes | memoryview) -> None:
        hasher = self._hashers.pop(offset, None) if offset % BLOCK_BYTES else xxhash.xxh3_128()
        if hasher is None:
            self._deferred[offset] = bytes(data)
            return
        hasher.update(data)
        if (end := offset + len(data)) % BLOCK_BYTES == 0:
            self._digests[end] = hasher.digest()
            return
        self._hashers[end] = hasher
        if end in self._deferred:
            self._update_block(end, self._deferred.pop(end))


def compute_digests_in_threads(buffer: memoryview, thread_count: int) -> list[bytes]:
    """Return the digests of buffer's blocks. xxhash releases the GIL."""
    starts = range(0, len(buffer), DIGEST_TASK_BYTES)
    if min(thread_count, len(starts)) < 2:
        return BlockView(buffer).compute_block_digests()
    views = [BlockView(buffer[start : start + DIGEST_TASK_BYTES]) for start in starts]
    with ThreadPoolExecutor(thread_count) as executor:
        return [d for run in executor.map(BlockView.compute_block_digests, views) for d in run]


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
