"""Finds the stored objects that hold a byte range of a part."""

import bisect
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from stepmark.parts.blocks import BLOCK_BYTES, decode_bitmap
from stepmark.parts.extents import find_remainder, locate_shares
from stepmark.quorum.record import Part, Share, SharedContent, StoredObject


class ObjectRange(NamedTuple):
    stored: StoredObject
    offset: int
    size: int
    is_compressed: bool = False
    """Whether offset and size refer to the object's decompressed content."""

    def select_range(self, start: int, end: int) -> "ObjectRange":
        return self._replace(offset=self.offset + start, size=min(end, self.size) - start)


class PartMap:
    def __init__(self, part: Part, contents: Sequence[SharedContent]) -> None:
        self._size = part.size
        located: dict[int, ObjectRange] = {}
        shares = [(part, find_remainder(part.size, part.shared)), *locate_shares(part, contents)]
        for share, extents in shares:
            position = 0
            for source in _list_sources(share, extents.size):
                source = source._replace(is_compressed=share is part and part.is_compressed)
                first = position
                for start, end in extents.locate_range(first, first + source.size):
                    offset = position - first
                    located[start] = source.select_range(offset, offset + end - start)
                    position += end - start
        self._starts = sorted(located)
        self._ranges = [located[start] for start in self._starts]

    def locate_range(self, offset: int, size: int) -> Iterator[ObjectRange]:
        """Yield the ranges whose concatenation is size bytes of the part from offset on."""
        if not 0 <= offset <= offset + size <= self._size:
            raise ValueError(f"offset={offset} and size={size} exceed a part of {self._size} bytes")
        index, end = bisect.bisect_right(self._starts, offset) - 1, offset + size
        while offset < end:
            start = self._starts[index]
            yield (found := self._ranges[index].select_range(offset - start, end - start))
            offset, index = offset + found.size, index + 1


def _list_sources(share: Share, size: int) -> Iterator[ObjectRange]:
    """Yield the ranges of the base and the delta whose concatenation is the share's size bytes."""
    if share.delta is None:
        yield ObjectRange(share.base, 0, size)
        return
    changed, delta_offset = set(decode_bitmap(share.changed_blocks)), 0
    for is_changed, run in groupby(range(-(-size // BLOCK_BYTES)), changed.__contains__):
        indexes = list(run)
        start = indexes[0] * BLOCK_BYTES
        run_size = min(len(indexes) * BLOCK_BYTES, size - start)
        if is_changed:
            yield ObjectRange(share.delta, delta_offset, run_size)
            delta_offset += run_size
        else:
            yield ObjectRange(share.base, start, run_size)
