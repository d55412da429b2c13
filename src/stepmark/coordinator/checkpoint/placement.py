"""Where fragments may go, and which stored fragments are available."""

from collections.abc import Collection, Iterable, Mapping, Set
from functools import cached_property
from typing import Literal

from stepmark.coordinator.checkpoint.candidates import CandidateChooser, Preferences, SpareStorage
from stepmark.coordinator.checkpoint.holder_groups import HolderGroups
from stepmark.protocol.agent import Holder, Placement
from stepmark.quorum.fragment_batches import Layout
from stepmark.quorum.identities import find_successors
from stepmark.quorum.messages import StorageReport
from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import ControlRecord, ObjectKey, StoredObject
from stepmark.quorum.redundancy import count_tolerated_losses
from stepmark.quorum.tolerance import (
    RETAINED_PARITY_COUNT,
    Tolerance,
    choose_data_count,
    get_default_data_count,
)

_NodeState = Literal["usable", "remaining", "confirmed", "readable", "readable_remaining"]


def count_domains(reports: Iterable[StorageReport]) -> int:
    return len({report.info.failure_domain for report in reports})


class StorageMap:
    """A view of the live storage nodes. It is rebuilt when they change."""

    def __init__(
        self,
        nodes: LiveNodes,
        draining: Collection[int],
        parity_count: int,
        data_fragments: int | None,
        slow_machines: Collection[str] = (),
        unreliable_nodes: Collection[int] = (),
        spare_storage: SpareStorage | None = None,
        receiver_weights: Mapping[str, float] | None = None,
        abort_count: int = 0,
        fragments_per_domain: int = 1,
        holder_groups: HolderGroups = (),
        signalled_nodes: Set[int] = frozenset(),
        lacks_space: bool = False,
    ) -> None:
        """abort_count is the number of aborts since the last commit. Each adds alternates.

        draining has the processes that get no fragments. The disks of signalled_nodes may be
        deleted soon, so they count toward no redundancy, even while they still get fragments.
        With lacks_space, full disks have aborted several attempts since the last commit.
        """
        self.lacks_space = lacks_space
        self.signalled_nodes = frozenset(signalled_nodes)
        self.parity_count = parity_count
        self.tolerance = Tolerance(parity_count, fragments_per_domain)
        self._nodes = dict(nodes)
        self._successors: dict[int, StorageReport] = {}
        self._holders: dict[int, Holder] = {}
        self._successor_names: dict[int, str] | None = None
        """The node_names from which _successors and _holders were computed."""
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
        self._draining = {node for node, r in nodes.items() if r.info.process_id in draining}
        self._readable = {node for node, report in nodes.items() if report.can_read_disk}
        self._writable = {node for node in self._usable if nodes[node].confirmed}
        self._confirmed = {node for node in self._writable if not nodes[node].is_catching_up}
        self._nodes_by_state: dict[_NodeState, set[int]] = {
            "usable": self._usable,
            "remaining": self._usable - signalled_nodes,
            "confirmed": self._confirmed - signalled_nodes,
            "readable": self._readable,
            "readable_remaining": self._readable - signalled_nodes,
        }
        self._has_distinct_domains = count_domains(nodes.values()) == len(nodes)
        self._damaged_keys = {key for _, key in self._unavailable}
        self._intact_layouts: dict[Layout, bool] = {}
        self._loss_counts: dict[tuple[object, ...], tuple[int, int]] = {}
        reliable = self._writable.difference(unreliable_nodes)
        if self._count_fragments(reliable) > parity_count:
            self._writable = reliable
        self._are_confirmed_nodes_writable = self._confirmed <= self._writable
        accepting = {node for node in self._writable if not nodes[node].refuses_fragments}
        if self._count_fragments(accepting) <= parity_count:
            accepting = self._writable
        self._accepting = [report for node, report in nodes.items() if node in accepting]
        self._capacity = self._count_fragments(accepting)
        domains = [report.info.failure_domain for report in nodes.values()]
        self._data_count = data_fragments or get_default_data_count(parity_count, domains)
        self.max_width = min(self._capacity, self._data_count + parity_count)
        self._preferences = Preferences(slow_machines, receiver_weights or {}, spare_storage)
        self._holder_groups = holder_groups
        self._abort_count = abort_count
        self.has_slow_machines = bool(receiver_weights) or any(
            map(self._preferences.is_avoided, self._accepting)
        )

    def can_store(self) -> bool:
        return self._capacity > self.parity_count

    def describe_shortage(self) -> str:
        """Say why can_store is false."""
        if (limit := self.tolerance.fragments_per_domain) > 1:
            unit = f"storage nodes, at most {limit} in each failure domain"
        else:
            unit = "failure domains"
        return (
            f"checkpoints need {self.parity_count + 1} {unit}, and {self._capacity} are up; "
            "a domain is one host, or one --failure-domain"
        )

    def get_placement(self, machine: str, ring_fraction: float, is_even: bool = False) -> Placement:
        """ring_fraction selects the holder group. Unless is_even, slow machines come last."""
        is_even = is_even or not self.has_slow_machines
        chooser = self._even_chooser if is_even else self._paced_chooser
        return chooser.get_placement(machine, ring_fraction)

    def get_paced_placement(self, machine: str, rank: int, world_size: int) -> Placement | None:
        """Return a placement in which spare nodes come first, if there are any."""
        if self._preferences.spare_storage is None or not self._paced_chooser.has_spares:
            return None
        return self._paced_chooser.get_placement(machine, rank / world_size, 1 / world_size)

    def get_rewrite_placement(self, machine: str, rank: int, world_size: int) -> Placement:
        paced = self.get_paced_placement(machine, rank, world_size)
        return paced or self.get_placement(machine, rank / world_size, is_even=True)

    def may_be_widened(self, size: int, data_count: int) -> bool:
        """Whether the writable nodes could hold such an object in smaller fragments."""
        node_count = self._writable_capacity
        return data_count < choose_data_count(size, node_count, self.parity_count, self._data_count)

    @cached_property
    def _writable_capacity(self) -> int:
        return self._count_fragments(self._writable)

    def is_endangered(self, placement: Placement) -> bool:
        """Whether a large object with placement would be unreadable without the signalled nodes."""
        holders = placement.candidates[: placement.max_data_count + placement.parity_count]
        signalled_count = sum(holder.node_id in self.signalled_nodes for holder in holders)
        return signalled_count > placement.parity_count

    def may_replace(self, objects: Iterable[StoredObject], redundancy: int) -> bool:
        """Whether objects may be recorded in place of data that has this redundancy.

        Without the signalled nodes, each must be readable, and no less redundant than that data.
        """
        required = max(0, min(redundancy, self.tolerance.domain_loss_count))
        return all(
            self.signalled_nodes.isdisjoint(stored.holders)
            or self.get_redundancy(stored) >= required
            for stored in objects
        )

    @cached_property
    def _even_chooser(self) -> CandidateChooser:
        return self._create_chooser(Preferences())

    @cached_property
    def _paced_chooser(self) -> CandidateChooser:
        return self._create_chooser(self._preferences)

    def _create_chooser(self, preferences: Preferences) -> CandidateChooser:
        return CandidateChooser(
            self._accepting,
            self._holder_groups,
            self.tolerance,
            self._data_count,
            preferences,
            self._abort_count,
        )

    def _count_fragments(self, node_ids: Iterable[int]) -> int:
        return self.tolerance.count_fragments(self._nodes[n].info.failure_domain for n in node_ids)

    def resolve_holders(self, record: ControlRecord, node_ids: Iterable[int]) -> tuple[Holder, ...]:
        """A node that lost its identity answers for it: with the fragment, or that it is lost."""
        if self._successor_names is not record.membership.node_names:
            self._successor_names = record.membership.node_names
            self._successors, self._holders = find_successors(record, self._nodes), {}
        holders = []
        for node_id in dict.fromkeys(node_ids):
            if (holder := self._holders.get(node_id)) is None:
                name = record.membership.node_names[node_id]
                holder = Holder(node_id, name, None)
                if report := self._nodes.get(node_id) or self._successors.get(node_id):
                    holder = Holder(node_id, name, report.info.address, report.disk_is_healthy)
                self._holders[node_id] = holder
            holders.append(holder)
        return tuple(holders)

    def resolve_targets(self, node_ids: Iterable[int]) -> tuple[Holder, ...]:
        """The nodes are live, but the record may not name them yet."""
        return tuple(
            Holder(n, self._nodes[n].info.name, self._nodes[n].info.address) for n in node_ids
        )

    def find_accepting_domains(self) -> dict[int, str]:
        """Return the domain of each node that may get a repaired fragment."""
        return {
            report.node_id: report.info.failure_domain
            for report in self._accepting
            if report.node_id not in self.signalled_nodes
        }

    def find_remaining_domains(self, stored: StoredObject) -> dict[int, str]:
        """Return the domain of each holder that counts toward get_redundancy."""
        return {
            node: self._nodes[node].info.failure_domain
            for node in stored.holders
            if node in self._nodes_by_state["remaining"]
            and (node, stored.key) not in self._unavailable
        }

    def can_read_fragment(self, node_id: int, key: ObjectKey) -> bool:
        is_healthy = node_id in self._nodes and self._nodes[node_id].disk_is_healthy
        return is_healthy and (node_id, key) not in self._unavailable

    def is_at_risk(self, stored: StoredObject) -> bool:
        """Whether stored has at most half of a new object's redundancy, or a small job's."""
        limit = max(RETAINED_PARITY_COUNT, self.tolerance.domain_loss_count // 2)
        return self.get_redundancy(stored) <= limit

    def get_redundancy(self, stored: StoredObject) -> int:
        """Return how many more domains may fail, of the healthy nodes that are not leaving."""
        return self._count_losses(stored, "remaining")[1]

    def get_reported_redundancy(self, stored: StoredObject) -> int:
        """Count only confirmed nodes, because others have not reported their missing fragments.

        The result is negative only if stored cannot be read without the signalled nodes.
        """
        redundancy = self._count_losses(stored, "confirmed")[1]
        if redundancy >= 0:
            return redundancy
        return min(0, self._count_losses(stored, "readable_remaining")[1])

    def is_readable(self, stored: StoredObject) -> bool:
        """Whether stored can be read now, also from nodes that are leaving."""
        return self._count_losses(stored, "readable")[1] >= 0

    def has_full_redundancy(self, stored: StoredObject, assumed_live: Collection[int] = ()) -> bool:
        """Whether stored survives the loss of as many nodes, and domains, as a new object must."""
        node_count, domain_count = self._count_losses(stored, "usable", assumed_live)
        return node_count >= self.parity_count and domain_count >= self.tolerance.domain_loss_count

    def is_intact(self, stored: StoredObject) -> bool:
        """Whether stored has full redundancy, and every fragment is on a confirmed node.

        All such objects with equal holders have the same redundancy, and need no repair.
        """
        if stored.key in self._damaged_keys:
            return False
        if (is_intact := self._intact_layouts.get((stored.data_count, stored.holders))) is None:
            is_intact = self._confirmed.issuperset(stored.holders) and (
                self.has_full_redundancy(stored)
            )
            self._intact_layouts[stored.data_count, stored.holders] = is_intact
        return is_intact

    def _count_losses(
        self, stored: StoredObject, state: _NodeState, assumed_live: Collection[int] = ()
    ) -> tuple[int, int]:
        """Return how many of the nodes in state may be lost, and how many of their domains.

        Each commit asks this of every object, so those with equal holders share the result.
        """
        damaged_key = stored.key if stored.key in self._damaged_keys else None
        layout = (stored.holders, stored.data_count, damaged_key, state, frozenset(assumed_live))
        if (counts := self._loss_counts.get(layout)) is None:
            node_ids = self._nodes_by_state[state]
            is_assumed = assumed_live and not set(assumed_live).isdisjoint(stored.holders)
            if self._has_distinct_domains and not (damaged_key or is_assumed):
                count = len(node_ids.intersection(stored.holders)) - stored.data_count
                return self._loss_counts.setdefault(layout, (count, count))
            domains = [
                self._nodes[node].info.failure_domain if node in self._nodes else str(node)
                for node in stored.holders
                if (node in node_ids and (node, stored.key) not in self._unavailable)
                or node in assumed_live
            ]
            node_count = domain_count = len(domains) - stored.data_count
            if len(set(domains)) < len(domains):
                domain_count = count_tolerated_losses(domains, stored.data_count)
            counts = self._loss_counts[layout] = node_count, domain_count
        return counts

    def has_unusable_holder(self, stored: StoredObject, assumed_live: Collection[int]) -> bool:
        """Whether a holder outside assumed_live is draining, is absent or has a disk error."""
        if self._usable.issuperset(stored.holders):
            return False
        return any(node not in self._usable and node not in assumed_live for node in stored.holders)

    def has_draining_holder(self, stored: StoredObject) -> bool:
        return not self._draining.isdisjoint(stored.holders)

    def delays_drain(self, stored: StoredObject) -> bool:
        """Whether a holder is draining without a notice."""
        return not self.signalled_nodes.issuperset(self._draining.intersection(stored.holders))

    def may_reuse(self, stored: StoredObject) -> bool:
        """Whether stored has full redundancy, on nodes that are trusted with a new fragment."""
        if self._are_confirmed_nodes_writable and self.is_intact(stored):
            return True
        return self.has_full_redundancy(stored) and self._writable.issuperset(stored.holders)

    def is_lost(self, stored: StoredObject, lost_nodes: Collection[int] = ()) -> bool:
        """Whether too few fragments remain, even if every holder but lost_nodes returns."""
        holders = (node for node in stored.holders if node not in lost_nodes)
        return sum((node, stored.key) not in self._missing for node in holders) < stored.data_count

    def list_recoverable_holders(self, record: ControlRecord) -> set[int]:
        """Return the holders of the objects that are not lost. It decodes few old manifests."""
        damaged_nodes = {node for node, _ in self._missing}
        doubtful_sets = {
            layouts
            for layouts in {checkpoint.object_summary.layouts for checkpoint in record.checkpoints}
            if damaged_nodes and any(len({*h} - damaged_nodes) < count for count, h in layouts)
        }
        damaged_attempts = {key[:2] for _, key in self._missing}
        node_sets, objects = set(), list(record.iterate_output_objects())
        for checkpoint in record.checkpoints:
            summary = checkpoint.object_summary
            if summary.layouts in doubtful_sets and damaged_attempts & summary.attempts:
                objects += checkpoint.list_objects()
            else:
                node_sets.add(summary.node_ids)
        holders = {
            s.holders for s in objects if not (s.key in self._damaged_keys and self.is_lost(s))
        }
        return set[int]().union(*node_sets, *holders)

    def may_be_readable(self, record: ControlRecord, stored: StoredObject) -> bool:
        holders = self.resolve_holders(record, stored.holders)
        readable = [
            h for h in holders if h.address and (h.node_id, stored.key) not in self._unavailable
        ]
        return len(readable) >= stored.data_count
