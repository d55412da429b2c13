"""Election, write-back and commit of the control record. No I/O happens here.

An election has two rounds. The first collects promises. The second, a probe, shows that a
quorum of the same processes still held them at one instant; otherwise a node could forget its
promise with an old disk image while the election is still collecting the others.

A record with new manifest files is *staged*: no node is sent it until those files are durable.
"""

import dataclasses
import enum
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from stepmark.errors import CorruptionError
from stepmark.quorum.compat.retained_format import may_retain_format
from stepmark.quorum.envelope import decode_envelope, encode_envelope, has_retained_format
from stepmark.quorum.identities import has_other_name, update_node_names, update_process_ids
from stepmark.quorum.lineage import create_lineage
from stepmark.quorum.manifests.catalog import EMPTY_CATALOG, Catalog, build_catalog
from stepmark.quorum.manifests.download import CatalogDownload
from stepmark.quorum.manifests.files import BATCH_BYTES, take_batch
from stepmark.quorum.manifests.replication import (
    ManifestReplication,
    StorageSet,
    find_catalog_holders,
)
from stepmark.quorum.manifests.spooled import Spool, keep_in_memory
from stepmark.quorum.messages import (
    BackUpDirectory,
    ManifestContents,
    ReadManifests,
    ReadRecord,
    RecordContent,
    StorageDirective,
    StorageReport,
    WriteRecord,
    send_through_tree,
)
from stepmark.quorum.patches import create_patch
from stepmark.quorum.record import NO_VERSION, ControlRecord, Version, has_majority, has_quorum
from stepmark.quorum.shutdown import find_shutdown_quorum, find_wiped_members
from stepmark.transport.sockets import Address

LiveNodes = Mapping[int, StorageReport]
MAX_PROBE_MESSAGES_PER_SECOND = 4000
"""Of the probes for commands, which share a round."""
MIN_STAGING_RETRIES = 6
"""A staged record is not abandoned for this many retry intervals, which is one failure timeout."""


class ProposerPhase(enum.Enum):
    STANDBY = enum.auto()
    ELECTING = enum.auto()
    WRITING_BACK = enum.auto()
    LEADING = enum.auto()


