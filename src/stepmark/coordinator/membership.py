"""Admits live nodes as voters or witnesses and removes dead ones, through a joint membership."""

from collections.abc import Mapping
from itertools import chain

from stepmark.coordinator.checkpoint.holder_groups import update_holder_groups
from stepmark.coordinator.drains import MIN_EVACUATION_DOMAINS, DrainPlan
from stepmark.coordinator.voters import VoterSelection, are_witnesses_useful, choose_witnesses
from stepmark.protocol.config import ABSENCE_TIMEOUTS
from stepmark.quorum.compat.storage_nodes import list_storage_nodes
from stepmark.quorum.electorate import Electorate
from stepmark.quorum.identities import find_successors
from stepmark.quorum.manifests.replication import StorageSet
from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import NO_VERSION, ControlRecord, Location, has_majority
from stepmark.quorum.tolerance import RETAINED_PARITY_COUNT, fit_parity_count, update_parity_count


class Membership:
    def __init__(self, failure_timeout: float, data_fragments: int | None = None) -> None:
        self.recently_absent: frozenset[int] = frozenset()
        self.candidates: Electorate | None = None
        """The members of the change that is being prepared."""
        self._data_fragments = data_fragments
        self._candidate_version = NO_VERSION
        self._grace_seconds = ABSENCE_TIMEOUTS * failure_timeout
        self._absence_times: dict[int, float] = {}
        """Since when each node is silent or cannot write to its disk."""
        self._recently_unavailable: set[int] = set()

    def observe_nodes(self, now: float, record: ControlRecord, nodes: LiveNodes) -> None:
        """An absence counts only while a majority is live: a partition heals node by node."""
        if not has_majority(record, nodes):
            self._absence_times = {}
        unavailable = [
            node
            for node in record.membership.node_names
            if node not in nodes or not nodes[node].disk_is_healthy
        ]
        self._absence_times = {node: self._absence_times.get(node, now) for node in unavailable}
        wiped = find_successors(record, nodes) if unavailable else {}
        self._recently_unavailable = {
            node
            for node, time in self._absence_times.items()
            if now - time < self._grace_seconds and node not in wiped
        }
        self.recently_absent = frozenset(self._recently_unavailable - nodes.keys())

    def choose_storage_nodes(
        self, record: ControlRecord, nodes: LiveNodes, drains: DrainPlan
    ) -> StorageSet:
        """A listed node stays until it drains, is wiped or has long been unavailable.

        During a notice no unavailable one stays, because the others may be no majority with it.
        """
        absent = () if drains.has_deadline else self._recently_unavailable
        domains = {
            node: record.get_location(node).failure_domain
            for node in set(list_storage_nodes(record)).intersection(absent)
        }
        for node, report in nodes.items():
            if report.info.process_id in drains.process_ids:
                domains.pop(node, None)
            elif node in drains.signalled_nodes and node not in record.storage_nodes:
                continue
            elif report.disk_is_healthy and not report.is_witness:
                domains[node] = report.info.failure_domain
        return StorageSet(domains)

    def update_record(
        self, record: ControlRecord, nodes: LiveNodes, drains: DrainPlan, is_ending: bool
    ) -> ControlRecord:
        """Apply the next step of a membership change. record must have the committed members.

        Once one node has accepted a joint record, every election may need a quorum of the new
        set. A node that died within the failure timeout still looks live, so an unchanged record
        is written first, and only the nodes that acknowledge it count towards that quorum.
        Every new member must acknowledge it: the id of an ended process would fence its successor.

        is_ending: the job stops or has ended, so nodes exit one by one, and keep their votes.
        """
        if not record.membership.node_locations and _has_overcounted_domains(record, nodes):
            record = record.replace_membership(parity_count=1)
        if record.membership.next_voters:
            return record.replace_membership(
                voters=record.membership.next_voters,
                witnesses=record.membership.next_witnesses,
                next_voters=(),
                next_witnesses=(),
            )
        eligible = self._list_eligible_nodes(record, nodes, drains)
        if not is_ending:
            record = self._update_coding(record, nodes, eligible, drains)
        else:
            record = _update_ended_parity(record, eligible, drains)
        previous = self.candidates
        self.candidates = self._choose_members(record, nodes, eligible, drains, is_ending)
        if self.candidates is None:
            # The end of all serving commands must not cost the job its second parity fragment.
            may_wait = record.outcome and drains.has_recent_notice
            must_fit = drains.has_deadline and is_ending and not may_wait
            return _fit_parity(record, eligible) if must_fit else record
        is_stale = self._candidate_version.generation != record.version.generation
        if self.candidates != previous or is_stale:
            self._candidate_version = record.version
            return record
        joint = record.replace_membership(
            next_voters=self.candidates.voters, next_witnesses=self.candidates.witnesses
        )
        votes = {
            node: report.confirmed
            for node, report in nodes.items()
            if report.disk_is_healthy and report.accepted > self._candidate_version
        }
        are_new_members_live = joint.get_members() - record.get_members() <= votes.keys()
        return joint if are_new_members_live and self.candidates.has_quorum(votes) else record

    def _update_coding(
        self, record: ControlRecord, nodes: LiveNodes, eligible: LiveNodes, drains: DrainPlan
    ) -> ControlRecord:
        """Update the parity count and the holder groups. A restarting node keeps its group."""

        def get_location(node: int) -> Location:
            if report := nodes.get(node):
                return Location(report.info.machine, report.info.failure_domain)
            return record.get_location(node)

        def keeps_group(node: int) -> bool:
            if (report := nodes.get(node)) and report.disk_is_healthy:
                return report.info.process_id not in drains.process_ids
            return node in self._recently_unavailable

        domains = {n: r.info.failure_domain for n, r in eligible.items() if not r.is_witness}
        parity_count = update_parity_count(record, domains.values())
        node_ids = domains.keys() | filter(keeps_group, chain(*record.membership.holder_groups))
        groups = update_holder_groups(
            record.membership.holder_groups,
            node_ids,
            get_location,
            parity_count,
            self._data_fragments,
        )
        if (parity_count, groups) == (
            record.membership.parity_count,
            record.membership.holder_groups,
        ):
            return record
        return record.replace_membership(parity_count=parity_count, holder_groups=groups)

    def needs_acknowledgements(self, committed: ControlRecord) -> bool:
        """Whether no record has been written since the candidates were chosen."""
        return self.candidates is not None and self._candidate_version == committed.version

    def _list_eligible_nodes(
        self, record: ControlRecord, nodes: LiveNodes, drains: DrainPlan
    ) -> LiveNodes:
        """A node that has not promised this generation may have restarted unnoticed."""
        members, generation = record.get_members(), record.version.generation
        return {
            node: report
            for node, report in nodes.items()
            if report.disk_is_healthy
            and report.info.process_id not in drains.process_ids
            and (node in members or node not in drains.signalled_nodes)
            and (node in members or (report.confirmed and report.promised_generation == generation))
        }

    def _choose_members(
        self,
        record: ControlRecord,
        nodes: LiveNodes,
        eligible: LiveNodes,
        drains: DrainPlan,
        is_ending: bool,
    ) -> Electorate | None:
        """Return the members to change to, or None if record's may stay."""
        domains = {
            node: (nodes[node].info if node in nodes else record.get_location(node)).failure_domain
            for node in record.get_members() | eligible.keys()
        }
        voters = self._choose_voters(record, nodes, eligible, domains, drains, is_ending)
        expected = eligible.keys() | (self.recently_absent - drains.removed_nodes)
        witnesses = [node for node in record.membership.witnesses if node in expected]
        members = record.get_members()
        witnesses += sorted(n for n, r in eligible.items() if r.is_witness and n not in members)
        chosen = Electorate(voters, tuple(choose_witnesses(witnesses, domains.__getitem__)))
        if not are_witnesses_useful(chosen, domains):
            chosen = Electorate(voters)
        return None if [chosen] == record.list_electorates() else chosen

    def _choose_voters(
        self,
        record: ControlRecord,
        nodes: LiveNodes,
        eligible: LiveNodes,
        domains: Mapping[int, str],
        drains: DrainPlan,
        is_ending: bool,
    ) -> tuple[int, ...]:
        voters = set(record.voters)
        storage = {node for node, report in eligible.items() if not report.is_witness}
        if voters == storage and len({domains[node] for node in voters}) == len(voters):
            return record.voters
        wiped = set(find_successors(record, nodes))
        draining = {n for n, r in nodes.items() if r.info.process_id in drains.process_ids}
        unavailable = voters - storage - wiped - draining - drains.removed_nodes
        selection = VoterSelection(
            voters,
            domains,
            storage,
            unavailable if is_ending else unavailable & self._recently_unavailable,
            draining - drains.removed_nodes,
            drains.removed_nodes,
            wiped,
            drains.is_serial_exit,
        )
        return tuple(sorted(selection.choose_voters()))


