"""What a storage node keeps in memory of the objects that a record names."""

from array import array
from collections import defaultdict
from collections.abc import Iterable, Set
from dataclasses import dataclass
from typing import NamedTuple

from stepmark.quorum.record import FragmentId, ObjectKey, StoredObject


class NodeIdentities(NamedTuple):
    node_id: int
    predecessors: frozenset[int] = frozenset()
    """The earlier identities of its directory that the record still names."""


@dataclass(frozen=True)
class LiveObjects:
    ranks: "dict[tuple[int, int, str], list[array[int]]]"
    """Of all keys, by generation, attempt and kind. A set of the keys would be far larger."""
    own_fragments: Set[FragmentId]
    predecessor_fragments: Set[tuple[int, FragmentId]]

    def has_key(self, key: ObjectKey) -> bool:
        arrays = self.ranks.get((key.generation, key.attempt, key.kind), ())
        return any(key.rank in ranks for ranks in arrays)


def index_objects(objects: Iterable[StoredObject], identities: NodeIdentities) -> LiveObjects:
    ranks: dict[tuple[int, int, str], list[int]] = defaultdict(list)
    own_fragments, predecessor_fragments = set(), set()
    node_id, predecessors = identities
    for stored in objects:
        generation, attempt, rank, kind = stored.key
        ranks[generation, attempt, kind].append(rank)
        if node_id in stored.holders:
            number = stored.holders.index(node_id)
            own_fragments.add(FragmentId(stored.key, stored.data_count, number))
        if predecessors and not predecessors.isdisjoint(stored.holders):
            for fragment, holder in stored.list_fragments():
                if holder in predecessors:
                    predecessor_fragments.add((holder, fragment))
    arrays = {attempt: [array("q", values)] for attempt, values in ranks.items()}
    return LiveObjects(arrays, own_fragments, predecessor_fragments)


def merge_indexes(indexes: Iterable[LiveObjects]) -> LiveObjects:
    ranks = defaultdict(list)
    own_fragments: set[FragmentId] = set()
    predecessor_fragments: set[tuple[int, FragmentId]] = set()
    for index in indexes:
        for attempt, arrays in index.ranks.items():
            ranks[attempt].extend(arrays)
        own_fragments |= index.own_fragments
        predecessor_fragments |= index.predecessor_fragments
    return LiveObjects(dict(ranks), own_fragments, predecessor_fragments)
