"""Where fragments may go, and which stored fragments are available."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

from stepmark.coordinator.checkpoint.receivers import WeightedRing
from stepmark.protocol.agent import Holder, Placement
from stepmark.protocol.text import get_natural_order
from stepmark.quorum.identities import find_successors
from stepmark.quorum.messages import StorageReport
from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import ControlRecord, StoredObject
from stepmark.quorum.redundancy import count_tolerated_losses

REDIRECT_CANDIDATES = 2


def count_domains(reports: Iterable[StorageReport]) -> int:
    return len({report.info.failure_domain for report in reports})


def choose_parity_count(reports: Iterable[StorageReport]) -> int:
    return 2 if count_domains(reports) >= 5 else 1


def _create_holder(report: StorageReport) -> Holder:
    return Holder(report.node_id, report.info.name, report.info.address)


class SpareStorage(NamedTuple):
    """The storage nodes on machines without a rank that take the fragments first."""

    nodes: frozenset[int]
    part_fraction: float
    """The share of the parts of which each of them takes a fragment."""
    bytes_per_second: float
    """The upload rate of each rank that they can receive."""


class StorageMap:
    """A view of the live storage nodes. It is rebuilt when they change."""

    def __init__(
        self,
        nodes: LiveNodes,
        draining: Collection[int],
        parity_count: int,
        data_fragments: int,
        slow_machines: Collection[str] = (),
        unreliable_nodes: Collection[int] = (),
        spare_storage: SpareStorage | None = None,
        receiver_weights: Mapping[str, float] | None = None,
        abort_count: int = 0,
    ) -> None:
        """abort_count is the number of aborts since the last commit. Each adds alternates."""
        self.parity_count = parity_count
        self._nodes = dict(nodes)
        self._successors: dict[int, StorageReport] = {}
        self._successor_names: dict[int, str] | None = None
        """The node_names from which _successors was computed."""
        self._missing = {(node, key) for node, r in nodes.items() for key in r.missing_keys}
        for report in nodes.values():
            self._missing.update(pair for pair in report.wiped_fragments if pair[0] not in nodes)
        self._unavailable = self._missing.union(
            (node, key) for node, report in nodes.items() for key in report.unreadable_keys
        )
        self._usable = {
            node
            for node, report in nodes.items()
            if report.disk_is_healthy and report.info.process_id not in draining
        }
        self._readable = {node for node, report in nodes.items() if report.can_read_disk}
        self._writable = self._confirmed = {node for node in self._usable if nodes[node].confirmed}
        reliable = self._writable.difference(unreliable_nodes)
        if count_domains(nodes[node] for node in reliable) > parity_count:
            self._writable = reliable
        accepting = {node for node in self._writable if not nodes[node].refuses_fragments}
        if count_domains(nodes[node] for node in accepting) <= parity_count:
            accepting = self._writable
        by_domain: dict[str, list[StorageReport]] = defaultdict(list)
        for report in sorted(nodes.values(), key=lambda r: get_natural_order(r.info.name)):
            if report.node_id in accepting:
                by_domain[report.info.failure_domain].append(report)
        # Neighbours on the ring are in different domains, and change only near a failed node.
        rows = itertools.zip_longest(*by_domain.values())
        self._ring = [report for row in rows for report in row if report]
        self._machine_indexes = {r.info.machine: index for index, r in enumerate(self._ring)}
        self._tiers = [
            [r for r in self._ring if r.info.machine not in slow_machines],
            [r for r in self._ring if r.info.machine in slow_machines],
        ]
        self.has_slow_machines = bool(self._tiers[1] or receiver_weights)
        self._receivers = WeightedRing(self._ring, receiver_weights or {})
        self._fragment_count = data_fragments + parity_count
        self.domain_count = len(by_domain)
        self._alternates = {
            report.node_id: tuple(
                _create_holder(reports[(index + 1 + offset) % len(reports)])
                for offset in range(min(len(reports) - 1, REDIRECT_CANDIDATES * (1 + abort_count)))
            )
            for reports in by_domain.values()
            for index, report in enumerate(reports)
        }
        self._width = min(self.domain_count, data_fragments + parity_count + REDIRECT_CANDIDATES)
        self._placements: dict[tuple[int, bool, bool], Placement] = {}
        self._spare_storage = spare_storage
        spare_nodes = spare_storage.nodes if spare_storage else frozenset()
        self._spare_ring = [r for r in self._ring if r.node_id in spare_nodes]
        self._other_tiers = [[r for r in t if r.node_id not in spare_nodes] for t in self._tiers]
        self._paced_placements: dict[tuple[str, int], Placement] = {}

    def can_store(self) -> bool:
        return self.domain_count > self.parity_count

    def get_placement(self, machine: str, ring_fraction: float, is_even: bool = False) -> Placement:
        """Start at the machine's own storage node if it has one, else at ring_fraction.

        Unless is_even, the slow machines come last.
        """
        start = self._machine_indexes.get(machine, int(ring_fraction * len(self._ring)))
        is_local = machine in self._machine_indexes
        if (key := (start, is_local, is_even)) not in self._placements:
            tiers = [self._ring] if is_even else self._tiers
            count = 0 if is_even else self._fragment_count - is_local
            reports = self._iterate_candidates(start, is_local, tiers, count)
            self._placements[key] = self._create_placement(reports, is_local)
        return self._placements[key]

    def get_paced_placement(self, machine: str, rank: int, world_size: int) -> Placement | None:
        """After its own node, each rank takes the next few spare nodes, and then the others."""
        spares, plan = self._spare_ring, self._spare_storage
        if plan is None or not spares:
            return None
        if (machine, rank) not in self._paced_placements:
            start = self._machine_indexes.get(machine, rank * len(self._ring) // world_size)
            local = [self._ring[start]] if machine in self._machine_indexes else []
            count = plan.part_fraction * len(spares)
            indexes = range(round(rank * count), round((rank + 1) * count))
            reports = itertools.chain(
                local,
                (spares[index % len(spares)] for index in indexes),
                self._iterate_candidates(
                    start,
                    False,
                    self._other_tiers,
                    self._fragment_count - len(local) - len(indexes),
                ),
                spares,
            )
            placement = self._create_placement(reports, bool(local), plan.bytes_per_second)
            self._paced_placements[machine, rank] = placement
        return self._paced_placements[machine, rank]

    def _create_placement(
        self, reports: Iterable[StorageReport], is_local: bool, rate: float | None = None
    ) -> Placement:
        by_domain: dict[str, Holder] = {}
        for report in reports:
            by_domain.setdefault(report.info.failure_domain, _create_holder(report))
            if len(by_domain) == self._width:
                break
        holders = tuple(by_domain.values())
        alternates = {h.node_id: nodes for h in holders if (nodes := self._alternates[h.node_id])}
        local_node_id = holders[0].node_id if is_local else 0
        return Placement(holders, self.parity_count, local_node_id, rate, alternates)

    def _iterate_candidates(
        self, start: int, is_local: bool, tiers: list[list[StorageReport]], weighted_count: int
    ) -> Iterator[StorageReport]:
        """Scaling start to each part of the ring spreads the fragments evenly over that part."""
        if is_local:
            yield self._ring[start]
        yield from self._receivers.iterate_nodes(start / max(1, len(self._ring)), weighted_count)
        for reports in tiers:
            for offset in range(len(reports)):
                yield reports[(start * len(reports) // len(self._ring) + offset) % len(reports)]

    def resolve_holders(self, record: ControlRecord, node_ids: Iterable[int]) -> tuple[Holder, ...]:
        """A node that lost its identity answers for it: with the fragment, or that it is lost."""
        if self._successor_names is not record.node_names:
            self._successor_names = record.node_names
            self._successors = find_successors(record, self._nodes)
        holders = []
        for node_id in dict.fromkeys(node_ids):
            name = record.node_names[node_id]
            if report := self._nodes.get(node_id) or self._successors.get(node_id):
                holders.append(Holder(node_id, name, report.info.address, report.disk_is_healthy))
            else:
                holders.append(Holder(node_id, name, None))
        return tuple(holders)

    def get_redundancy(self, stored: StoredObject, assumed_live: Collection[int] = ()) -> int:
        """Return how many more domains may fail, of the healthy nodes that are not draining."""
        return self._compute_redundancy(stored, self._usable, assumed_live)

    def get_reported_redundancy(self, stored: StoredObject) -> int:
        """Count only confirmed nodes, because others have not reported their missing fragments.

        The result is negative only if stored cannot be read now.
        """
        redundancy = self._compute_redundancy(stored, self._confirmed)
        if redundancy >= 0:
            return redundancy
        return min(0, self._compute_redundancy(stored, self._readable))

    def _compute_redundancy(
        self, stored: StoredObject, node_ids: Collection[int], assumed_live: Collection[int] = ()
    ) -> int:
        domains = [
            self._nodes[node].info.failure_domain if node in self._nodes else str(node)
            for node in stored.holders
            if (node in node_ids and (node, stored.key) not in self._unavailable)
            or node in assumed_live
        ]
        if len(set(domains)) == len(domains):  # The usual case, for every object at every commit.
            return len(domains) - stored.data_count
        return count_tolerated_losses(domains, stored.data_count)

    def has_unusable_holder(self, stored: StoredObject, assumed_live: Collection[int]) -> bool:
        """Whether a holder outside assumed_live is draining, is absent or has a disk error."""
        return any(node not in self._usable and node not in assumed_live for node in stored.holders)

    def may_reuse(self, stored: StoredObject) -> bool:
        """Whether stored has full redundancy, on nodes that are trusted with a new fragment."""
        is_redundant = self.get_redundancy(stored) >= self.parity_count
        return is_redundant and self._writable.issuperset(stored.holders)

    def is_lost(self, stored: StoredObject) -> bool:
        """Whether too few fragments remain, even if every unreachable holder returns."""
        return sum((n, stored.key) not in self._missing for n in stored.holders) < stored.data_count

    def may_be_readable(self, record: ControlRecord, stored: StoredObject) -> bool:
        holders = self.resolve_holders(record, stored.holders)
        readable = [
            h for h in holders if h.address and (h.node_id, stored.key) not in self._unavailable
        ]
        return len(readable) >= stored.data_count
