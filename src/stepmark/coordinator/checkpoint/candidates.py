"""Chooses the storage nodes that each upload sends its fragments to. See journal/holder-sets.md.

Invariant: the candidates of a placement have at most fragments_per_domain nodes of a domain, so any
subset of them that an upload ends with has the tolerance.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from stepmark.coordinator.checkpoint.holder_groups import MIN_WIDTH_FRACTION, HolderGroups
from stepmark.coordinator.checkpoint.receivers import WeightedRing, divide_by_weight
from stepmark.protocol.agent import Holder, Placement
from stepmark.protocol.text import get_natural_order
from stepmark.quorum.messages import StorageReport
from stepmark.quorum.tolerance import NARROW_DATA_COUNT, Tolerance

REDIRECT_CANDIDATES = 2


class SpareStorage(NamedTuple):
    """The storage nodes on machines without a rank that take the fragments first."""

    nodes: frozenset[int]
    part_fraction: float
    """The share of the parts of which each of them takes a fragment."""
    bytes_per_second: float
    """The upload rate of each rank that they can receive."""


class Preferences(NamedTuple):
    """Which machines should receive the uploads that the ranks do not wait for."""

    slow_machines: Collection[str] = ()
    receiver_weights: Mapping[str, float] = {}
    spare_storage: SpareStorage | None = None

    def is_avoided(self, report: StorageReport) -> bool:
        machine, weights = report.info.machine, self.receiver_weights
        return machine not in weights if weights else machine in self.slow_machines


def _divide_by_domain(reports: Iterable[StorageReport]) -> dict[str, list[StorageReport]]:
    by_domain: dict[str, list[StorageReport]] = defaultdict(list)
    for report in reports:
        by_domain[report.info.failure_domain].append(report)
    return by_domain


class _Ring:
    """The nodes of one set of holders. Neighbours on it are in different domains."""

    def __init__(self, reports: Iterable[StorageReport], preferences: Preferences) -> None:
        rows = itertools.zip_longest(*_divide_by_domain(reports).values())
        self.reports = [report for row in rows for report in row if report]
        self.machine_indexes = {r.info.machine: index for index, r in enumerate(self.reports)}
        spare_nodes = preferences.spare_storage.nodes if preferences.spare_storage else ()
        self.spares = [report for report in self.reports if report.node_id in spare_nodes]
        others = [report for report in self.reports if report.node_id not in spare_nodes]
        self._receivers = WeightedRing(others, preferences.receiver_weights)
        self._preferred = [report for report in others if not preferences.is_avoided(report)]
        self._avoided = [report for report in others if preferences.is_avoided(report)]

    def iterate_preferred(self, start: int, count: int) -> Iterator[StorageReport]:
        if count < len(self._preferred):
            yield from self._receivers.iterate_nodes(start / max(1, len(self.reports)), count)
        yield from self._rotate_nodes(self._preferred, start)

    def list_remaining(self, start: int) -> list[StorageReport]:
        return self._rotate_nodes(self._avoided, start) + self.spares

    def _rotate_nodes(self, reports: list[StorageReport], start: int) -> list[StorageReport]:
        """Scaling start to a part of the ring spreads the fragments evenly over that part."""
        offset = start * len(reports) // max(1, len(self.reports))
        return reports[offset:] + reports[:offset]


class CandidateChooser:
    def __init__(
        self,
        reports: Iterable[StorageReport],
        groups: HolderGroups,
        tolerance: Tolerance,
        data_count: int,
        preferences: Preferences,
        abort_count: int,
    ) -> None:
        """reports are of the nodes that accept fragments. Each of abort_count adds alternates."""
        ordered = sorted(reports, key=lambda report: get_natural_order(report.info.name))
        self._tolerance = tolerance
        self._spare_storage = preferences.spare_storage
        self._alternate_count = REDIRECT_CANDIDATES * (1 + abort_count)
        self._holders = {r.node_id: Holder(r.node_id, r.info.name, r.info.address) for r in ordered}
        self._local_nodes = {report.info.machine: report for report in ordered}
        self._by_domain = _divide_by_domain(ordered)
        self._domain_indexes = {
            report.node_id: index
            for domain in self._by_domain.values()
            for index, report in enumerate(domain)
        }
        self._capacity = tolerance.count_fragments(r.info.failure_domain for r in ordered)
        self._max_width = data_count + tolerance.parity_count
        narrow_width = min(data_count, NARROW_DATA_COUNT) + tolerance.parity_count
        self._needs_local_node = len(ordered) <= narrow_width
        self._min_width = max(
            narrow_width, min(int(MIN_WIDTH_FRACTION * self._max_width), len(ordered) - 1)
        )
        by_id = {report.node_id: report for report in ordered}
        sets = [s for group in groups if (s := [by_id[n] for n in group if n in by_id])]
        weights: Sequence[float] = [len(nodes) for nodes in sets]
        if sets and preferences.receiver_weights:
            sets, weights = divide_by_weight(sets, preferences.receiver_weights, self._min_width)
        self._rings = [_Ring(nodes, preferences) for nodes in sets or [ordered]]
        self._ring_ends = list(itertools.accumulate(weights or [1.0], initial=0.0))
        self._all_nodes = ordered
        self._placements: dict[tuple[object, ...], tuple[Placement, set[int]]] = {}

    @property
    def has_spares(self) -> bool:
        return any(ring.spares for ring in self._rings)

    def get_placement(self, machine: str, fraction: float, rank_share: float = 0.0) -> Placement:
        """fraction is the rank over the world size, and rank_share the step to the next rank."""
        index, fraction = self._locate_fraction(fraction % 1)
        ring, local = self._rings[index], self._local_nodes.get(machine)
        start = int(fraction * len(ring.reports))
        if len(self._rings) == 1:
            start = ring.machine_indexes.get(machine, start)
        spare_indexes = self._choose_spares(ring, fraction, rank_share)
        # Ranks share one placement, unless it has a node of their own machine.
        shared, node_ids = self._get_cached_placement(index, start, spare_indexes, None)
        if local is None or not (self._needs_local_node or local.node_id in node_ids):
            return shared
        return self._get_cached_placement(index, start, spare_indexes, local)[0]

    def _get_cached_placement(
        self, index: int, start: int, spare_indexes: range, local: StorageReport | None
    ) -> tuple[Placement, set[int]]:
        """Also return the node ids of its candidates."""
        if (key := (index, start, spare_indexes, local and local.node_id)) not in self._placements:
            placement = self._create_placement(index, start, spare_indexes, local)
            self._placements[key] = placement, {holder.node_id for holder in placement.candidates}
        return self._placements[key]

    def _locate_fraction(self, fraction: float) -> tuple[int, float]:
        """Return the index of a ring, and the fraction within that ring."""
        ends = self._ring_ends
        index = bisect.bisect_right(ends, fraction * ends[-1], hi=len(self._rings)) - 1
        return index, (fraction * ends[-1] - ends[index]) / (ends[index + 1] - ends[index])

    def _create_placement(
        self, index: int, start: int, spare_indexes: range, local: StorageReport | None
    ) -> Placement:
        ring = self._rings[index]
        chosen: dict[int, StorageReport] = {}
        domain_sizes: dict[str, int] = defaultdict(int)

        def add_nodes(reports: Iterable[StorageReport], count: int, is_local: bool = False) -> None:
            count, limit = min(count, self._capacity), self._tolerance.fragments_per_domain
            for report in reports:
                if len(chosen) >= count:
                    return
                domain = report.info.failure_domain
                has_room = domain_sizes[domain] < limit
                if has_room and report.node_id not in chosen and (report is local) == is_local:
                    chosen[report.node_id] = report
                    domain_sizes[domain] += 1

        if local and self._needs_local_node:
            add_nodes([local], 1, is_local=True)
        add_nodes((ring.spares[i % len(ring.spares)] for i in spare_indexes), self._max_width)
        add_nodes(ring.iterate_preferred(start, self._max_width - len(chosen)), self._max_width)
        width = max(len(chosen), self._min_width)
        remaining = itertools.chain(
            ring.iterate_preferred(start, width), ring.list_remaining(start)
        )
        add_nodes(remaining, width + REDIRECT_CANDIDATES)
        own_count = len(chosen)
        # Every upload to this ring borrows the same nodes, which adds the fewest sets of holders.
        others = (other.reports for other in self._rings[index + 1 :] + self._rings[:index])
        add_nodes(itertools.chain(*others, self._all_nodes), width + REDIRECT_CANDIDATES)
        add_nodes([local] if local else [], width + REDIRECT_CANDIDATES, is_local=True)
        replaceable = chosen.items() if len(self._by_domain) < len(self._all_nodes) else ()
        return Placement(
            tuple(self._holders[node] for node in chosen),
            self._tolerance.parity_count,
            local.node_id if local else 0,
            self._spare_storage.bytes_per_second if self._spare_storage else None,
            {n: nodes for n, r in replaceable if (nodes := self._list_alternates(r, chosen))},
            width - self._tolerance.parity_count,
            len(chosen) - own_count,
        )

    def _choose_spares(self, ring: _Ring, fraction: float, rank_share: float) -> range:
        """Each rank of the ring takes the next few of its spare nodes. The indexes wrap around."""
        if not (self._spare_storage and rank_share):
            return range(0)
        ring_count = len(self._rings)
        count = min(1.0, self._spare_storage.part_fraction * ring_count) * len(ring.spares)
        rank = round(fraction / (rank_share * ring_count))
        return range(round(rank * count), round((rank + 1) * count))

    def _list_alternates(
        self, report: StorageReport, candidates: Collection[int]
    ) -> tuple[Holder, ...]:
        domain = self._by_domain[report.info.failure_domain]
        if len(domain) == 1:
            return ()
        start = self._domain_indexes[report.node_id]
        nodes = (domain[(start + offset) % len(domain)].node_id for offset in range(len(domain)))
        others = (self._holders[node] for node in nodes if node not in candidates)
        return tuple(itertools.islice(others, self._alternate_count))
