"""Reads verified byte ranges of any part of one checkpoint."""

import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, lru_cache, partial
from typing import TypeVar

from stepmark.parts.blocks import BLOCK_BYTES
from stepmark.parts.layout import FOOTER_BYTES, PartFooter, decode_footer
from stepmark.parts.ranges.objects import ObjectRanges
from stepmark.parts.ranges.part_map import ObjectRange, PartMap
from stepmark.quorum.record import Part, SharedContent, StoredObject

THREAD_COUNT = 4
"""More threads spend their time on passing the GIL. See journal/resharding.md."""
TASK_BYTES = 16 * BLOCK_BYTES
CACHED_BLOCK_COUNT = 128
"""A range seldom starts at a block, and the next one often needs the rest of its last block."""
CACHED_REMAINDER_COUNT = 16
Piece = tuple[ObjectRange, memoryview]
"""A range, and the buffer of its size that receives it."""
ResultT = TypeVar("ResultT")
RunTasks = Callable[[Sequence[Callable[[], ResultT]]], list[ResultT]]


def run_in_threads(tasks: Sequence[Callable[[], ResultT]]) -> list[ResultT]:
    if len(tasks) == 1:
        return [tasks[0]()]
    with ThreadPoolExecutor(THREAD_COUNT, "stepmark-ranges") as executor:
        return list(executor.map(lambda task: task(), tasks))


class CheckpointRanges:
    """Thread-safe. block_digests has the result of fetch_block_digests by each object's digest."""

    def __init__(
        self,
        parts: Sequence[Part],
        shared: Sequence[SharedContent],
        block_digests: Mapping[bytes, bytes],
        objects: ObjectRanges,
        run_tasks: RunTasks[None] = run_in_threads,
    ) -> None:
        self.rank_count = len(parts)
        self._parts = parts
        self._shared = shared
        self._block_digests = block_digests
        self._objects = objects
        self._run_tasks = run_tasks
        self._get_map = cache(self._create_map)
        self._get_block = lru_cache(CACHED_BLOCK_COUNT)(self._read_block)
        self._get_remainder = lru_cache(CACHED_REMAINDER_COUNT)(self._decompress_object)

    def read_footer(self, rank: int) -> PartFooter:
        size, footer = self._parts[rank].size, memoryview(bytearray(FOOTER_BYTES))
        self.read_into(rank, size - FOOTER_BYTES, footer)
        return decode_footer(footer, size)

    def get_state_size(self, rank: int) -> int:
        return self.read_footer(rank).state_size

    def read_into(self, rank: int, offset: int, target: memoryview) -> None:
        self.read_ranges(rank, [(offset, target)])

    def read_ranges(self, rank: int, ranges: Iterable[tuple[int, memoryview]]) -> None:
        """Fill each contiguous target with the bytes of rank's part from its offset on."""
        pieces: dict[tuple[StoredObject, bool], list[Piece]] = defaultdict(list)
        for offset, view in ranges:
            target = view.cast("B") if view.nbytes else memoryview(b"")
            for source in _split_ranges(self._get_map(rank).locate_range(offset, len(target))):
                pieces[source.stored, source.is_compressed].append((source, target[: source.size]))
                target = target[source.size :]
        groups = (group for each in pieces.values() for group in _group_pieces(each))
        self._run_tasks([partial(self._read_pieces, group) for group in groups])

    def are_ranges_equal(
        self, rank: int, offset: int, other_rank: int, other_offset: int, size: int
    ) -> bool:
        """Bytes that the checkpoint stores once for both ranks are not read."""
        differences: list[ObjectRange] = []

        def compare_ranges(first: ObjectRange, second: ObjectRange) -> None:
            if not differences and self._read_copy(first) != self._read_copy(second):
                differences.append(first)

        tasks = []
        for own in _split_ranges(self._get_map(rank).locate_range(offset, size)):
            start = 0
            for other in self._get_map(other_rank).locate_range(other_offset, own.size):
                if (first := own.select_range(start, start + other.size)) != other:
                    tasks.append(partial(compare_ranges, first, other))
                start += other.size
            other_offset += own.size
        self._run_tasks(tasks)
        return not differences

    def _create_map(self, rank: int) -> PartMap:
        part = self._parts[rank]
        return PartMap(part, [self._shared[reference.content_index] for reference in part.shared])

    def _read_copy(self, source: ObjectRange) -> bytearray:
        data = bytearray(source.size)
        self._read_range(source, memoryview(data))
        return data

    def _read_pieces(self, pieces: list[Piece]) -> None:
        """One request for all their blocks costs less than one for each partial block."""
        first, end = pieces[0][0], max(source.offset + source.size for source, _ in pieces)
        start = first.offset - first.offset % BLOCK_BYTES
        size = min(end + -end % BLOCK_BYTES, first.stored.size) - start
        if first.is_compressed or size <= 2 * BLOCK_BYTES or size == first.size:
            for source, target in pieces:
                self._read_range(source, target)
            return
        self._read_blocks(first.stored, start // BLOCK_BYTES, blocks := memoryview(bytearray(size)))
        for source, target in pieces:
            target[:] = blocks[source.offset - start : source.offset - start + source.size]

    def _read_range(self, source: ObjectRange, target: memoryview) -> None:
        stored, offset = source.stored, source.offset
        if source.is_compressed:
            target[:] = self._get_remainder(stored)[offset : offset + len(target)]
            return
        while target:
            index, start = divmod(offset, BLOCK_BYTES)
            if start or len(target) < BLOCK_BYTES:
                size = min(len(target), BLOCK_BYTES - start)
                target[:size] = self._get_block(stored, index)[start : start + size]
            else:
                size = len(target) - len(target) % BLOCK_BYTES
                self._read_blocks(stored, index, target[:size])
            offset, target = offset + size, target[size:]

    def _read_block(self, stored: StoredObject, index: int) -> memoryview:
        block = memoryview(bytearray(min(BLOCK_BYTES, stored.size - index * BLOCK_BYTES)))
        self._read_blocks(stored, index, block)
        return block

    def _decompress_object(self, stored: StoredObject) -> memoryview:
        self._read_blocks(stored, 0, data := memoryview(bytearray(stored.size)))
        return memoryview(zlib.decompress(data))

    def _read_blocks(self, stored: StoredObject, index: int, target: memoryview) -> None:
        self._objects.read_blocks(stored, self._block_digests[stored.digest], index, target)


def _group_pieces(pieces: list[Piece]) -> list[list[Piece]]:
    """A group needs consecutive blocks of one object, between two multiples of TASK_BYTES."""
    groups: list[list[Piece]] = []
    task_index = last_block = -1
    for source, target in sorted(pieces, key=lambda piece: piece[0].offset):
        if (
            source.offset // TASK_BYTES > task_index
            or source.offset // BLOCK_BYTES > last_block + 1
        ):
            groups.append([])
        groups[-1].append((source, target))
        task_index = source.offset // TASK_BYTES
        last_block = max(last_block, (source.offset + source.size - 1) // BLOCK_BYTES)
    return groups


def _split_ranges(sources: Iterable[ObjectRange]) -> Iterator[ObjectRange]:
    """Divide them at each multiple of TASK_BYTES in their objects."""
    for source in sources:
        for start in range(-(source.offset % TASK_BYTES), source.size, TASK_BYTES):
            yield source.select_range(max(0, start), start + TASK_BYTES)
