"""Divides the storage nodes into disjoint groups, each of which holds whole objects.

A loss destroys an object only if it takes more than parity_count nodes of one group. A node keeps
its group for as long as possible, so that retained objects add no sets of holders, and neighbours
are in different groups, because they often share a rack. See journal/holder-sets.md.
"""

import math
from bisect import bisect_left, insort
from collections.abc import Callable, Set
from itertools import chain

from stepmark.protocol.text import get_natural_order
from stepmark.quorum.record import Location
from stepmark.quorum.tolerance import get_default_data_count

HolderGroups = tuple[tuple[int, ...], ...]

NEIGHBOUR_COUNT = 32
"""This many consecutive hosts are assumed to fail together."""
MIN_WIDTH_FRACTION = 0.8
"""A code narrows to this share of its width before it takes nodes of another group."""
MIN_MEAN_FRACTION = 0.85
"""A group is dissolved if the mean size is below this share of the width."""


def update_holder_groups(
    previous: HolderGroups,
    node_ids: Set[int],
    get_location: Callable[[int], Location],
    parity_count: int,
    data_fragments: int | None = None,
) -> HolderGroups:
    """Return the groups of node_ids that differ least from previous, or () for a single group."""
    domains = [get_location(node).failure_domain for node in node_ids]
    requested_count = min(data_fragments or 0, get_default_data_count(parity_count))
    width = max(requested_count, get_default_data_count(parity_count, domains)) + parity_count
    max_count = int(len(node_ids) / (MIN_MEAN_FRACTION * width))
    group_count = max(len(node_ids) // width, min(len(previous), max_count))
    if group_count < 2:
        return ()
    if group_count == len(previous) and node_ids == set(chain(*previous)):
        return previous
    nodes = sorted(
        node_ids, key=lambda node: ([*map(get_natural_order, get_location(node)[::-1])], node)
    )
    indexes = {node: index for index, node in enumerate(nodes)}
    # From here on, a group is a sorted list of indexes into nodes.
    groups = [sorted(indexes[node] for node in group if node in indexes) for group in previous]
    while len(groups) > group_count:
        groups.remove(min(groups, key=len))
    min_size = width if len(groups) < group_count else int(MIN_WIDTH_FRACTION * width)
    groups += ([] for _ in range(group_count - len(groups)))
    # A gated upload combines two groups, so each gets half of the parity.
    limit = max(parity_count // 2, math.ceil(NEIGHBOUR_COUNT / group_count) + 1)
    for index in sorted(set(indexes.values()).difference(*groups)):
        insort(_choose_group(groups, index, limit), index)
    while len(smallest := min(groups, key=len)) < min_size:
        _move_node(groups, smallest)
    return tuple(tuple(nodes[index] for index in group) for group in groups)


def _choose_group(groups: list[list[int]], index: int, neighbour_limit: int) -> list[int]:
    def compute_cost(group: list[int]) -> tuple[int, ...]:
        excess = max(0, _count_neighbours(group, index) + 1 - neighbour_limit)
        return excess, len(group), -_get_distance(group, index)

    return min(groups, key=compute_cost)


def _move_node(groups: list[list[int]], target: list[int]) -> None:
    """Of the nodes of the largest groups, move the one that is furthest from those of target."""
    size = max(map(len, groups))
    sources = {index: group for group in groups if len(group) == size for index in group}
    moved = max(sources, key=lambda index: _get_distance(target, index))
    sources[moved].remove(moved)
    insort(target, moved)


def _get_distance(group: list[int], index: int) -> int:
    end = bisect_left(group, index) + 1
    return min((abs(index - other) for other in group[max(0, end - 2) : end]), default=0)


def _count_neighbours(group: list[int], index: int) -> int:
    """Return the most nodes of group among any NEIGHBOUR_COUNT consecutive ones with index."""
    starts = group[bisect_left(group, index - NEIGHBOUR_COUNT + 1) : bisect_left(group, index)]
    return max(
        bisect_left(group, start + NEIGHBOUR_COUNT) - bisect_left(group, start)
        for start in (*starts, index)
    )