def _update_ended_parity(
    record: ControlRecord, eligible: LiveNodes, drains: DrainPlan
) -> ControlRecord:
    """It rises only from 1, to which an evacuation may have lowered it before nodes returned."""
    current_count = record.membership.parity_count
    may_rise = current_count < RETAINED_PARITY_COUNT and not drains.signalled_nodes
    reports = eligible.values() if may_rise and record.outcome else ()
    domains = (report.info.failure_domain for report in reports if not report.is_witness)
    parity_count = update_parity_count(record, domains)
    if parity_count == current_count:
        return record
    return record.replace_membership(parity_count=parity_count)


def _fit_parity(record: ControlRecord, eligible: LiveNodes) -> ControlRecord:
    """Data that stays on the signalled nodes may be lost, so it moves with any lower parity."""
    domains = [report.info.failure_domain for report in eligible.values() if not report.is_witness]
    parity_count = fit_parity_count(record, domains)
    if parity_count == record.membership.parity_count or len(set(domains)) < MIN_EVACUATION_DOMAINS:
        return record
    return record.replace_membership(parity_count=parity_count)


def _has_overcounted_domains(record: ControlRecord, nodes: LiveNodes) -> bool:
    """Before format 4, each command on a host was a domain, which may have raised the parity."""
    voters = {*record.voters, *record.membership.next_voters}
    hosts = {record.get_location(voter).machine.partition(":")[0] for voter in voters}
    domains = {report.info.failure_domain for report in nodes.values()}
    return len(hosts) < min(5, len(voters)) and not hosts.isdisjoint(domains)
