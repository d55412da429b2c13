"""Decisions of a storage node: voting, fencing and garbage collection. No I/O happens here."""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from stepmark.parts.messages import Refusal
from stepmark.protocol.actions import Publish, Reply
from stepmark.quorum.acceptor import Acceptor, AcceptorState
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.lineage import NO_LINEAGE, create_lineage
from stepmark.quorum.messages import (
    ConfirmFragments,
    FragmentsConfirmed,
    MessageToStorage,
    NodeInfo,
    ReadRecord,
    RecordContent,
    StorageDirective,
    StorageReport,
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
from stepmark.transport.sockets import Address


@dataclass(frozen=True)
class PersistState:
    """Sync state to disk, then call handle_persisted. Nothing is acknowledged before that."""

    state: AcceptorState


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
    message: WriteRecord


StorageAction = Publish | Reply | PersistState | ApplyCommit | VerifyFragments | Relay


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
        self.read_count = self.capacity_bytes = 0
        self._info = info
        self._is_witness = is_witness
        self._failure_timeout = failure_timeout
        self._checks: dict[ConfirmFragments, _Check] = {}
        """For each request whose attempt is unresolved."""
        self._expected: set[FragmentId] = set()
        self._wiped_fragments: tuple[tuple[int, ObjectKey], ...] = ()
        self._announced_commit = self._applied = self._outcome_version = NO_VERSION
        self._lineage = NO_LINEAGE
        self._voter_count = 0
        self._newest_object: StoredObject | None = None
        if state.encoded_record:
            record = decode_envelope(state.encoded_record, ControlRecord)
            self._lineage = create_lineage(record, max_writers=None)
            self._voter_count = len(record.voters) if state.node_id in record.voters else 0
            objects = record.checkpoints[-1].list_objects() if record.checkpoints else ()
            self._newest_object = max(objects, key=lambda stored: stored.key, default=None)
        self._leader_time = float("-inf")
        self._persisting = False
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
        return []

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
        return [
            self._publish_report(now),
            *self._apply_commit(NO_VERSION),
            *self._persist_changes(),
        ]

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
        return [self._publish_report(now), *self._persist_changes()]

    def expand_write(self, write: WriteRecord) -> WriteRecord | None:
        """Return write with the whole record, or None if this node lacks the base of its patch."""
        encoded_record = expand_record(self.acceptor.state.encoded_record, write.encoded_record)
        return None if encoded_record is None else replace(write, encoded_record=encoded_record)

    def check_access(self, job_id: int, generation: int | None) -> Refusal | None:
        """Admit a fragment read or write. generation is None for a reader of committed data."""
        if self.acceptor.state.job_id not in (0, job_id):
            return Refusal("other_job", f"node holds job {self.acceptor.state.job_id:x}")
        return None if generation is None else self._check_generation(generation)

    def add_fragment(self, fragment: FragmentId) -> Refusal | None:
        """Register a verified and synced fragment. It may be acknowledged if this returns None."""
        self.inventory.add(fragment)
        self.unreadable.discard(fragment)
        return self._check_generation(fragment.key.generation)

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
        fragments = request.fragments + request.presence_only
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

    def _check_generation(self, generation: int) -> Refusal | None:
        current = self.acceptor.state.promised_generation
        if generation < current:
            return Refusal("fenced", f"generation={generation} is older than {current}")
        if not self.acceptor.confirmed:
            return Refusal("catching_up", "node has started and is catching up")
        return None

    def _handle_directive(self, now: float, directive: StorageDirective) -> list[StorageAction]:
        acceptor = self.acceptor
        before = (acceptor.confirmed, acceptor.probe, self._outcome_version)
        if not acceptor.handle_directive(directive):
            return []
        self._leader_time = now if directive.active else float("-inf")
        actions = [*self._apply_commit(directive.committed), *self._persist_changes()]
        if before != (acceptor.confirmed, acceptor.probe, self._outcome_version):
            actions.append(self._publish_report(now))
        return actions

    def _handle_write(self, write: WriteRecord) -> list[StorageAction]:
        targets = write.relay_targets
        relays = [
            Relay(targets[group][0], replace(write, relay_targets=targets[group][1:]))
            for group in split_relay_targets(targets)
        ]
        if expanded := self.expand_write(write):
            self.acceptor.handle_write(expanded)
        return [*relays, *self._persist_changes(), *self._apply_commit(write.committed)]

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
        durable = self.acceptor.durable
        is_same_generation = durable.accepted.generation == announced.generation
        if not (is_same_generation and self._applied < durable.accepted <= announced):
            return []
        self._applied = durable.accepted
        record = decode_envelope(durable.encoded_record, ControlRecord)
        self._lineage, self._newest_object = create_lineage(record), None
        self._voter_count = len(record.voters) if durable.node_id in record.voters else 0
        self._outcome_version = record.version if record.outcome else NO_VERSION
        live_keys = set(record.archive.source_keys)
        self._expected = set()
        for stored in record.iterate_objects():
            live_keys.add(stored.key)
            if durable.node_id in stored.holders:
                number = stored.holders.index(durable.node_id)
                self._expected.add(FragmentId(stored.key, stored.data_count, number))
        self._wiped_fragments = self._find_wiped_fragments(record)
        retired = sorted(
            fragment
            for fragment in self.inventory | self._discarded
            if fragment.key not in live_keys and record.is_attempt_resolved(*fragment.key[:2])
        )
        for fragments in (self.inventory, self.unreadable, self._discarded):
            fragments.difference_update(retired)
        self._checks = {
            request: check
            for request, check in self._checks.items()
            if not record.is_attempt_resolved(request.generation, request.attempt)
        }
        return [ApplyCommit(durable.encoded_record, tuple(retired), record.outcome is not None)]

    def _find_wiped_fragments(self, record: ControlRecord) -> tuple[tuple[int, ObjectKey], ...]:
        """A known identity under another name is a disk that has moved, and has no predecessor."""
        names, own_id, own_name = record.node_names, self.acceptor.state.node_id, self._info.name
        predecessors = {node for node in names if names[node] == own_name and node != own_id}
        if not predecessors or names.get(own_id, own_name) != own_name:
            return ()
        return tuple(
            (node, stored.key)
            for stored in dict.fromkeys(record.iterate_objects())
            for fragment, node in stored.list_fragments()
            if node in predecessors and fragment not in self.inventory
        )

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
            )
        )
