"""Finds the disks that belong to another copy of the job, before an election can adopt one.

Their record would be written to all other nodes, which would then delete their fragments.
To ignore a node is always safe: the quorum rule treats it as unreachable.

An original disk beside those of a copy that has run further cannot be told from an old image.
Nor can it be told from a machine that was away, if the copy has run without its clone.
Invariant: a disk makes a backup before it gets a record that names a process which it never ran, or
that has a checkpoint of a launch which it has missed.
"""

from collections import Counter
from itertools import pairwise
from statistics import median_low

from stepmark.protocol.config import ABSENCE_TIMEOUTS
from stepmark.quorum.lineage import Lineage, create_lineage
from stepmark.quorum.messages import BackUpDirectory, StorageReport
from stepmark.quorum.proposer import LiveNodes, Proposer, ProposerPhase
from stepmark.quorum.record import NO_VERSION, ControlRecord, Version
from stepmark.quorum.shutdown import find_wiped_members

_BACKUP_RETRY_SECONDS = 0.25


class CopiedDisks:
    def __init__(self, proposer: Proposer, failure_timeout: float) -> None:
        self.proven: set[int] = set()
        """The nodes that cannot belong to the history of the others."""
        self.lacks_fragments = False
        """The nodes that are ahead stay excluded, because their newest checkpoint is unreadable."""
        self.original_names: set[str] = set()
        """The nodes that never ran the processes which a copy's record names for them."""
        self.awaiting_backup: set[int] = set()
        """The nodes that are excluded only until they have made a backup."""
        self._copy_launch_ids: set[int] = set()
        """Kept while those nodes exit one by one: the last would otherwise adopt the copy."""
        self._proposer = proposer
        self._timeout = ABSENCE_TIMEOUTS * failure_timeout
        self._seen: set[int] = set()
        self._deadline: float | None = None
        self._is_admitted = False
        self._backup_request_time = float("-inf")

    def choose_excluded_nodes(self, now: float, reports: LiveNodes) -> set[int]:
        """reports has the job's storage nodes and witnesses, also those that are excluded."""
        nodes = {node: r for node, r in reports.items() if r.accepted != NO_VERSION}
        excluded = self._find_copies(now, reports, nodes)
        others = {node: report for node, report in nodes.items() if node not in excluded}
        requests = _choose_backups(others, self._proposer)
        self.awaiting_backup = set(requests)
        if self.awaiting_backup and now - self._backup_request_time >= _BACKUP_RETRY_SECONDS:
            self._backup_request_time = now
            for node in sorted(self.awaiting_backup):
                self._proposer.request_backup(nodes[node], requests[node])
        return excluded | self.awaiting_backup

    def _find_copies(self, now: float, reports: LiveNodes, nodes: LiveNodes) -> set[int]:
        self.proven, self.lacks_fragments = _find_diverged_nodes(nodes, self._proposer), False
        self._check_process_ids({n: report for n, report in nodes.items() if n not in self.proven})
        self.proven |= {
            node
            for node, report in nodes.items()
            if any(map(report.lineage.has_writer, self._copy_launch_ids))
        }
        nodes = {node: report for node, report in nodes.items() if node not in self.proven}
        ahead = _find_nodes_ahead(nodes)
        if not ahead or not self._seen >= nodes.keys():
            self._seen, self._deadline, self._is_admitted = set(nodes), None, False
        if not ahead or self._is_admitted:
            return self.proven
        others = {node: report for node, report in nodes.items() if node not in ahead}
        record = self._proposer.known
        highest = max(report.accepted for report in others.values())
        if record is None or record.version not in (highest, self._get_pending_version()):
            return self.proven | ahead  # The proposer fetches the highest record of the others.
        has_restarted = all(nodes[node].lineage.is_launched_from(record) for node in ahead)
        if self._rules_out_later_commits(record, others, has_restarted):
            self.proven |= ahead
            return self.proven
        self._deadline = self._deadline or now + self._timeout
        missing = record.get_members() - reports.keys() - find_wiped_members(record, reports)
        if not missing or now > self._deadline:
            self._is_admitted = (
                self._proposer.accept_bare_majority
                or record.version.sequence < self._proposer.minimum_sequence
                or _may_hold_newest_checkpoint(nodes)
            )
            self.lacks_fragments = not self._is_admitted
        return self.proven if self._is_admitted else self.proven | ahead

    def _check_process_ids(self, nodes: LiveNodes) -> None:
        """One disk that never ran its recorded process may be an old image. Two prove a copy."""
        record = self._proposer.known
        if confirmed := [report for report in nodes.values() if report.confirmed]:
            # Another coordinator may have elected that history before it heard from those disks.
            self._copy_launch_ids = {
                launch_id
                for launch_id in self._copy_launch_ids
                if not any(report.lineage.has_writer(launch_id) for report in confirmed)
            }
            self.original_names = set()
        elif record and self._proposer.phase in (ProposerPhase.STANDBY, ProposerPhase.ELECTING):
            originals = [report for report in nodes.values() if _lacks_process(report, record)]
            if len(originals) < 2:
                return
            for launch_id, _ in create_lineage(record).writers[:1]:
                if not any(report.lineage.has_writer(launch_id) for report in originals):
                    self._copy_launch_ids.add(launch_id)
                    self.original_names.update(report.info.name for report in originals)

    def _get_pending_version(self) -> tuple[int, int] | None:
        return self._proposer.pending.version if self._proposer.pending else None

    def _rules_out_later_commits(
        self, record: ControlRecord, nodes: LiveNodes, has_restarted: bool
    ) -> bool:
        """Whether more than one of nodes would have to be an old image to lack a later commit.

        The first commit after a majority has restarted reaches two of its disks, or one of them
        and every witness. Marks of a shutdown show such a restart, and so does has_restarted:
        the nodes that are ahead come from a launch that directly followed record.
        """
        if record.version.sequence < self._proposer.minimum_sequence:
            return False
        if self._proposer.has_quorum(record, nodes):
            return True
        stopped = [
            node
            for node, report in nodes.items()
            if has_restarted or report.shutdown_version == record.version
        ]
        return all(
            electorate.has_majority(stopped)
            and (not electorate.witnesses or not nodes.keys().isdisjoint(electorate.witnesses))
            for electorate in record.list_electorates()
        )


