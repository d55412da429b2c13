"""A compact list of fragments. Its sender's work grows with the objects, not with their width."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

import msgspec

from stepmark.quorum.record import FragmentId, ObjectKey, StoredObject

Layout = tuple[int, tuple[int, ...]]
"""The data_count and the holders of an object."""
_KeyRun = tuple[int, int, Literal["part", "share", "output"], list[int]]
"""A generation, an attempt, a kind, and the rank of each key."""
_DECODER = msgspec.msgpack.Decoder(list[_KeyRun])


class FragmentBatch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The fragment with this number of each of some objects."""

    encoded_keys: bytes
    data_count: int
    number: int


def group_by_layout(objects: Iterable[StoredObject]) -> dict[Layout, list[StoredObject]]:
    groups = defaultdict(list)
    for stored in objects:
        groups[stored.data_count, stored.holders].append(stored)
    return groups


def create_batches(groups: dict[Layout, list[StoredObject]]) -> dict[int, list[FragmentBatch]]:
    """Return the fragments of the result of group_by_layout, by their holder."""
    batches = defaultdict(list)
    for (data_count, holders), objects in groups.items():
        encoded_keys = encode_keys([stored.key for stored in objects])
        for number, holder in enumerate(holders):
            batches[holder].append(FragmentBatch(encoded_keys, data_count, number))
    return batches


def encode_keys(keys: Iterable[ObjectKey]) -> bytes:
    ranks = defaultdict(list)
    for generation, attempt, rank, kind in keys:
        ranks[generation, attempt, kind].append(rank)
    return msgspec.msgpack.encode([(*prefix, values) for prefix, values in ranks.items()])


def expand_batches(batches: Iterable[FragmentBatch]) -> tuple[FragmentId, ...]:
    return tuple(
        FragmentId(ObjectKey(generation, attempt, rank, kind), batch.data_count, batch.number)
        for batch in batches
        for generation, attempt, kind, ranks in _DECODER.decode(batch.encoded_keys)
        for rank in ranks
    )
