"""Bugs that the checks must catch. Each function returns a context in which one is patched in."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from stepmark.agent.buffer_state import BufferState
from stepmark.coordinator.checkpoint import attempt as attempts
from stepmark.coordinator.checkpoint import local_sets
from stepmark.coordinator.checkpoint.attempt import CheckpointAttempt
from stepmark.coordinator.checkpoint.checkpoints import Checkpoints
from stepmark.coordinator.checkpoint.confirmation import HolderConfirmation
from stepmark.coordinator.checkpoint.confirmation_round import ConfirmationRound
from stepmark.coordinator.operations import Operations
from stepmark.coordinator.scheduling import formation
from stepmark.protocol.agent import PreparedPart
from stepmark.quorum.acceptor import Acceptor, AcceptorState
from stepmark.quorum.electorate import Electorate
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.manifests.files import CatalogFile, decode_checkpoint_chain
from stepmark.quorum.manifests.replication import StorageSet
from stepmark.quorum.proposer import Proposer, ProposerPhase
from stepmark.quorum.record import NO_VERSION, ControlRecord
from stepmark.relay.machine import RelayMachine
from stepmark.storage.live_objects import index_objects, merge_indexes
from stepmark.storage.machine import StorageMachine
from stepmark.storage.manifest_replica import ManifestReplica
from stepmark.storage.manifest_store import ManifestStore
from tests.simulation import sharing_model
from tests.simulation.adoption_bugs import ADOPTION_BUGS
from tests.simulation.cluster import Cluster
from tests.simulation.event_loop import Disk
from tests.simulation.job import UNIT_BYTES, PrefetchingLoader, split_units
from tests.simulation.notice_bugs import NOTICE_BUGS
from tests.simulation.transfer_model import Transfers


def _wrap_method(owner: type, name: str, wrapper: Callable) -> AbstractContextManager:
    """wrapper gets the original method as its first argument."""
    original = getattr(owner, name)
    return patch.object(owner, name, lambda *args: wrapper(original, *args))


def plant_prefetch_cursor() -> AbstractContextManager:
    return patch.object(PrefetchingLoader, "get_cursor", lambda loader: loader.fetched_count)


@contextmanager
def plant_missing_part() -> Iterator[None]:
    def collect_uploads(original, attempt, now, reports) -> None:
        is_prepared = reports[-1].upload and reports[-1].upload.prepared
        original(attempt, now, reports if is_prepared else reports[:-1] or reports)

    def update_record(original, checkpoints, now, record, reports, storage):
        count = len(checkpoints.attempt.uploads) if checkpoints.attempt else None
        return original(checkpoints, now, record, reports[:count], storage)

    with (
        _wrap_method(CheckpointAttempt, "_collect_uploads", collect_uploads),
        _wrap_method(Checkpoints, "update_record", update_record),
    ):
        yield


@contextmanager
def plant_no_fencing() -> Iterator[None]:
    with (
        patch.object(Acceptor, "accepts_generation", lambda *_: True),
        patch.object(StorageMachine, "_check_generation", lambda *_: None),
    ):
        yield


def plant_no_write_back() -> AbstractContextManager:
    def write_back(original, proposer, record, nodes) -> None:
        original(proposer, record, nodes)
        if record.version != NO_VERSION:
            proposer.committed, proposer.pending, proposer.known = proposer.pending, None, record
            proposer.phase, proposer._confirmable = ProposerPhase.LEADING, {}

    return _wrap_method(Proposer, "_write_back", write_back)


def plant_early_acknowledgement() -> AbstractContextManager:
    def handle_message(original, machine, now, message) -> list:
        actions, acceptor = original(machine, now, message), machine.acceptor
        durable, acceptor.durable = acceptor.durable, acceptor.state
        actions.append(machine._publish_report(now))
        acceptor.durable = durable
        return actions

    return _wrap_method(StorageMachine, "handle_message", handle_message)


@contextmanager
def plant_voting_empty_disk() -> Iterator[None]:
    def create_disk(original, cluster, previous=None) -> Disk:
        return Disk(AcceptorState(previous.state.node_id)) if previous else original(cluster)

    with (
        _wrap_method(Cluster, "create_disk", create_disk),
        _confirm_at_start(lambda state: state.accepted == NO_VERSION),
    ):
        yield


def plant_no_unconfirmed_rule() -> AbstractContextManager:
    return _confirm_at_start(lambda _: True)


@contextmanager
def plant_no_probe_round() -> Iterator[None]:
    def advance_election(original, proposer, now, nodes) -> None:
        proposer._probe_rounds = [(0, {report.info.process_id for report in nodes.values()})]
        original(proposer, now, nodes)

    with _wrap_method(Proposer, "_advance_election", advance_election), omit_process_ids():
        yield


@contextmanager
def plant_no_holder_confirmation() -> Iterator[None]:
    with (
        patch.object(HolderConfirmation, "confirm_objects", lambda *_: True),
        plant_unchecked_output(),
    ):
        yield


def plant_unverified_base() -> AbstractContextManager:
    def initialize_instance(
        original, confirmation, context, generation, attempt, objects, *others
    ) -> None:
        uploaded = [stored for stored in objects if stored.key[:2] == (generation, attempt)]
        original(confirmation, context, generation, attempt, uploaded, *others)

    return _wrap_method(HolderConfirmation, "__init__", initialize_instance)


def plant_unread_fragments() -> AbstractContextManager:
    def create_request(original, confirmation, check):
        request = original(confirmation, check)
        return replace(
            request, fragments=(), presence_only=request.fragments + request.presence_only
        )

    return _wrap_method(ConfirmationRound, "_create_request", create_request)


def plant_lasting_read_back() -> AbstractContextManager:
    return patch.multiple(
        "stepmark.coordinator.checkpoint.confirmation",
        READ_BACK_AGE_TIMEOUTS=float("inf"),
        READ_BACK_IDLE_TIMEOUTS=float("inf"),
    )


def plant_lasting_presence() -> AbstractContextManager:
    return patch("stepmark.coordinator.checkpoint.confirmation.PRESENCE_AGE_TIMEOUTS", float("inf"))


def plant_unchecked_presence() -> AbstractContextManager:
    def create_request(original, round_, check):
        return replace(original(round_, check), presence_only=tuple(check.output_fragments))

    return _wrap_method(ConfirmationRound, "_create_request", create_request)


def plant_unchecked_upload() -> AbstractContextManager:
    """The buffer is compared with its seal before the upload, and not as it is sent."""

    def read_buffer(original, transfers, action) -> Iterator[float]:
        if not transfers._matches_seal(action):
            return (yield from original(transfers, action))
        yield next(original(transfers, action))
        return transfers._agent.buffers[action.buffer_index]

    return _wrap_method(Transfers, "_read_buffer", read_buffer)


def plant_shared_base() -> AbstractContextManager:
    return patch.multiple(
        ControlRecord,
        find_reusable_objects=lambda self: set(self.iterate_objects()),
        list_base_checkpoints=lambda self: self.checkpoints,
    )


def plant_unchecked_output() -> AbstractContextManager:
    return patch.object(HolderConfirmation, "find_output_problem", lambda *_: None)


def plant_unsynced_witness() -> AbstractContextManager:
    def has_quorum(original, electorate, votes) -> bool:
        return original(electorate, votes) or original(Electorate(electorate.voters), votes)

    return _wrap_method(Electorate, "has_quorum", has_quorum)


def plant_any_witness() -> AbstractContextManager:
    def has_quorum(original, electorate, votes) -> bool:
        present = tuple(witness for witness in electorate.witnesses if witness in votes)
        return original(Electorate(electorate.voters, present or electorate.witnesses), votes)

    return _wrap_method(Electorate, "has_quorum", has_quorum)


def plant_unconfirmed_shutdown() -> AbstractContextManager:
    def get_final_state(acceptor) -> AcceptorState:
        return replace(acceptor.state, shutdown_version=acceptor.state.accepted)

    return patch.object(Acceptor, "get_final_state", get_final_state)


def plant_absent_as_wiped() -> AbstractContextManager:
    return patch(
        "stepmark.quorum.shutdown.find_wiped_members",
        lambda record, nodes: record.get_members() - nodes.keys(),
    )


def plant_incomplete_set() -> AbstractContextManager:
    def search_sets(original, commit, now, record, can_store, may_wait) -> None:
        with patch.object(ControlRecord, "get_worker_count", lambda _: record.world_size - 1):
            original(commit, now, record, can_store, may_wait)

    return _wrap_method(local_sets.SetCommit, "_search_sets", search_sets)


@contextmanager
def plant_mixed_steps() -> Iterator[None]:
    def list_newest_snapshots(_record, reports) -> list[dict]:
        newest = [
            (report.info.process_id, max(report.local_snapshots, key=lambda local: local.step))
            for report in reports
            if report.local_snapshots
        ]
        return [dict(sorted(newest, key=lambda item: item[1].rank))]

    with (
        patch.object(local_sets, "list_local_sets", list_newest_snapshots),
        patch.object(attempts, "_check_same_boundary", lambda *_: None),
    ):
        yield


def plant_any_generation() -> AbstractContextManager:
    def list_sets(original, record, reports) -> list[dict]:
        records = (
            record.replace_launch(running_generation=g) for g in range(record.version.generation)
        )
        return [snapshots for other in records for snapshots in original(other, reports)]

    return _wrap_method(local_sets, "list_local_sets", list_sets)


def plant_unchecked_seal() -> AbstractContextManager:
    return patch.object(Transfers, "_matches_seal", lambda *_: True)


def plant_reused_upload_buffer() -> AbstractContextManager:
    def choose_free_index(original, buffers) -> int | None:
        with patch.object(buffers, "_uploads", {}):
            return original(buffers)

    return _wrap_method(BufferState, "_choose_free_index", choose_free_index)


def plant_commit_as_newest_set() -> AbstractContextManager:
    def close_attempts(original, buffers, directive) -> bool:
        committed_index, is_closed = buffers._committed_index, original(buffers, directive)
        if buffers._committed_index != committed_index:
            buffers._newest_index = buffers._committed_index
        return is_closed

    return _wrap_method(BufferState, "_close_resolved_attempts", close_attempts)


def plant_equal_unit_ids() -> AbstractContextManager:
    """One unit counts as common even where it differs. The commit's check still holds."""

    def encode_unit_ids(original, part) -> bytes:
        units = split_units(part)[1]
        start = len(part) - 3 * UNIT_BYTES
        return original(part[:start] + bytes(UNIT_BYTES) + b"".join(units[-2:]))

    return _wrap_method(sharing_model, "encode_unit_ids", encode_unit_ids)


