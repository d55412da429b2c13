"""Chooses the fragments that a repair replaces, and their new holders.

Invariant: the targets hold no fragment of the object, and any subset of them keeps it within
fragments_per_domain. See journal/fragment-repairs.md.
"""

from collections import Counter
from itertools import chain

from stepmark.coordinator.checkpoint.candidates import REDIRECT_CANDIDATES
from stepmark.coordinator.checkpoint.capacity import get_node_capacities
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.retention import count_checkpoint_bytes
from stepmark.protocol.agent import FragmentReplacement
from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import ControlRecord, StoredObject, summarize_objects

MAX_STORED_DISK_FRACTION = 0.25
"""Of the storage nodes' capacity. A node that returns needs room for a second share of the data."""
MAX_REPLACED_DISK_FRACTION = 0.05
"""The limit of the milestones does not count the fragments on former holders."""


def has_capacity_for_replacements(record: ControlRecord, nodes: LiveNodes) -> bool:
    """If not, each repair stores a whole object, which deletes all fragments of the old key."""
    capacity = sum(get_node_capacities(nodes).values())
    outputs = summarize_objects(record.iterate_output_objects())
    stored_bytes = outputs.stored_bytes + count_checkpoint_bytes(record.checkpoints)
    summaries = (outputs, *(checkpoint.object_summary for checkpoint in record.checkpoints))
    return (
        stored_bytes <= MAX_STORED_DISK_FRACTION * capacity
        and sum(s.replaced_bytes for s in summaries) <= MAX_REPLACED_DISK_FRACTION * capacity
    )


def plan_replacement(
    record: ControlRecord, storage: StorageMap, stored: StoredObject
) -> FragmentReplacement | None:
    """Return None if stored must be written again as a whole, under a new key.

    That also deletes the fragments on its former holders, and returns it to one holder group.
    """
    parity_count = len(stored.holders) - stored.data_count
    if parity_count < storage.parity_count or stored.replaced_count >= stored.data_count:
        return None
    kept = storage.find_remaining_domains(stored)
    numbers = tuple(number for number, node in enumerate(stored.holders) if node not in kept)
    sizes, limit = Counter(kept.values()), storage.tolerance.fragments_per_domain
    if not numbers or max(sizes.values(), default=0) > limit:
        return None
    domains, targets = storage.find_accepting_domains(), list[int]()
    for node in _order_nodes(record, stored, list(domains)):
        if len(targets) == len(numbers) + REDIRECT_CANDIDATES:
            break
        if node in domains and node not in stored.holders and sizes[domains[node]] < limit:
            sizes[domains[node]] += 1
            targets.append(node)
    if len(targets) < len(numbers):
        return None
    may_copy = len(numbers) <= stored.data_count and all(
        storage.can_read_fragment(stored.holders[number], stored.key) for number in numbers
    )
    return FragmentReplacement(numbers, storage.resolve_targets(targets), may_copy)


def _order_nodes(record: ControlRecord, stored: StoredObject, node_ids: list[int]) -> list[int]:
    """The objects of a group borrow the same nodes, which adds the fewest sets of holders."""
    groups, holders = record.membership.holder_groups, set(stored.holders)
    if not groups:
        start = stored.key.rank * len(node_ids) // max(1, record.world_size) % max(1, len(node_ids))
        return node_ids[start:] + node_ids[:start]
    start = max(range(len(groups)), key=lambda index: len(holders.intersection(groups[index])))
    return list(dict.fromkeys(chain(*groups[start:], *groups[:start], node_ids)))
