"""Decisions of a storage node: voting, fencing and garbage collection. No I/O happens here."""

from collections.abc import Iterable, Set
from dataclasses import dataclass

from msgspec.structs import replace

from stepmark.parts.messages import Refusal
from stepmark.protocol.actions import Publish, Reply
from stepmark.quorum.acceptor import Acceptor, AcceptorState
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.fragment_batches import expand_batches
from stepmark.quorum.lineage import NO_LINEAGE, create_lineage
from stepmark.quorum.messages import (
    BackUpDirectory,
    ConfirmFragments,
    FragmentsConfirmed,
    ManifestContents,
    MessageToStorage,
    NodeInfo,
    ReadManifests,
    ReadRecord,
    RecordContent,
    RelayedWrite,
    StorageDirective,
    StorageReport,
    WriteManifests,
    WriteRecord,
    split_relay_targets,
)
from stepmark.quorum.patches import expand_record
from stepmark.quorum.record import (
    NO_VERSION,
    ControlRecord,
    FragmentId,
    ObjectKey,
    StoredObject,
    Version,
)
from stepmark.storage.disk_health import DiskHealth
from stepmark.storage.live_objects import LiveObjects, NodeIdentities, index_objects
from stepmark.storage.manifest_replica import MAX_CHECKED_CATALOGS, ManifestAction, ManifestReplica
from stepmark.storage.manifest_store import SyncManifests, SyncResult
from stepmark.transport.sockets import Address


@dataclass(frozen=True)
class PersistState:
    """Sync state to disk, then call handle_persisted. Nothing is acknowledged before that."""

    state: AcceptorState


@dataclass(frozen=True)
class CreateBackup:
    """Durably keep the directory's contents as of version, then call handle_backup_finished."""

    version: Version
    is_late: bool


@dataclass(frozen=True)
class ApplyCommit:
    """Note encoded_record as committed, for offline readers, and delete what it has retired."""

    encoded_record: bytes
    retired: tuple[FragmentId, ...]
    job_has_ended: bool


@dataclass(frozen=True)
class VerifyFragments:
    """Call discard_fragment or set_readable for each checked fragment, then handle_verified."""

    request: ConfirmFragments


@dataclass(frozen=True)
class Relay:
    address: Address
    message: RelayedWrite


@dataclass(frozen=True)
class ServeManifests:
    """Reply with the result of ManifestStore.read_files."""

    request: ReadManifests


StorageAction = (
    Publish
    | Reply
    | PersistState
    | CreateBackup
    | ApplyCommit
    | VerifyFragments
    | Relay
    | ServeManifests
    | ManifestAction
)


@dataclass
class _Check:
    """The times are those of DiskHealth.running_seconds."""

    start_seconds: float
    end_seconds: float | None = None