def _choose_backups(nodes: LiveNodes, proposer: Proposer) -> dict[int, BackUpDirectory]:
    """Return a request for each node on whose disk the record that it may get has not run."""
    record = proposer.known
    restarted = [r for r in nodes.values() if not (r.confirmed or r.is_witness or r.has_backup)]
    if not (record and restarted):
        return {}
    is_elected = proposer.phase in (ProposerPhase.WRITING_BACK, ProposerPhase.LEADING)
    if not is_elected and all(report.accepted < record.version for report in nodes.values()):
        return {}  # No election of these nodes adopts record.
    process_ids = dict(record.other_process_ids) | record.member_process_ids
    requests = {}
    for report in restarted:
        own_ids = (None, report.info.process_id, *report.process_ids)
        is_attested = record.version.sequence > _get_last_unattested_sequence(report)
        if is_attested and process_ids.get(report.node_id) not in own_ids:
            requests[report.node_id] = BackUpDirectory()
        elif _has_missed_launch(report, record):
            requests[report.node_id] = BackUpDirectory(is_late=True)
    return requests


def _has_missed_launch(report: StorageReport, record: ControlRecord) -> bool:
    """A disk that joins before the launch's first checkpoint gets the history that it has."""
    newest = record.get_newest_checkpoint()
    return (
        report.newest_object is not None
        and report.lineage.launch_generation < record.launch.first_generation
        and newest is not None
        and newest.generation > report.accepted.generation
    )


def _get_last_unattested_sequence(report: StorageReport) -> int:
    """Up to this sequence, the disk's own history may name a process that it has not stored."""
    if report.confirmed_sequence is None:  # Release 0.4.0 stored none.
        return report.accepted.sequence + 1
    return report.confirmed_sequence


def _lacks_process(report: StorageReport, record: ControlRecord) -> bool:
    """Whether record names a process for the storage node that never ran on its disk."""
    return (
        not report.is_witness
        and report.confirmed_sequence is not None
        and report.confirmed_sequence < record.version.sequence
        and record.member_process_ids.get(report.node_id) not in (None, *report.process_ids)
    )


def _may_hold_newest_checkpoint(nodes: LiveNodes) -> bool:
    """If not, adopting the highest record would delete fragments, and yet resume no job.

    A disk that has never heard of a generation is assumed to have none of its fragments.
    """
    stored = max(nodes.values(), key=lambda report: report.accepted).newest_object
    if stored is None or not stored.holders:  # An import reads the latter from its archive.
        return True
    holders = [nodes[node] for node in stored.holders if node in nodes]
    return sum(r.promised_generation >= stored.key.generation for r in holders) >= stored.data_count


def _find_diverged_nodes(nodes: LiveNodes, proposer: Proposer) -> set[int]:
    unconfirmed = {node: report for node, report in nodes.items() if not report.confirmed}
    elected = proposer.committed or proposer.pending
    if not unconfirmed or not (reference := _choose_reference(nodes, elected)):
        return set()
    lineage, version = reference
    lineages = [lineage]
    if proposer.known and all(proposer.known.job_id == r.job_id for r in unconfirmed.values()):
        full = create_lineage(proposer.known, None)  # With the leaders that the reports omit.
        lineages += [] if full.diverges_from(lineage) else [full]
    return {
        node
        for node, report in unconfirmed.items()
        if any(map(report.lineage.diverges_from, lineages))
        # Within one history, a later generation starts from the last commit.
        or (report.accepted > version and report.accepted.sequence < version.sequence - 1)
    }


def _choose_reference(
    nodes: LiveNodes, elected: ControlRecord | None
) -> tuple[Lineage, Version] | None:
    """Prefer a known commit, or a write-back, to the history that most storage nodes have."""
    reports = [report for report in nodes.values() if report.confirmed]
    if elected and not reports:
        return create_lineage(elected), elected.version
    if not reports:
        stored = [r for r in nodes.values() if r.lineage.writers and not r.is_witness]
        counts = Counter(report.lineage.get_committed_writer() for report in stored)
        writer = max(counts, key=lambda launch_id: (counts[launch_id], launch_id), default=0)
        reports = [report for report in stored if report.lineage.get_committed_writer() == writer]
    return max(((report.lineage, report.accepted) for report in reports), default=None)


def _find_nodes_ahead(nodes: LiveNodes) -> set[int]:
    """Return the unconfirmed nodes that know of a commit which half of the storage nodes lack."""
    stored = [report.accepted.sequence for report in nodes.values() if not report.is_witness]
    confirmed = [report.accepted.sequence for report in nodes.values() if report.confirmed]
    if not stored or len(confirmed) == len(nodes):
        return set()
    trusted_sequence = max([median_low(stored), *confirmed])
    sequences = sorted({report.accepted.sequence for report in nodes.values()})
    for lower, higher in pairwise(sequences):
        if higher > lower + 1 and lower >= trusted_sequence:
            return {node for node, report in nodes.items() if report.accepted.sequence >= higher}
    return set()
