"""Finds the units that several ranks hold. Loops over all ranks' units run inside builtins."""

import operator
import struct
from collections import Counter, defaultdict
from collections.abc import Mapping
from itertools import chain, count, groupby
from typing import NamedTuple

from stepmark.parts.units import SAMPLE_ITEM_BYTES, UNIT_ID_BYTES, get_unit_size
from stepmark.quorum.record import Extent

MAX_CONTENTS_PER_RANK = 4
MAX_RANGES_PER_CONTENT = 64
"""These two limits bound the size of a manifest."""


class CommonContent(NamedTuple):
    size: int
    unit_ranges: dict[int, tuple[Extent, ...]]
    """By rank, the ranges of indexes of its units whose concatenation is the content."""


def find_similar_ranks(samples: Mapping[int, bytes]) -> list[int]:
    items = {rank: _split_items(sample, SAMPLE_ITEM_BYTES) for rank, sample in samples.items()}
    repeated = {item for item, total in Counter(chain(*items.values())).items() if total > 1}
    return [rank for rank in items if not repeated.isdisjoint(items[rank])]


def find_common_contents(unit_ids: Mapping[int, bytes], minimum_saving: int) -> list[CommonContent]:
    """Return disjoint contents, each of which saves at least minimum_saving bytes."""
    candidates = [
        (sum(map(get_unit_size, ids)), ids, rank_mask)
        for rank_mask, ids in _group_by_ranks(unit_ids).items()
    ]
    candidates.sort(key=lambda candidate: -candidate[0] * (candidate[2].bit_count() - 1))
    contents = []
    content_counts: Counter[int] = Counter()
    for size, ids, rank_mask in candidates:
        if size * (rank_mask.bit_count() - 1) < minimum_saving:
            break
        unit_ranges = {}
        for rank, encoded in unit_ids.items():
            if rank_mask >> rank & 1 and content_counts[rank] < MAX_CONTENTS_PER_RANK:
                ranges = _find_ranges(ids, _split_items(encoded, UNIT_ID_BYTES))
                if len(ranges) <= MAX_RANGES_PER_CONTENT:
                    unit_ranges[rank] = ranges
        if size * (len(unit_ranges) - 1) >= minimum_saving:
            contents.append(CommonContent(size, unit_ranges))
            content_counts.update(unit_ranges.keys())
    return contents


def _split_items(data: bytes, item_size: int) -> tuple[bytes, ...]:
    return struct.unpack(f"{item_size}s" * (len(data) // item_size), data)


def _group_by_ranks(unit_ids: Mapping[int, bytes]) -> dict[int, list[bytes]]:
    """Return the ids that several ranks hold, by the bit mask of those ranks."""
    masks: dict[bytes, int] = {}
    for rank, encoded in unit_ids.items():
        for mask, ids in groupby(_split_items(encoded, UNIT_ID_BYTES), masks.get):
            masks.update(dict.fromkeys(ids, (mask or 0) | 1 << rank))
    groups: dict[int, list[bytes]] = defaultdict(list)
    for mask, ids in groupby(masks, masks.__getitem__):
        if mask.bit_count() > 1:
            groups[mask] += ids
    return groups


def _find_ranges(ids: list[bytes], rank_ids: tuple[bytes, ...]) -> tuple[Extent, ...]:
    indexes = dict(zip(rank_ids, count()))
    ranges, position = [], 0
    for shift, run in groupby(map(operator.sub, map(indexes.__getitem__, ids), count())):
        start, position = position, position + len(list(run))
        ranges.append((start + shift, position + shift))
    return tuple(ranges)