class StorageMachine:
    def __init__(
        self,
        info: NodeInfo,
        state: AcceptorState,
        fragments: Iterable[FragmentId],
        failure_timeout: float,
        is_witness: bool = False,
    ) -> None:
        self.acceptor = Acceptor(state, info.process_id)
        self.inventory = set(fragments)
        self.unreadable: set[FragmentId] = set()
        """Of inventory, those whose last read failed. They are repaired, but are not lost."""
        self._discarded: set[FragmentId] = set()
        """Their files, if any, stay until a commit retires them."""
        self.health = DiskHealth(failure_timeout)
        self.read_count = self.capacity_bytes = self.file_system_id = 0
        self._info = info
        self._is_witness = is_witness
        self._failure_timeout = failure_timeout
        self._checks: dict[ConfirmFragments, _Check] = {}
        """For each request whose attempt is unresolved."""
        self._expected: Set[FragmentId] = set()
        self._wiped_fragments: tuple[tuple[int, ObjectKey], ...] = ()
        self._announced_commit = self._applied = self._outcome_version = NO_VERSION
        self._lineage = NO_LINEAGE
        self._voter_count = 0
        self._newest_object: StoredObject | None = None
        self.manifests = ManifestReplica(
            info.process_id, state.node_id, self.health, failure_timeout
        )
        self._record: ControlRecord | None = None
        """The durable one, in its replicated form."""
        self._uncollected_commits: dict[bytes, ControlRecord] = {}
        """By catalog digest, oldest first: the commits that wait for their manifest files."""
        self._committed_content: tuple[bytes, bool] = (b"", False)
        """The encoded record of _applied, and whether it has an outcome."""
        self._confirmed_version: Version | None = None
        self._is_catching_up = not is_witness
        if record := self._decode_durable_record():
            self._lineage = create_lineage(record, max_writers=None)
            self._voter_count = len(record.voters) if state.node_id in record.voters else 0
            self._newest_object = record.find_newest_object()
        self._leader_time = float("-inf")
        self._persisting = self._is_backing_up = self._has_backup = False
        self._report_count = 0

    def handle_message(self, now: float, message: MessageToStorage) -> list[StorageAction]:
        self.health.observe_clock(now)
        acceptor = self.acceptor
        match message:
            case ReadRecord() if acceptor.durable.encoded_record:
                return [Reply(RecordContent(acceptor.durable.encoded_record))]
            case StorageDirective() if acceptor.accepts_generation(
                message.job_id, message.generation
            ):
                return self._handle_directive(now, message)
            case WriteRecord() if acceptor.accepts_generation(
                message.job_id, message.version.generation
            ):
                return self._handle_write(message)
            case ConfirmFragments() if not self._check_generation(message.generation):
                return self._confirm_fragments(message)
            case WriteManifests() if acceptor.accepts_generation(
                message.job_id, message.offer.version.generation
            ):
                if self.manifests.protect_catalog(message.offer.version, message.offer.digest):
                    self.manifests.add_files(message.contents)
                return [*_list_relays(message), *self.manifests.start_operations()]
            case BackUpDirectory() if not (
                self._is_backing_up or self._has_backup or acceptor.confirmed
            ):
                self._is_backing_up = True
                return [CreateBackup(acceptor.durable.accepted, message.is_late)]
            case ReadManifests() if not self.check_access(message.job_id, None):
                return [ServeManifests(message)]
            case ManifestContents():
                self.manifests.add_requested_files(message.contents)
                return [*self.manifests.start_operations()]
        return []

    def handle_manifests_pulled(self, now: float, contents: Iterable[bytes]) -> list[StorageAction]:
        self.health.observe_clock(now)
        return [*self.manifests.handle_pulled(contents)]

    def handle_manifests_synced(
        self, now: float, action: SyncManifests, result: SyncResult
    ) -> list[StorageAction]:
        self.health.observe_clock(now)
        before = self.manifests.list_complete_catalogs()
        self.manifests.handle_synced(action, result)
        actions = self._apply_commit(NO_VERSION)
        if actions or before != self.manifests.list_complete_catalogs():
            actions.append(self._publish_report(now))
        return [*actions, *self.manifests.start_operations()]

    def handle_persisted(
        self, now: float, state: AcceptorState | None, error: str = "unknown error"
    ) -> list[StorageAction]:
        """Finish a PersistState action. state is None if it failed; the next tick retries."""
        self._persisting = False
        self.health.observe_clock(now)
        self.health.end_operation("write", error if state is None else "")
        if state is None:
            return []
        self.acceptor.durable = state
        self._decode_durable_record()
        return [
            self._publish_report(now),
            *self._apply_commit(NO_VERSION),
            *self._persist_changes(),
            *self.manifests.start_operations(),
        ]

    def handle_backup_finished(self, now: float, has_succeeded: bool) -> list[StorageAction]:
        self._is_backing_up, self._has_backup = False, has_succeeded
        return [self._publish_report(now)]

    def handle_verified(self, now: float, request: ConfirmFragments) -> list[StorageAction]:
        """The report comes first, so that the next attempt reuses no damaged object."""
        if request not in self._checks:
            return []
        self.health.observe_clock(now)
        self._checks[request].end_seconds = self.health.running_seconds
        return [self._publish_report(now), *self.handle_message(now, request)]

    def handle_leader_disconnected(self, now: float) -> list[StorageAction]:
        self._leader_time = float("-inf")
        return [self._publish_report(now)]

    def handle_tick(self, now: float) -> list[StorageAction]:
        self.health.observe_clock(now)
        return [self._publish_report(now), *self._persist_changes(), *self.manifests.handle_tick()]

    def expand_write(self, write: WriteRecord) -> WriteRecord | None:
        """Return write with the whole record, or None if this node lacks the base of its patch."""
        encoded_record = expand_record(self.acceptor.state.encoded_record, write.encoded_record)
        return None if encoded_record is None else replace(write, encoded_record=encoded_record)

    def check_access(self, job_id: int, generation: int | None) -> Refusal | None:
        """Admit a fragment read or write. generation is None for a reader of committed data."""
        if self.acceptor.state.job_id not in (0, job_id):
            return Refusal("other_job", f"node holds job {self.acceptor.state.job_id:x}")
        return None if generation is None else self._check_generation(generation)

    def check_write(self, job_id: int, key: ObjectKey) -> Refusal | None:
        return self.check_access(job_id, self._get_write_generation(key))

    def add_fragment(
        self, fragment: FragmentId, fenced_key: ObjectKey | None = None
    ) -> Refusal | None:
        """Register a verified and synced fragment. It may be acknowledged if this returns None."""
        self.inventory.add(fragment)
        self.unreadable.discard(fragment)
        return self._check_generation(self._get_write_generation(fenced_key or fragment.key))

    def discard_fragment(self, fragment: FragmentId) -> None:
        if fragment in self.inventory:
            self._discarded.add(fragment)
        self.inventory.discard(fragment)
        self.unreadable.discard(fragment)

    def set_readable(self, fragment: FragmentId, is_readable: bool) -> None:
        """Only a read of all data shows that a fragment is readable."""
        if is_readable:
            self.unreadable.discard(fragment)
        elif fragment in self.inventory:
            self.unreadable.add(fragment)

    def _confirm_fragments(self, request: ConfirmFragments) -> list[StorageAction]:
        running_seconds = self.health.running_seconds
        if (check := self._checks.get(request)) is None:
            self._checks[request] = _Check(running_seconds)
            return [VerifyFragments(request)]
        fragments = expand_batches(request.fragments + request.presence_only)
        lost = tuple(fragment for fragment in fragments if fragment not in self.inventory)
        reply = FragmentsConfirmed(
            request.generation,
            request.attempt,
            self.acceptor.state.node_id,
            self._info.process_id,
            None if check.end_seconds is None else lost,
            self.read_count,
            request.round_number,
            tuple(fragment for fragment in fragments if fragment in self.unreadable),
            (check.end_seconds or running_seconds) - check.start_seconds,
        )
        return [Reply(reply)]

    def _get_write_generation(self, key: ObjectKey) -> int:
        """A rewrite that the record lists goes on in later generations."""
        is_open = self._record and key[:2] in self._record.index.open_rewrites
        return self.acceptor.state.promised_generation if is_open else key.generation

    def _check_generation(self, generation: int) -> Refusal | None:
        current = self.acceptor.state.promised_generation
        if generation < current:
            return Refusal("fenced", f"generation={generation} is older than {current}")
        if not self.acceptor.confirmed:
            return Refusal("catching_up", "node has started and is catching up")
        return None

    def _handle_directive(self, now: float, directive: StorageDirective) -> list[StorageAction]:
        acceptor, before = self.acceptor, self._get_urgent_fields()
        if not acceptor.handle_directive(directive):
            return []
        if acceptor.confirmed and self._confirmed_version is None:
            self._confirmed_version = acceptor.durable.accepted
        has_resigned = not directive.active and self._leader_time > float("-inf")
        self._leader_time = now if directive.active else float("-inf")
        actions = [*self._apply_commit(directive.committed), *self._persist_changes()]
        if directive.offer:
            actions += self.manifests.handle_offer(directive.job_id, directive.offer)
        if has_resigned or before != self._get_urgent_fields():
            actions.append(self._publish_report(now))
        return actions

    def _get_urgent_fields(self) -> tuple[object, ...]:
        acceptor = self.acceptor
        return acceptor.confirmed, acceptor.probe, self._outcome_version, self._is_catching_up

    def _handle_write(self, write: WriteRecord) -> list[StorageAction]:
        if expanded := self.expand_write(write):
            self.acceptor.handle_write(expanded)
        relays = _list_relays(write)
        return [*relays, *self._persist_changes(), *self._apply_commit(write.committed)]

    def _decode_durable_record(self) -> ControlRecord | None:
        durable = self.acceptor.durable
        if durable.encoded_record and not (
            self._record and self._record.version == durable.accepted
        ):
            self._record = record = decode_envelope(durable.encoded_record, ControlRecord)
            self.manifests.identities = self._find_identities(record)
            if record.catalog and not self._is_witness:
                self.manifests.set_accepted_catalog(record.version, record.catalog.digest)
        return self._record

    def _persist_changes(self) -> list[StorageAction]:
        if self._persisting or self.acceptor.state == self.acceptor.durable:
            return []
        self._persisting = True
        self.health.begin_operation("write")
        return [PersistState(self.acceptor.state)]

    def _apply_commit(self, committed: Version) -> list[StorageAction]:
        """Collect garbage once the record on disk is known to be committed, and only then.

        A leader commits each version before it writes the next, so committed also covers the
        earlier versions of its generation. A slow disk may hold only those.
        """
        announced = self._announced_commit = max(self._announced_commit, committed)
        durable, record = self.acceptor.durable, self._record
        is_same_generation = durable.accepted.generation == announced.generation
        is_new = is_same_generation and self._applied < durable.accepted <= announced
        if record and is_new:
            self._note_commit(record)
        retired = self._collect_fragments() if self._uncollected_commits else ()
        actions: list[StorageAction] = []
        if is_new or retired:
            encoded_record, job_has_ended = self._committed_content
            actions.append(ApplyCommit(encoded_record, retired, job_has_ended))
        if self._confirmed_version and not self._is_witness:
            actions += self.manifests.collect_garbage(self._confirmed_version)
        return actions

    def _note_commit(self, record: ControlRecord) -> None:
        durable = self.acceptor.durable
        self._applied = durable.accepted
        self._committed_content = (durable.encoded_record, record.outcome is not None)
        self._lineage, self._newest_object = create_lineage(record), None
        self._voter_count = len(record.voters) if durable.node_id in record.voters else 0
        self._outcome_version = record.version if record.outcome else NO_VERSION
        self._checks = {
            request: check
            for request, check in self._checks.items()
            if not record.is_attempt_resolved(request.generation, request.attempt)
        }
        if not self._is_witness:
            commits = self._uncollected_commits
            commits[record.catalog.digest if record.catalog else b""] = record
            if len(commits) > MAX_CHECKED_CATALOGS:
                del commits[next(iter(commits))]

    def _collect_fragments(self) -> tuple[FragmentId, ...]:
        """Return what the newest commit whose manifest files are all here has retired."""
        commits = self._uncollected_commits
        for record in reversed(commits.values()):
            if objects := self._find_live_objects(record):
                self._uncollected_commits = {
                    digest: later
                    for digest, later in commits.items()
                    if later.version > record.version
                }
                self.manifests.release_catalogs(record.version)
                return self._retire_fragments(record, objects)
        return ()

    def _find_live_objects(self, record: ControlRecord) -> LiveObjects | None:
        """An imported job's first record has no catalog, like every record before format 5."""
        if record.catalog is None:
            return index_objects(record.iterate_objects(), self.manifests.identities)
        return self.manifests.find_live_objects(record.catalog.digest)

    def _retire_fragments(
        self, record: ControlRecord, objects: LiveObjects
    ) -> tuple[FragmentId, ...]:
        self._expected, self._is_catching_up = objects.own_fragments, False
        self._wiped_fragments = tuple(
            (node, fragment.key)
            for node, fragment in sorted(objects.predecessor_fragments)
            if fragment not in self.inventory
        )
        source_keys = {*record.archive.source_keys, *record.index.restoring_keys}
        retired = sorted(
            fragment
            for fragment in (self.inventory | self._discarded) - self._expected
            if record.is_attempt_resolved(*fragment.key[:2])
            and not (fragment.key in source_keys or objects.has_key(fragment.key))
        )
        for fragments in (self.inventory, self.unreadable, self._discarded):
            fragments.difference_update(retired)
        return tuple(retired)

    def _find_identities(self, record: ControlRecord) -> NodeIdentities:
        """A known identity under another name is a disk that has moved, and has no predecessor."""
        names, own_id, own_name = (
            record.membership.node_names,
            self.acceptor.state.node_id,
            self._info.name,
        )
        if names.get(own_id, own_name) != own_name:
            return NodeIdentities(own_id)
        predecessors = (node for node in names if names[node] == own_name and node != own_id)
        return NodeIdentities(own_id, frozenset(predecessors))

    def _publish_report(self, now: float) -> Publish:
        acceptor, durable = self.acceptor, self.acceptor.durable
        self._report_count += 1
        return Publish(
            StorageReport(
                self._info,
                self._report_count,
                durable.node_id,
                durable.job_id,
                acceptor.confirmed,
                durable.promised_generation,
                durable.promised_to,
                durable.accepted,
                probe=acceptor.probe if acceptor.state.promised_to == durable.promised_to else 0,
                leader_is_silent=now - self._leader_time > self._failure_timeout,
                disk_error=self.health.get_error(),
                missing_keys=tuple(sorted(f.key for f in self._expected - self.inventory)),
                is_witness=self._is_witness,
                shutdown_version=durable.shutdown_version,
                capacity_bytes=self.capacity_bytes,
                file_system_id=self.file_system_id,
                unreadable_keys=tuple(sorted(f.key for f in self._expected & self.unreadable)),
                refuses_fragments=self.health.is_refusing_fragments(),
                wiped_fragments=self._wiped_fragments,
                lineage=self._lineage,
                voter_count=self._voter_count,
                founded_job_id=acceptor.founded_job_id,
                newest_object=self._newest_object,
                has_committed_outcome=durable.accepted == self._outcome_version != NO_VERSION,
                can_read_disk=not self.health.get_timeout_error("read"),
                process_ids=() if acceptor.confirmed else durable.process_ids,
                confirmed_sequence=None if acceptor.confirmed else durable.confirmed_sequence,
                catalogs=self.manifests.list_complete_catalogs(),
                is_catching_up=self._is_catching_up,
                received=acceptor.state.accepted,
                has_backup=self._has_backup,
            )
        )


def _list_relays(write: RelayedWrite) -> list[Relay]:
    targets = write.relay_targets
    return [
        Relay(targets[group][0], replace(write, relay_targets=targets[group][1:]))
        for group in split_relay_targets(write, len(targets))
    ]