@contextmanager
def plant_differing_common_block() -> Iterator[None]:
    with plant_equal_unit_ids(), patch.object(attempts, "matches_shares", lambda *_: True):
        yield


@contextmanager
def plant_share_without_upload() -> Iterator[None]:
    def send_fragments(original, transfers, task, data, streams, key) -> Iterator[float]:
        streams = [s for s in streams if s[0].key.kind != "share"]
        return original(transfers, task, data, streams, key)

    def list_objects(original, prepared) -> list:
        return original(replace(prepared, shares=()))

    with (
        _wrap_method(Transfers, "_send_fragments", send_fragments),
        _wrap_method(PreparedPart, "list_objects", list_objects),
    ):
        yield


def plant_collected_share() -> AbstractContextManager:
    """Only the newest checkpoint protects its shares."""

    def check_catalog(original, store, digest, present, identities, result) -> None:
        original(store, digest, present, identities, result)
        if digest not in result.complete:
            return
        catalog = decode_envelope(store._read_file(digest), CatalogFile)
        indexes = [store._indexes[chain, identities] for chain in catalog.outputs]
        for entry in catalog.checkpoints:
            checkpoint = decode_checkpoint_chain(list(map(store._read_file, entry.chain)))[-1]
            if entry is not catalog.checkpoints[-1]:
                checkpoint = replace(checkpoint, shared=())
            indexes.append(index_objects(checkpoint.list_objects(), identities))
        result.complete[digest] = merge_indexes(indexes)

    return _wrap_method(ManifestStore, "_check_catalog", check_catalog)


