"""The losses that new objects must survive, by the size of the fleet. See journal/wide-codes.md.

Invariant: the tolerance follows from the committed record alone. So no absence of a node lowers it
before a change of the voters has been committed.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

from stepmark.quorum.record import ControlRecord

PARITY_BY_NODE_COUNT = {128: 8, 64: 6, 32: 4, 12: 3}
MIN_DOMAINS_FOR_TWO_LOSSES = 5
"""With fewer, no majority of the voters survives the loss of two domains."""
RETAINED_PARITY_COUNT = 2
"""However few voters remain, the parity count falls no further, except in an evacuation."""
DATA_PER_PARITY = 4
NARROW_DATA_COUNT = 8
"""A code has fewer data fragments only if the object is small or the nodes are few."""
RACK_PARITY_COUNT, MIN_RACK_TOLERANT_NODES = 8, 116
"""With less of either, no affordable code survives an unnamed rack. 128 nodes may lose a few."""
RACK_TOLERANT_GROUP_COUNT, MIN_RACK_TOLERANT_DATA_COUNT = 8, 16
MINIMUM_FRAGMENT_BYTES = 256 << 10
MINIMUM_WIDE_FRAGMENT_BYTES = 1 << 20
"""Of a code with more than NARROW_DATA_COUNT data fragments, each of which is a file and a sync."""


class Tolerance(NamedTuple):
    parity_count: int
    """The storage nodes that may be lost."""
    fragments_per_domain: int = 1
    """The most fragments of one object that a failure domain may hold."""

    @property
    def domain_loss_count(self) -> int:
        return self.parity_count // self.fragments_per_domain

    def count_fragments(self, domains: Iterable[str]) -> int:
        """Return the width of the widest object. domains has the failure domain of each node."""
        return sum(min(size, self.fragments_per_domain) for size in Counter(domains).values())


def get_tolerance(record: ControlRecord) -> Tolerance:
    """A domain holds several fragments only if one in each would give a wasteful code."""
    sizes, parity_count = _count_voters_by_domain(record), record.membership.parity_count
    if not sizes or len(sizes) >= DATA_PER_PARITY * parity_count:
        return Tolerance(parity_count)
    limit = max(1, parity_count // _count_domain_losses(len(sizes)))
    return Tolerance(parity_count, min(limit, max(sizes.values())))


def get_default_data_count(parity_count: int, domains: Collection[str] = ()) -> int:
    """domains has the failure domain of each storage node. See journal/holder-sets.md.

    If they name no racks, a fleet needs enough holder groups to keep a rack's hosts apart.
    """
    data_count = max(NARROW_DATA_COUNT, DATA_PER_PARITY * parity_count)
    if 2 * len(set(domains)) <= len(domains):
        return data_count
    if parity_count < RACK_PARITY_COUNT or len(domains) < MIN_RACK_TOLERANT_NODES:
        return data_count
    width = len(domains) // RACK_TOLERANT_GROUP_COUNT
    return min(data_count, max(MIN_RACK_TOLERANT_DATA_COUNT, width - parity_count))


def choose_data_count(size: int, node_count: int, parity_count: int, maximum: int) -> int:
    """Return the widest code that node_count nodes can hold; below 1 if none fits."""
    narrow_count = min(NARROW_DATA_COUNT, size // MINIMUM_FRAGMENT_BYTES)
    size_limit = max(1, narrow_count, size // MINIMUM_WIDE_FRAGMENT_BYTES)
    return min(node_count - parity_count, maximum, size_limit)


def choose_parity_count(domains: Iterable[str], requested_count: int | None = None) -> int:
    """domains has the failure domain of each storage node, and requested_count is the option's."""
    sizes = sorted(Counter(domains).values(), reverse=True)
    # The domains that may be lost together have fewer votes than the others, or half of two.
    remaining_count = sum(sizes[_count_domain_losses(len(sizes)) :])
    voter_count = min(sum(sizes), 2 * remaining_count - (len(sizes) > 2))
    default_count = _get_default_parity_count(voter_count, len(sizes))
    if not requested_count:
        return default_count
    return min(requested_count, max(default_count, (voter_count - 1) // 2))


def update_parity_count(record: ControlRecord, domains: Iterable[str]) -> int:
    """Return the parity count of the record after record, which must be committed.

    domains has the failure domain of each healthy storage node. A rise rewrites every object, so
    the count falls only once the voters are fewer than half of the nodes that raise it.
    """
    requested_count = record.launch.options.parity_fragments if record.launch.options else None
    voter_count, domain_count = len(record.voters), len(_count_voters_by_domain(record))
    limit = max(RETAINED_PARITY_COUNT, _get_default_parity_count(2 * voter_count, domain_count))
    if requested_count:
        limit = min(requested_count, max(limit, (voter_count - 1) // 2))
    return max(
        min(record.membership.parity_count, limit), choose_parity_count(domains, requested_count)
    )


def fit_parity_count(record: ControlRecord, domains: Collection[str]) -> int:
    """Return the highest parity count up to record's that nodes in domains can hold, or 1."""
    for parity_count in range(record.membership.parity_count, 1, -1):
        tolerance = get_tolerance(record.replace_membership(parity_count=parity_count))
        if tolerance.count_fragments(domains) > parity_count:
            return parity_count
    return 1


def _get_default_parity_count(node_count: int, domain_count: int) -> int:
    loss_count = _count_domain_losses(domain_count)
    count = next((c for minimum, c in PARITY_BY_NODE_COUNT.items() if node_count >= minimum), 0)
    has_large_domains = 2 * domain_count <= node_count and domain_count < DATA_PER_PARITY * count
    # Five domains store 6+4 in fewer bytes than 2+3.
    return max(loss_count, count + count % loss_count * has_large_domains)


def _count_domain_losses(domain_count: int) -> int:
    return 2 if domain_count >= MIN_DOMAINS_FOR_TWO_LOSSES else 1


def _count_voters_by_domain(record: ControlRecord) -> Counter[str]:
    return Counter(record.get_location(voter).failure_domain for voter in record.voters)
