"""Byte strings that are scattered over a buffer."""

import bisect
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate

import xxhash

from stepmark.parts.blocks import BLOCK_BYTES, BlockView
from stepmark.quorum.record import Extent, Part, Share, SharedContent, SharedReference


class ExtentList:
    """The concatenation of extents of a buffer. Adjacent extents are merged."""

    def __init__(self, extents: Iterable[Extent]) -> None:
        merged: list[Extent] = []
        for start, end in extents:
            if merged and merged[-1][1] == start:
                merged[-1] = (merged[-1][0], end)
            elif start < end:
                merged.append((start, end))
        self.extents = tuple(merged)
        self._offsets = [0, *accumulate(end - start for start, end in merged)]
        self.size = self._offsets[-1]

    def locate_range(self, start: int, end: int) -> Iterator[Extent]:
        """Yield the extents that hold bytes start to end. Bytes past `size` are left out."""
        index = bisect.bisect_right(self._offsets, start) - 1
        while start < min(end, self.size):
            shift = self.extents[index][0] - self._offsets[index]
            index += 1
            yield start + shift, min(end, self._offsets[index]) + shift
            start = self._offsets[index]

    def select_range(self, start: int, end: int) -> "ExtentList":
        return ExtentList(self.locate_range(start, end))

    def select_blocks(self, indexes: Iterable[int]) -> "ExtentList":
        starts = (index * BLOCK_BYTES for index in indexes)
        return ExtentList(e for s in starts for e in self.locate_range(s, s + BLOCK_BYTES))

    def create_view(self, buffer: memoryview) -> BlockView:
        if len(self.extents) == 1:
            return BlockView(buffer[slice(*self.extents[0])])
        return _ScatteredView(buffer, self)

    def scatter_bytes(self, data: bytes, buffer: memoryview) -> None:
        for offset, (start, end) in zip(self._offsets, self.extents, strict=False):
            buffer[start:end] = data[offset : offset + end - start]

    def read_verified(self, buffer: memoryview, digests: Sequence[bytes]) -> bytes:
        """Raises CorruptionError unless the buffer's blocks that it reads still have digests."""
        view = BlockView(buffer)
        return b"".join(data for e in self.extents for data in view.iterate_verified(*e, digests))

    def derive_block_digests(self, buffer: memoryview, digests: Sequence[bytes]) -> list[bytes]:
        """digests are those of the buffer's blocks. Only other blocks are hashed."""
        if self.extents == ((0, len(buffer)),):
            return list(digests)
        derived = []
        for offset in range(0, self.size, BLOCK_BYTES):
            extents = list(self.locate_range(offset, offset + BLOCK_BYTES))
            index = extents[0][0] // BLOCK_BYTES
            if extents[0] == (index * BLOCK_BYTES, (index + 1) * BLOCK_BYTES):
                derived.append(digests[index])
            else:
                data = ExtentList(extents).read_verified(buffer, digests)
                derived.append(xxhash.xxh3_128_digest(data))
        return derived


class _ScatteredView(BlockView):
    def __init__(self, buffer: memoryview, extents: ExtentList) -> None:
        super().__init__(buffer)
        self._extents = extents
        self.size = extents.size

    def list_ranges(self, start: int, end: int) -> list[memoryview]:
        return [self._buffer[slice(*extent)] for extent in self._extents.locate_range(start, end)]


def locate_shares(part: Part, contents: Sequence[SharedContent]) -> list[tuple[Share, ExtentList]]:
    """Return each share of contents, which part refers to, with its location in the part."""
    located = []
    for reference, content in zip(part.shared, contents, strict=True):
        extents, offset = ExtentList(reference.extents), 0
        for share in content:
            located.append((share, extents.select_range(offset, offset + share.size)))
            offset += share.size
    return located


def find_remainder(part_size: int, references: Iterable[SharedReference]) -> ExtentList:
    """Return the bytes of a part that no reference covers.

    Whole blocks come first, so that they keep their digests and, for a delta, their indexes.
    """
    shared = sorted(extent for reference in references for extent in reference.extents)
    blocks, edges, start = [], [], 0
    for end, next_start in (*shared, (part_size, part_size)):
        first = min(end, start + -start % BLOCK_BYTES)
        last = max(first, end - end % BLOCK_BYTES)
        blocks.append((first, last))
        edges += [(start, first), (last, end)]
        start = next_start
    return ExtentList(blocks + edges)