def plant_lasting_allowed_change() -> AbstractContextManager:
    return patch.object(
        formation, "list_accepted_changes", lambda _, record: record.launch.allowed_changes
    )


def plant_lasting_request() -> AbstractContextManager:
    return patch.object(Operations, "discard_ended_requests", lambda *_: None)


def plant_manifest_on_minority() -> AbstractContextManager:
    """Two nodes in different domains suffice, as two of three voters did."""

    def is_durable(storage, _record, holders) -> bool:
        return len({domain for node, domain in storage.domains.items() if node in holders}) > 1

    return patch.object(StorageSet, "is_durable", is_durable)


def plant_manifest_in_one_domain() -> AbstractContextManager:
    def is_durable(original, storage, record, holders) -> bool:
        return original(storage, record.replace_membership(parity_count=0), holders)

    return _wrap_method(StorageSet, "is_durable", is_durable)


def plant_unreplicated_membership() -> AbstractContextManager:
    def release_write(proposer, nodes, updates_storage_nodes) -> None:
        original(proposer, nodes, proposer.phase is ProposerPhase.LEADING)

    original = Proposer._release_write
    return patch.object(Proposer, "_release_write", release_write)


def plant_deletion_without_manifest() -> AbstractContextManager:
    """A node that lacks the catalog of a commit uses an older one."""

    def find_live_objects(original, machine, record):
        older = map(machine.manifests.find_live_objects, machine.manifests.list_complete_catalogs())
        return original(machine, record) or next(older, None)

    return _wrap_method(StorageMachine, "_find_live_objects", find_live_objects)


