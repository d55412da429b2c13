"""Admits live nodes as voters or witnesses and removes dead ones, through a joint membership."""

from collections.abc import Collection

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.placement import choose_parity_count
from stepmark.coordinator.registry import MAX_WITNESSES
from stepmark.protocol.config import MINIMUM_VOTERS
from stepmark.quorum.electorate import Electorate
from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import NO_VERSION, ControlRecord, has_majority

ABSENCE_TIMEOUTS = 3
"""A node keeps its vote and its fragments for this many failure timeouts, to allow a restart."""
MAX_VOTERS_WITH_WITNESSES = 5
"""More voters restart without two of their disks anyway, and the code tolerates no more."""


class Membership:
    def __init__(self, failure_timeout: float) -> None:
        self.recently_absent: frozenset[int] = frozenset()
        self.candidates: Electorate | None = None
        """The members of the change that is being prepared."""
        self._candidate_version = NO_VERSION
        self._grace_seconds = ABSENCE_TIMEOUTS * failure_timeout
        self._absence_times: dict[int, float] = {}

    def observe_nodes(self, now: float, record: ControlRecord, nodes: LiveNodes) -> None:
        """An absence counts only while a majority is live: a partition heals node by node."""
        if not has_majority(record, nodes):
            self._absence_times = {}
        absent = record.node_names.keys() - nodes.keys()
        self._absence_times = {node: self._absence_times.get(node, now) for node in absent}
        live_names = {report.info.name for report in nodes.values()} if absent else set()
        self.recently_absent = frozenset(
            node
            for node, time in self._absence_times.items()
            if now - time < self._grace_seconds and record.node_names[node] not in live_names
        )

    def update_record(
        self, record: ControlRecord, nodes: LiveNodes, draining: Collection[int]
    ) -> ControlRecord:
        """Apply the next step of a membership change. record must be committed.

        Once one node has accepted a joint record, every election may need a quorum of the new
        set. A node that died within the failure timeout still looks live, so an unchanged record
        is written first, and only the nodes that acknowledge it count towards that quorum.
        """
        if record.next_voters:
            return replace(
                record,
                voters=record.next_voters,
                witnesses=record.next_witnesses,
                next_voters=(),
                next_witnesses=(),
            )
        previous, self.candidates = self.candidates, self._choose_members(record, nodes, draining)
        if self.candidates is None:
            return record
        is_stale = self._candidate_version.generation != record.version.generation
        if self.candidates != previous or is_stale:
            self._candidate_version = record.version
            return replace(record)
        storage = (report for report in nodes.values() if not report.is_witness)
        joint = replace(
            record,
            next_voters=self.candidates.voters,
            next_witnesses=self.candidates.witnesses,
            parity_count=max(record.parity_count, choose_parity_count(storage)),
        )
        votes = {
            node: report.confirmed
            for node, report in nodes.items()
            if report.disk_is_healthy and report.accepted > self._candidate_version
        }
        return joint if self.candidates.has_quorum(votes) else record

    def _choose_members(
        self, record: ControlRecord, nodes: LiveNodes, draining: Collection[int]
    ) -> Electorate | None:
        """Return the members to change to, or None if record's may stay."""
        members = record.get_members()
        eligible_nodes = {
            node
            for node, report in nodes.items()
            if report.disk_is_healthy
            and report.info.process_id not in draining
            and (report.confirmed or node in members)
        }
        eligible_witnesses = {node for node in eligible_nodes if nodes[node].is_witness}
        voters = self._choose_voters(set(record.voters), eligible_nodes - eligible_witnesses, nodes)
        witnesses = [
            node for node in record.witnesses if node in eligible_nodes | self.recently_absent
        ]
        witnesses += sorted(eligible_witnesses - members)
        witness_count = MAX_WITNESSES if len(voters) <= MAX_VOTERS_WITH_WITNESSES else 0
        chosen = Electorate(tuple(sorted(voters)), tuple(witnesses[:witness_count]))
        return None if [chosen] == record.list_electorates() else chosen

    def _choose_voters(self, voters: set[int], target: set[int], nodes: LiveNodes) -> set[int]:
        # An absent node starts no change, but is left out of one: it would enlarge the quorum.
        if target | (voters & self.recently_absent) == voters:
            return voters
        departing = sorted(
            voters - target,
            key=lambda node: (node not in nodes, node not in self.recently_absent, node),
        )
        return target.union(departing[: max(0, MINIMUM_VOTERS - len(target))])


def update_node_names(record: ControlRecord, nodes: LiveNodes) -> ControlRecord:
    """Keep the name of every member and holder, and no other."""
    node_ids = record.get_members()
    for stored in record.iterate_objects():
        node_ids.update(stored.holders)
    names = {
        node: nodes[node].info.name if node in nodes else record.node_names[node]
        for node in sorted(node_ids)
    }
    return replace(record, node_names=names)