class Proposer:
    def __init__(
        self,
        coordinator_id: int,
        retry_seconds: float,
        send: Callable[[int, object], None],
        accept_bare_majority: bool = False,
    ) -> None:
        self.phase = ProposerPhase.STANDBY
        self.generation = 0
        self.known: ControlRecord | None = None
        """The highest record seen, committed or not. Before creation, the initial record.

        Unlike `committed` and `pending`, it is in its replicated form.
        """
        self.committed: ControlRecord | None = None
        """The newest record that this process has committed."""
        self.pending: ControlRecord | None = None
        self.is_incumbent = False
        """It has led, and has not resigned since. It may be starting its next generation."""
        self.minimum_sequence = 0
        """The highest commit that an agent has seen. An election may not end below it."""
        self.accept_bare_majority = accept_bare_majority
        self.coordinators: tuple[Address, ...] = ()
        self.storage_set = StorageSet({})
        """The leader keeps it current."""
        self.catalog = EMPTY_CATALOG
        """The manifest files of the last record that this process has proposed."""
        self._spool: Spool = keep_in_memory
        self._committed_digest = b""
        self._record_for_readers: ControlRecord | None = None
        self.download = CatalogDownload(retry_seconds, send)
        self._replication = ManifestReplication(retry_seconds, send)
        self._staged_storage: StorageSet | None = None
        """While `pending` is staged: the nodes of storage_set that were live at its proposal."""
        self._staging_time: float | None = None
        self._is_staging_overdue = False
        self._id = coordinator_id
        self._proof_sequence = 0
        self._roll_back: Callable[[ControlRecord], ControlRecord] | None = None
        self._rollback_version: Version | None = None
        """Of the record for which _roll_back was requested."""
        self._open_attempt: tuple[int, int] | None = None
        self._retry_seconds = retry_seconds
        self._send = send
        self._probe = 0
        self._probe_rounds: list[tuple[int, set[int]]] = []
        self._requested_probe = self._leader_probe = 0
        self._next_leader_probe_time = self._probe_time = self._read_time = float("-inf")
        self._encoded_record = self._patch = b""
        self._encoded_version = NO_VERSION
        """Of the record that both hold."""
        self._retained_record: ControlRecord | None = None
        """The record that was read with RETAINED_VERSION, until a write converts it."""
        self._base_versions: tuple[Version, ...] = ()
        """The base of the patch, and then that of the previous write's patch."""
        self._confirming: set[int] = set()
        self._confirmable: dict[int, Version] = {}
        """By process id: the first commit that confirms it. A slow disk may never hold the last."""
        self._shutdown_quorum: set[int] = set()
        self._wiped_members: set[int] = set()
        self._is_first_transmission = False
        self._writes_sent: dict[int, tuple[float, Version]] = {}
        """By process id: when its retry interval began, and what it had accepted then."""
        self._directives_sent: dict[int, tuple[float, StorageDirective]] = {}

    def set_initial_record(self, record: ControlRecord | None) -> None:
        """Call it only while no node holds a job. The next election creates one from record."""
        self.known = record

    def set_minimum_sequence(self, sequence: int) -> None:
        self.minimum_sequence = sequence

    def expire_bare_majority(self) -> None:
        self.accept_bare_majority = False

    def set_coordinators(self, addresses: Iterable[Address]) -> None:
        self.coordinators = tuple(sorted(set(addresses)))

    def set_storage_set(self, storage_set: StorageSet) -> None:
        self.storage_set = storage_set

    def set_spool(self, spool: Spool) -> None:
        self._spool = spool

    def handle_content(self, content: RecordContent) -> None:
        if self.phase in (ProposerPhase.STANDBY, ProposerPhase.ELECTING):
            with suppress(CorruptionError):  # The next request goes to another holder.
                self.known = decode_envelope(content.encoded_record, ControlRecord)
                self._encoded_record, self._base_versions = content.encoded_record, ()
                self._encoded_version = self.known.version
                is_retained = has_retained_format(content.encoded_record)
                self._retained_record = self.known if is_retained else None

    def handle_manifest_message(self, message: ReadManifests | ManifestContents) -> None:
        if isinstance(message, ManifestContents):
            self.download.handle_contents(message)
        elif self.phase is not ProposerPhase.STANDBY:
            contents = take_batch(map(self.catalog.files.get, message.digests))
            self._send(message.process_id, ManifestContents(contents))

    def encode_committed_record(self) -> bytes:
        """For a reader, which fetches the files of a large catalog from the storage nodes."""
        return encode_envelope(self._record_for_readers)

    def fetch_highest_record(self, now: float, nodes: LiveNodes) -> ControlRecord | None:
        """Return the highest record that nodes hold, or request it and return None."""
        highest = max((report.accepted for report in nodes.values()), default=NO_VERSION)
        holders = [report for report in nodes.values() if report.accepted == highest]
        if self.known and self.known.version == highest:
            lineage = create_lineage(self.known)  # A copy of the job may have the same version.
            if all(
                report.job_id in (0, self.known.job_id)
                and not lineage.diverges_from(report.lineage)
                for report in holders[:1]
            ):
                return self.known
        if highest != NO_VERSION and now - self._read_time >= self._retry_seconds / 4:
            self._read_time = now
            self._probe += 1
            self._send(holders[self._probe % len(holders)].info.process_id, ReadRecord())
        return None

    def request_rollback(self, roll_back: Callable[[ControlRecord], ControlRecord]) -> None:
        """End this election with roll_back's result for the record of download.intact."""
        self._roll_back = roll_back
        self._rollback_version = self.known.version if self.known else None

    def request_backup(self, report: StorageReport, request: BackUpDirectory) -> None:
        self._send(report.info.process_id, request)

    def observe_disks(self, nodes: LiveNodes) -> None:
        """nodes are all live nodes. The write-back overwrites the evidence that it relies on."""
        self._wiped_members = set()
        if self.known and (self.known.membership.witnesses or self.known.membership.next_witnesses):
            self._wiped_members = find_wiped_members(self.known, nodes)
        if self.known is None:
            self._shutdown_quorum = set()
        elif self.phase in (ProposerPhase.STANDBY, ProposerPhase.ELECTING):
            self._shutdown_quorum = find_shutdown_quorum(self.known, nodes)

    def has_quorum(self, record: ControlRecord, nodes: LiveNodes) -> bool:
        if record.version == NO_VERSION:  # Creation needs every founding node.
            return nodes.keys() >= set(record.voters)
        if self.accept_bare_majority:
            return has_majority(record, nodes)
        is_current = bool(self._shutdown_quorum) and self._shutdown_quorum.issubset(
            report.info.process_id for report in nodes.values()
        )
        votes = {node: is_current or r.is_confirmed_for(record.job_id) for node, r in nodes.items()}
        if not self._wiped_members:
            return has_quorum(record, votes)
        confirmed = {node for node, report in nodes.items() if report.confirmed}
        return all(
            electorate.has_quorum(votes)
            or electorate.has_quorum_after_wipe(confirmed, self._wiped_members)
            for electorate in record.list_electorates()
        )

    def start_generation(
        self, generation: int, open_attempt: tuple[int, int] | None = None
    ) -> None:
        """Abandon the current generation. The election resolves any write that is pending.

        The write-back retires every uncommitted object, except perhaps those of open_attempt.
        """
        self._open_attempt = open_attempt
        self._enter_phase(ProposerPhase.ELECTING)
        self.generation = generation

    def _enter_phase(self, phase: ProposerPhase) -> None:
        self.phase = phase
        self.pending = self._staged_storage = self._roll_back = None
        self.download.reset_progress()
        self._probe_rounds.clear()
        self._probe_time = self._read_time = float("-inf")
        self._confirmable = {}
        self._directives_sent.clear()

    def release_leadership(self, nodes: LiveNodes) -> None:
        """Resign, and tell the nodes so that a standby need not wait for a timeout."""
        if self.known:
            directive = StorageDirective(
                self.known.job_id,
                self.generation,
                self._id,
                probe=0,
                active=False,
            )
            for report in nodes.values():
                self._send(report.info.process_id, directive)
        self._enter_phase(ProposerPhase.STANDBY)
        self.is_incumbent = False

    def propose_record(self, record: ControlRecord, nodes: LiveNodes) -> None:
        """Start writing record as the next version. It is committed once `pending` is None."""
        if self.phase is not ProposerPhase.LEADING or self.pending or not self.committed:
            raise RuntimeError(f"propose called in phase={self.phase} or during a write")
        version = Version(self.generation, self.committed.version.sequence + 1)
        record, previous = replace(record, version=version), self.catalog
        self.catalog = build_catalog(record, previous, self._spool)
        record = record.replace_index(checkpoints=self.catalog.checkpoints)
        self._start_write(record, nodes)
        if self.catalog is previous:
            self._release_write(nodes, self._is_catalog_durable(record, self.storage_set, nodes))
        else:
            self._stage_write(record, previous, nodes)

    def find_manifest_holders(self, nodes: LiveNodes) -> set[int]:
        """Return the storage nodes that have every manifest file of `committed`."""
        return find_catalog_holders(self._committed_digest, self.generation, nodes)

    def list_awaited_nodes(self, nodes: LiveNodes) -> list[int]:
        """Return the nodes that lack the files of a record that has long been staged."""
        if not (self.pending and self._staged_storage and self._is_staging_overdue):
            return []
        holders = find_catalog_holders(self.catalog.digest, self.generation, nodes)
        return [node for node in self.storage_set.list_nodes(self.pending) if node not in holders]

    def require_proof(self) -> None:
        """Another coordinator may have taken over. Only a write that starts now rules that out."""
        if self.is_incumbent and self.known:
            self._proof_sequence = self.known.version.sequence + 1

    def is_proven(self) -> bool:
        sequence = self.committed.version.sequence if self.committed else 0
        return self.is_incumbent and sequence >= self._proof_sequence

    def request_probe(self) -> int:
        """Return a probe number that no node has received yet."""
        self._requested_probe = self._probe + 1
        return self._requested_probe

    def is_probe_confirmed(self, probe: int, nodes: LiveNodes) -> bool:
        """Whether no other leader had committed when probe was requested."""
        promise = (self.generation, self._id)
        followers = {
            node: report
            for node, report in nodes.items()
            if (report.promised_generation, report.promised_to) == promise and report.probe >= probe
        }
        record = self.committed if self.phase is ProposerPhase.LEADING else None
        return record is not None and self.has_quorum(record, followers)

    def needs_write(self, nodes: LiveNodes) -> bool:
        """Whether the leader should propose a record although it has changed nothing."""
        return self._needs_confirming_write(nodes) or self._needs_storage_write(nodes)

    def _needs_confirming_write(self, nodes: LiveNodes) -> bool:
        return not (
            self.is_proven() and self._get_unconfirmed_processes(nodes) <= self._confirmable.keys()
        )

    def _needs_storage_write(self, nodes: LiveNodes) -> bool:
        """Whether a write would move manifests into files, or update `storage_nodes`."""
        if (record := self.committed) is None or record.outcome:
            return False
        if record.checkpoints and not self.catalog.digest:
            return True
        is_changed = self.storage_set.list_nodes(record) != record.storage_nodes
        return is_changed and self._is_catalog_durable(record, self.storage_set, nodes)

    def handle_reports(self, now: float, nodes: LiveNodes) -> None:
        """Act on the latest reports of the live nodes."""
        if self.phase is ProposerPhase.ELECTING:
            self._advance_election(now, nodes)
        if self._staged_storage:
            self._advance_staging(now, self._staged_storage, nodes)
        elif record := self.pending:
            acceptors = {node: r for node, r in nodes.items() if r.accepted == record.version}
            if self.has_quorum(record, acceptors):
                self.committed, self.pending = record, None
                self._committed_digest = self.catalog.digest
                is_small = self.catalog.can_be_inlined(BATCH_BYTES)
                self._record_for_readers = record if is_small else self.known
                self._confirmable = {
                    key: self._confirmable.get(key, record.version) for key in self._confirming
                }
                if self.phase is ProposerPhase.LEADING:  # This write confirms moved disks too.
                    self._shutdown_quorum = set()
                self.phase, self.is_incumbent = ProposerPhase.LEADING, True
        if self.accept_bare_majority and self.is_incumbent and self.committed:
            self.accept_bare_majority = not self._has_confirmed_quorum(self.committed, nodes)

    def send_messages(self, now: float, nodes: LiveNodes) -> None:
        """Send whatever is new, and repeat what is unanswered. Silent nodes get nothing."""
        if self.phase is ProposerPhase.STANDBY or self.known is None:
            return
        followers = self._list_followers(nodes)
        leading = self.phase is ProposerPhase.LEADING
        committed = self.committed.version if leading and self.committed else NO_VERSION
        is_requested = self._requested_probe > self._leader_probe
        if leading and is_requested and now >= self._next_leader_probe_time:
            self._leader_probe = self._probe = self._probe + 1
            self._next_leader_probe_time = now + len(nodes) / MAX_PROBE_MESSAGES_PER_SECOND
        is_elected = self.phase is not ProposerPhase.ELECTING
        catalog = self.catalog if is_elected else EMPTY_CATALOG
        self._replication.observe_nodes(now, self.known, catalog, followers)
        self._send_directives(now, followers, self.known, committed)
        if is_elected and not self._staged_storage:
            self._send_writes(now, followers, self.known, committed)

    def _list_followers(self, nodes: LiveNodes) -> LiveNodes:
        return {n: r for n, r in nodes.items() if r.promised_generation <= self.generation}

    def _is_catalog_durable(
        self, record: ControlRecord, storage: StorageSet, nodes: LiveNodes
    ) -> bool:
        holders = find_catalog_holders(self.catalog.digest, self.generation, nodes)
        return storage.is_durable(record, holders)

    def _advance_staging(self, now: float, staged: StorageSet, nodes: LiveNodes) -> None:
        """A node that has left since the proposal may have taken the record's new fragments along.

        So it still counts. If only its removal gives a majority, a new generation drops the record.
        """
        assert self.pending
        if self._staging_time is None:
            self._staging_time = now
        timeout = MIN_STAGING_RETRIES * self._retry_seconds
        self._is_staging_overdue = now - self._staging_time > timeout
        storage = StorageSet({**staged.domains, **self.storage_set.domains})
        if self._is_catalog_durable(self.pending, self.storage_set, nodes):
            if self._is_catalog_durable(self.pending, storage, nodes):
                self._release_write(nodes, updates_storage_nodes=True)
            elif self._is_staging_overdue:
                self.start_generation(self.generation + 1)

    def _has_confirmed_quorum(self, record: ControlRecord, nodes: LiveNodes) -> bool:
        return has_quorum(record, {node: report.confirmed for node, report in nodes.items()})

    def _advance_election(self, now: float, nodes: LiveNodes) -> None:
        electors = {
            node: report
            for node, report in nodes.items()
            if (report.promised_generation, report.promised_to) == (self.generation, self._id)
        }
        highest = max((report.accepted for report in nodes.values()), default=NO_VERSION)
        known = self.known
        if known and known.version == highest and not self.has_quorum(known, electors):
            return
        record = self.fetch_highest_record(now, electors)
        if (
            record is None
            or record.version.sequence < self.minimum_sequence
            or not self.has_quorum(record, electors)
        ):
            return
        catalog = self.download.fetch_catalog(now, record, self.catalog, self._spool, nodes)
        self.catalog = catalog or self.catalog
        is_requested = self._roll_back and self._rollback_version == record.version
        intact = self.download.intact if is_requested else None
        for probe, process_ids in self._probe_rounds if catalog or intact else ():
            stable_nodes = {
                node: report
                for node, report in electors.items()
                if report.info.process_id in process_ids and report.probe >= probe
            }
            if self.has_quorum(record, stable_nodes):
                if intact:
                    self._write_rollback(record, intact, nodes)
                else:
                    self._write_back(record, nodes)
                return
        process_ids = {report.info.process_id for report in electors.values()}
        is_repeat = self._probe_rounds and self._probe_rounds[-1][1] == process_ids
        if not is_repeat and now - self._probe_time >= self._retry_seconds / 4:
            self._probe += 1
            self._probe_time = now
            self._probe_rounds.append((self._probe, process_ids))

    def _write_back(self, record: ControlRecord, nodes: LiveNodes) -> None:
        self.phase = ProposerPhase.WRITING_BACK
        version = Version(self.generation, record.version.sequence)
        attempt = self._open_attempt
        adopted_attempt = attempt if attempt and record.may_adopt_attempt(*attempt) else None
        record = replace(record, version=version).replace_index(
            next_attempt=0, open_attempts=(), adopted_attempt=adopted_attempt
        )
        self._start_write(self.catalog.resolve_record(record), nodes)
        self._release_write(nodes, updates_storage_nodes=False)

    def _write_rollback(self, record: ControlRecord, intact: Catalog, nodes: LiveNodes) -> None:
        """Stage record's successor in place of a write-back, which needs every manifest file."""
        assert self._roll_back
        storage = StorageSet(
            {
                node: nodes[node].info.failure_domain
                for node in record.storage_nodes
                if node in nodes
            }
        )
        record = replace(
            self._roll_back(intact.resolve_record(record)),
            version=Version(self.generation, record.version.sequence + 1),
            storage_nodes=storage.list_nodes(record),
        ).replace_index(next_attempt=0, open_attempts=(), adopted_attempt=None)
        self._enter_phase(ProposerPhase.WRITING_BACK)
        self.catalog = build_catalog(
            record, dataclasses.replace(intact, checkpoints=()), self._spool
        )
        self.storage_set = storage
        self._start_write(record.replace_index(checkpoints=self.catalog.checkpoints), nodes)
        self._stage_write(record, intact, nodes)

    def _stage_write(self, record: ControlRecord, previous: Catalog, nodes: LiveNodes) -> None:
        live = {node: domain for node, domain in self.storage_set.domains.items() if node in nodes}
        self._staged_storage, self._staging_time = StorageSet(live), None
        self._is_staging_overdue = False
        self._replication.push_files(record, self.catalog, previous, self._list_followers(nodes))

    def _start_write(self, record: ControlRecord, nodes: LiveNodes) -> None:
        # A commit that began after a process started shows that the process has forgotten no
        # promise of a newer generation. With its id, it also fences the disk's previous process.
        named = {node: r for node, r in nodes.items() if not has_other_name(record, r)}
        self._confirming = self._get_unconfirmed_processes(named)
        # A process that has not promised this generation may have ended, and an earlier leader
        # may have confirmed its successor. A new member needs an id in any case.
        recorded = {
            node: report
            for node, report in named.items()
            if self._is_follower(report)
            or (report.confirmed and node not in record.member_process_ids)
        }
        self.pending = update_process_ids(record, recorded)
        self.known = self.catalog.create_replicated_record(self.pending)

    def _release_write(self, nodes: LiveNodes, updates_storage_nodes: bool) -> None:
        """Let the next send_messages transmit `pending`."""
        assert self.pending
        record, self._staged_storage = self.pending, None
        if updates_storage_nodes and self.committed:
            previous, current = self.committed.membership, record.membership
            names = previous.node_names | current.node_names
            # storage_set is of the last tick, so it may have a new node that has exited since.
            listed = self.storage_set.list_nodes(record)
            node_ids = tuple(node for node in listed if node in nodes or node in names)
            if node_ids != record.storage_nodes:
                record = replace(record, storage_nodes=node_ids).replace_membership(
                    node_names=names,
                    node_locations=previous.node_locations | current.node_locations,
                )
                record = update_node_names(record, nodes)
        base, base_version = self._encoded_record, self._encoded_version
        self.pending, self.known = record, self.catalog.create_replicated_record(record)
        if self._retained_record and not may_retain_format(self._retained_record, self.known):
            self._retained_record = None
        self._encoded_record = encode_envelope(self.known, self._retained_record is not None)
        if base:
            self._patch = create_patch(base, self._encoded_record)
            self._base_versions = (base_version, *self._base_versions[:1])
        self._encoded_version = record.version
        self._is_first_transmission = True

    def _get_unconfirmed_processes(self, nodes: LiveNodes) -> set[int]:
        return {
            report.info.process_id
            for report in nodes.values()
            if not report.confirmed and self._is_follower(report)
        }

    def _is_follower(self, report: StorageReport) -> bool:
        return report.promised_generation == self.generation and report.has_stored_process_id

    def _send_directives(
        self, now: float, nodes: LiveNodes, record: ControlRecord, committed: Version
    ) -> None:
        common = StorageDirective(
            record.job_id,
            self.generation,
            self._id,
            probe=max(self._leader_probe, self._probe_rounds[-1][0] if self._probe_rounds else 0),
            active=self.has_quorum(record, nodes),
            committed=committed,
        )
        previously_sent, self._directives_sent = self._directives_sent, {}
        for report in nodes.values():
            process_id, directive = report.info.process_id, common
            if process_id in self._confirmable and report.accepted >= self._confirmable[process_id]:
                directive = replace(common, confirmed_process_id=process_id)
            if record.version == NO_VERSION:
                directive = replace(common, founder_process_id=process_id)
            sent = previously_sent.get(process_id)
            if sent is None or sent[1] != directive or now - sent[0] >= self._retry_seconds:
                offer = self._replication.create_offer(report)
                self._send(process_id, replace(directive, offer=offer) if offer else directive)
                sent = (now, directive)
            self._directives_sent[process_id] = sent

    def _send_writes(
        self, now: float, nodes: LiveNodes, record: ControlRecord, committed: Version
    ) -> None:
        write = WriteRecord(
            record.job_id, self._id, record.version, committed, self._encoded_record
        )
        behind = [report for report in nodes.values() if report.accepted < record.version]
        if self._is_first_transmission:
            self._is_first_transmission = False
            # A relay may lose every write, so a new one postpones no retry without progress.
            self._writes_sent = {
                report.info.process_id: sent
                for report in behind
                if (sent := self._writes_sent.get(report.info.process_id))
                and sent[1] == report.accepted
                and not report.is_witness
            }
            # A node with the previous base probably has the base in flight. A retry is no patch.
            patchable = [r for r in behind if r.accepted in self._base_versions]
            self._send_through_tree(now, replace(write, encoded_record=self._patch), patchable)
            others = [r for r in behind if r.accepted not in self._base_versions]
            self._send_through_tree(now, write, others)
        self._repeat_writes(now, write, behind)

    def _repeat_writes(self, now: float, write: WriteRecord, behind: list[StorageReport]) -> None:
        """A relay that has the record is no longer behind, so the next round has other relays."""
        due = []
        for report in behind:
            sent = self._writes_sent.get(report.info.process_id)
            is_due = sent is None or now - sent[0] >= self._retry_seconds
            if is_due and report.received < write.version:
                self._writes_sent[report.info.process_id] = (now, report.accepted)
                due.append(report)
                if report.is_witness:
                    self._send(report.info.process_id, write)
        send_through_tree(self._send, write, due)

    def _send_through_tree(
        self, now: float, write: WriteRecord, reports: list[StorageReport]
    ) -> None:
        send_through_tree(self._send, write, reports)
        for report in reports:
            if not report.is_witness:
                self._writes_sent.setdefault(report.info.process_id, (now, report.accepted))