def plant_unprotected_staged_files() -> AbstractContextManager:
    def release_catalogs(original, replica, committed) -> None:
        replica._versions = {d: v for d, v in replica._versions.items() if v <= committed}
        original(replica, committed)

    return _wrap_method(ManifestReplica, "release_catalogs", release_catalogs)


def omit_process_ids() -> AbstractContextManager:
    """The record's process ids are a second check, which would hide the planted bug."""
    return patch("stepmark.quorum.proposer.update_process_ids", lambda record, _: record)


@contextmanager
def _confirm_at_start(condition: Callable[[AcceptorState], bool]) -> Iterator[None]:
    def initialize_instance(original, acceptor, state, process_id) -> None:
        original(acceptor, state, process_id)
        acceptor.confirmed = condition(state)

    with _wrap_method(Acceptor, "__init__", initialize_instance), omit_process_ids():
        yield


def plant_hidden_stopped_agent() -> AbstractContextManager:
    """The relay takes an open connection for a heartbeat."""

    def handle_deadline(original, relay, now):
        for process in relay._processes.values():
            if now - process.report_time > relay._config.heartbeat_seconds:
                process.report_time = now
                for connection in relay._connections.values():
                    connection.sent_counters.pop(process.report.info.process_id, None)
                process.report = replace(process.report, counter=process.report.counter + 1)
        return original(relay, now)

    return _wrap_method(RelayMachine, "handle_deadline", handle_deadline)


PLANTED_BUGS: dict[str, Callable[[], AbstractContextManager]] = {
    "prefetch_cursor": plant_prefetch_cursor,
    "missing_part": plant_missing_part,
    "no_fencing": plant_no_fencing,
    "no_write_back": plant_no_write_back,
    "early_acknowledgement": plant_early_acknowledgement,
    "voting_empty_disk": plant_voting_empty_disk,
    "no_unconfirmed_rule": plant_no_unconfirmed_rule,
    "no_probe_round": plant_no_probe_round,
    "no_holder_confirmation": plant_no_holder_confirmation,
    "unverified_base": plant_unverified_base,
    "unread_fragments": plant_unread_fragments,
    "lasting_read_back": plant_lasting_read_back,
    "lasting_presence": plant_lasting_presence,
    "unchecked_presence": plant_unchecked_presence,
    "unchecked_upload": plant_unchecked_upload,
    "shared_base": plant_shared_base,
    "unchecked_output": plant_unchecked_output,
    "unsynced_witness": plant_unsynced_witness,
    "any_witness": plant_any_witness,
    "unconfirmed_shutdown": plant_unconfirmed_shutdown,
    "incomplete_set": plant_incomplete_set,
    "mixed_steps": plant_mixed_steps,
    "any_generation": plant_any_generation,
    "unchecked_seal": plant_unchecked_seal,
    "reused_upload_buffer": plant_reused_upload_buffer,
    "commit_as_newest_set": plant_commit_as_newest_set,
    "differing_common_block": plant_differing_common_block,
    "share_without_upload": plant_share_without_upload,
    "collected_share": plant_collected_share,
    "lasting_allowed_change": plant_lasting_allowed_change,
    "lasting_request": plant_lasting_request,
    "absent_as_wiped": plant_absent_as_wiped,
    "manifest_on_minority": plant_manifest_on_minority,
    "manifest_in_one_domain": plant_manifest_in_one_domain,
    "unreplicated_membership": plant_unreplicated_membership,
    "deletion_without_manifest": plant_deletion_without_manifest,
    "unprotected_staged_files": plant_unprotected_staged_files,
    "hidden_stopped_agent": plant_hidden_stopped_agent,
    **ADOPTION_BUGS,
    **NOTICE_BUGS,
}
