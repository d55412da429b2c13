"""Finds the units that several ranks hold. Loops over all ranks' units run inside builtins."""

import operator
import struct
from collections import Counter, defaultdict
from collections.abc import Generator, Iterator, Mapping, Sequence
from itertools import chain, count, groupby
from typing import NamedTuple

from stepmark.parts.units import (
    SAMPLE_ITEM_BYTES,
    UNIT_ID_BYTES,
    digest_unit_ids,
    get_unit_size,
    remove_pages,
)
from stepmark.quorum.record import Extent

MAX_CONTENTS_PER_RANK = 4
MAX_RANGES_PER_CONTENT = 64
"""These two limits bound the size of a manifest."""


class EqualRanks(NamedTuple):
    """Ranks whose units are equal, except perhaps for their pages."""

    listed: Sequence[int]
    """They report the ids of their units."""
    unlisted: Sequence[int] = ()


class CommonContent(NamedTuple):
    size: int
    unit_ranges: dict[int, tuple[Extent, ...]]
    """By rank, the ranges of indexes of its units whose concatenation is the content."""
    presumed_ranges: dict[int, tuple[Extent, ...]]
    """The same for the ranks that must first compare those units with ids_digest."""
    ids_digest: bytes


class _UnitList(NamedTuple):
    ranks: Sequence[int]
    """Each is known to have these units."""
    encoded_ids: bytes


class _ListSet(NamedTuple):
    """A linked list of indexes of unit lists. A bit mask would grow with the world size."""

    parent: int
    """The index of the set without list_index. Set 0 is empty."""
    list_index: int
    rank_count: int


def find_similar_ranks(samples: Mapping[int, bytes]) -> list[int]:
    rank_counts = Counter(samples.values())
    items = {sample: _split_items(sample, SAMPLE_ITEM_BYTES) for sample in rank_counts}
    seen: set[bytes] = set()
    repeated: set[bytes] = set()
    for sample_items in items.values():
        repeated.update(seen.intersection(sample_items))
        seen.update(sample_items)
    similar = {s for s in items if rank_counts[s] > 1 or not repeated.isdisjoint(items[s])}
    return [rank for rank, sample in samples.items() if sample in similar]


def find_common_contents(
    groups: Sequence[EqualRanks], unit_ids: Mapping[int, bytes], minimum_saving: int
) -> Generator[int, None, list[CommonContent]]:
    """Return disjoint contents, each of which saves at least minimum_saving bytes.

    unit_ids has those of the listed ranks. Each step yields how many ids it has processed.
    """
    lists = [_UnitList((rank,), unit_ids[rank]) for group in groups for rank in group.listed]
    large_groups = {group.listed[0]: group for group in groups if group.unlisted}
    for rank, group in large_groups.items():
        lists.append(_UnitList(group.unlisted, remove_pages(unit_ids[rank])))
        yield len(unit_ids[rank]) // UNIT_ID_BYTES
    sets, ids_by_set = yield from _group_by_lists(lists)
    sizes = {index: sum(map(get_unit_size, ids)) for index, ids in ids_by_set.items()}
    contents = []
    content_counts: Counter[int] = Counter()
    unlisted_count = sum(len(group.unlisted) for group in large_groups.values())
    for index in sorted(sizes, key=lambda index: -sizes[index] * (sets[index].rank_count - 1)):
        size, ids = sizes[index], ids_by_set[index]
        if size * (sets[index].rank_count + unlisted_count - 1) < minimum_saving:
            continue
        unit_ranges: dict[int, tuple[Extent, ...]] = {}
        for ranks, encoded_ids in map(lists.__getitem__, _iterate_list_indexes(sets, index)):
            if ranks := [rank for rank in ranks if content_counts[rank] < MAX_CONTENTS_PER_RANK]:
                ranges = _find_ranges(ids, _split_items(encoded_ids, UNIT_ID_BYTES))
                if len(ranges) <= MAX_RANGES_PER_CONTENT:
                    unit_ranges |= dict.fromkeys(ranks, ranges)
            yield 1 + bool(ranks) * len(encoded_ids) // UNIT_ID_BYTES
        presumed_ranges = {
            rank: unit_ranges[first]
            for first in large_groups.keys() & unit_ranges.keys()
            if all(listed in unit_ranges for listed in large_groups[first].listed)
            for rank in large_groups[first].unlisted
            if rank not in unit_ranges and content_counts[rank] < MAX_CONTENTS_PER_RANK
        }
        if size * (len(unit_ranges) + len(presumed_ranges) - 1) >= minimum_saving:
            contents.append(CommonContent(size, unit_ranges, presumed_ranges, digest_unit_ids(ids)))
            content_counts.update(chain(unit_ranges, presumed_ranges))
    return contents


def _split_items(data: bytes, item_size: int) -> tuple[bytes, ...]:
    return struct.unpack(f"{item_size}s" * (len(data) // item_size), data)


def _group_by_lists(
    lists: Sequence[_UnitList],
) -> Generator[int, None, tuple[list[_ListSet], dict[int, list[bytes]]]]:
    """Return sets of lists, and by a set's index the ids that several ranks of just it hold."""
    sets = [_ListSet(0, -1, 0)]
    set_indexes: dict[bytes, int] = {}
    shared_ids: dict[bytes, None] = {}
    for list_index, (ranks, encoded_ids) in enumerate(lists):
        children: dict[int, int] = {}
        all_ids = dict.fromkeys(_split_items(encoded_ids, UNIT_ID_BYTES))
        for previous, run in groupby(all_ids, set_indexes.get):
            if (parent := previous or 0) not in children:
                children[parent] = len(sets)
                sets.append(_ListSet(parent, list_index, sets[parent].rank_count + len(ranks)))
            ids = dict.fromkeys(run, children[parent])
            set_indexes |= ids
            if sets[parent].rank_count <= 1 < sets[children[parent]].rank_count:
                shared_ids |= dict.fromkeys(ids)
        yield len(all_ids)
    ids_by_set: dict[int, list[bytes]] = defaultdict(list)
    for index, run in groupby(shared_ids, set_indexes.__getitem__):
        ids_by_set[index] += run
    return sets, ids_by_set


def _iterate_list_indexes(sets: Sequence[_ListSet], index: int) -> Iterator[int]:
    while index:
        yield sets[index].list_index
        index = sets[index].parent


def _find_ranges(ids: list[bytes], rank_ids: tuple[bytes, ...]) -> tuple[Extent, ...]:
    indexes = dict(zip(rank_ids, count()))
    ranges, position = [], 0
    for shift, run in groupby(map(operator.sub, map(indexes.__getitem__, ids), count())):
        start, position = position, position + len(list(run))
        ranges.append((start + shift, position + shift))
    return tuple(ranges)
