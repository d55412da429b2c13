"""Logs what no command shows. A probe calls the original and changes no result.

The exceptions are requested faults, and the choice of gated uploads, which a job of this size
would not make by itself.
"""

import errno
import functools
import json
import os
import random
import secrets
import time
from contextlib import suppress
from pathlib import Path

import xxhash

from tests.audit.history import EventLog
from tests.audit.scenario import read_scenario

DIRECTORY_VARIABLE = "AUDIT_DIRECTORY"
STORED_BYTES_RATIO = 1.5
"""Of a 2+1 code."""


def create_probe_environment(directory):
    """Return the variables with which a launcher's processes import the job and the probes."""
    paths = [
        os.getenv("PYTHONPATH"),
        Path(__file__).parents[2],
        Path(__file__).with_name("startup"),
    ]
    python_path = os.pathsep.join(str(path) for path in paths if path)
    return {"PYTHONPATH": python_path, DIRECTORY_VARIABLE: str(directory)}


def log_probe(kind, generation=None, **fields):
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    if generation is not None:
        fields["generation"] = generation + int((directory / "generation_offset").read_text())
    EventLog(directory / "probes.jsonl").append(kind, **fields)


log_probe_once = functools.cache(log_probe)


def observe_method(owner, name):
    """The decorated function gets the result of each call, and then the call's arguments."""

    def install_probe(observe):
        original = getattr(owner, name)

        def call_observed(*arguments, **options):
            result = original(*arguments, **options)
            observe(result, *arguments)
            return result

        setattr(owner, name, call_observed)

    return install_probe


def precede_method(owner, name):
    """The decorated function gets the arguments of each call first, and may block or raise."""

    def install_probe(inject):
        original = getattr(owner, name)

        def call_after_injection(*arguments, **options):
            inject(*arguments)
            return original(*arguments, **options)

        setattr(owner, name, call_after_injection)

    return install_probe


def install_agent_probes():
    from stepmark.agent.actions import CancelTransfer, StartRestore, StartUpload
    from stepmark.agent.machine import AgentMachine
    from stepmark.agent.node import AgentNode
    from stepmark.agent.transfers import Transfers
    from stepmark.agent.workspaces import RESIDENT_BYTES, BufferWorkspace
    from stepmark.parts.awaited_sender import AwaitedSender
    from stepmark.parts.gated_sender import GatedSender

    @observe_method(GatedSender, "_send_chunk")
    def corrupt_source_on_request(_result, sender, *_arguments, **_options):
        """The fault corrupt_gated_source. Only the agent knows which buffer has its digest."""
        with suppress(FileNotFoundError):
            Path(os.environ[DIRECTORY_VARIABLE], "corrupt-source").unlink()
            code = sender._code
            ranges = code.list_data_ranges(random.randrange(code.data_count), 0, code.share_size)
            ranges[-1][random.randrange(len(ranges[-1]))] ^= 1
            log_probe("path", name="source of a gated upload corrupted")

    @observe_method(AgentNode, "_execute_actions")
    def log_actions(_result, node, actions):
        directive = node._machine.directive
        for action in actions:
            if isinstance(action, StartUpload) and action.snapshot.error:
                snapshot = action.snapshot
                log_probe("invalid_snapshot", snapshot.generation, attempt=snapshot.attempt)
            elif action == CancelTransfer("upload") and directive.is_last:
                log_probe("path", name="upload cancelled before the election")
            elif isinstance(action, StartRestore) and action.download and not directive.assignment:
                time = "before the election" if directive.is_last else "before the assignment"
                log_probe("path", name=f"download started {time}")

    @observe_method(AgentMachine, "handle_worker_death")
    def log_crash(_result, machine, *_arguments):
        if (failure := machine._failure) and failure.cause == "exit":
            log_probe("crash", failure.generation)

    @precede_method(AwaitedSender, "send_fragments")
    def log_awaited_upload(*_arguments):
        log_probe("path", name="awaited upload started")

    @observe_method(AwaitedSender, "_replace_stream")
    def log_replaced_holder(*_arguments):
        log_probe("path", name="holder replaced during an upload")

    @precede_method(Transfers, "rewrite_object")
    def log_repair_start(_transfers, action, _transfer):
        sources = action.rewrite.sources
        if len(sources) == 1 and sources[0].holders:
            log_probe("path", name="repair started")

    @observe_method(Transfers, "_replace_fragments")
    def log_replaced_fragments(*_arguments):
        log_probe("path", name="single fragments repaired")

    @observe_method(Transfers, "rewrite_object")
    def log_rewrite(result, *_arguments):
        if result.stored and result.stored.size >= RESIDENT_BYTES:
            log_probe("path", name="repair or import streamed")

    @observe_method(BufferWorkspace, "get_parity_buffer")
    def log_parity(*_arguments):
        log_probe("path", name="parity received in the idle buffer")


def install_coordinator_probes():
    """The event log itself has Unix times, which jump when the clock is set."""
    from stepmark.coordinator.checkpoint.checkpoints import Checkpoints
    from stepmark.coordinator.checkpoint.confirmation import HolderConfirmation
    from stepmark.coordinator.checkpoint.local_sets import SetCommit
    from stepmark.coordinator.checkpoint.upload_mode import UploadModes
    from stepmark.coordinator.context import CoordinatorContext
    from stepmark.coordinator.group import RankGroup
    from stepmark.coordinator.scheduling.moves import Moves

    scenario = read_scenario(Path(os.environ[DIRECTORY_VARIABLE], "scenario.json"))
    coordinator_id = secrets.token_hex(4)
    if rate := scenario.gated_bytes_per_second:
        seconds = STORED_BYTES_RATIO * max(scenario.workload.state_bytes) / rate
        UploadModes.choose_gated_seconds = lambda modes, _model: seconds * (modes.step_seconds > 0)

    @observe_method(HolderConfirmation, "_create_round")
    def log_repeated_round(round_, confirmation, *_arguments):
        if confirmation._round_count > 2:
            name = "read-back" if round_._check_data else "presence check"
            log_probe("path", name=f"{name} repeated")

    @observe_method(CoordinatorContext, "log_event")
    def log_event(_result, context, name):
        fields = context.events.pending[-1].fields
        renamed = {"object_kind" if key == "kind" else key: value for key, value in fields.items()}
        log_probe("logged", event=name, **renamed | {"coordinator": coordinator_id})
        if fields.get("during_upload"):
            log_probe("path", name="local set during an upload")

    @observe_method(Checkpoints, "advance_attempts")
    def log_hold(_result, checkpoints, *_arguments):
        if checkpoints.permit and checkpoints.permit.hold:
            log_probe_once("hold", checkpoints._generation)

    @observe_method(SetCommit, "advance_commit")
    def log_set_commit(_result, commit, *_arguments):
        if commit.attempt:
            log_probe_once("path", commit._generation, name="commit on demand started")

    @observe_method(RankGroup, "advance_checkpoints")
    def log_trial_phase(_result, group, *_arguments):
        if (phase := group.trial.phase.name.lower()) != "waiting":
            log_probe_once("path", group._generation, name=f"trial restore {phase}")

    @observe_method(Moves, "plan_batch")
    def log_move_plan(_result, moves, _now, record, *_arguments):
        if moves.batch:
            log_probe_once("path", record.version.generation, name="move planned")


def install_storage_probes(node_name):
    """A node may be killed between a write and its event, so each start logs the record too."""
    from stepmark.quorum.envelope import MAGIC, decode_envelope
    from stepmark.quorum.manifests.files import CatalogFile, decode_checkpoint_chain
    from stepmark.quorum.record import ControlRecord
    from stepmark.storage import control_files
    from stepmark.storage.credits import GatedReceiver
    from stepmark.storage.fragment_store import get_fragment_path
    from stepmark.storage.machine import StorageMachine
    from stepmark.storage.manifest_store import ManifestStore
    from stepmark.storage.verifier import FragmentVerifier

    @precede_method(os, "fsync")
    def degrade_fsync_on_request(_descriptor):
        path = Path(os.environ[DIRECTORY_VARIABLE], f"disk-{node_name.partition('/')[0]}")
        with suppress(FileNotFoundError):
            delay_seconds, has_errors = json.loads(path.read_text())
            log_probe("path", name=f"fsync {'failed' if has_errors else 'delayed'}")
            time.sleep(delay_seconds)
            if has_errors:
                raise OSError(errno.EIO, "the audit failed this fsync")

    def format_fragment(fragment, node_id):
        return f"{node_id:x}/{get_fragment_path(Path(), fragment).name}"

    @observe_method(FragmentVerifier, "_verify_batch")
    def log_confirmation(has_ended, verifier, _generation, fragments, check_data):
        machine = verifier._machine
        inventory, node_id = machine.inventory - machine.unreadable, machine.acceptor.state.node_id
        names = [format_fragment(f, node_id) for f in fragments if f in inventory]
        if has_ended and names:
            log_probe("read_back" if check_data else "present", fragments=names)

    @observe_method(StorageMachine, "_handle_write")
    def log_patch(_result, machine, write):
        if not write.encoded_record.startswith(MAGIC):
            is_applied = machine.acceptor.state.accepted >= write.version
            log_probe("path", name=f"record patch {'applied' if is_applied else 'refused'}")

    @observe_method(GatedReceiver, "_send_credit")
    def log_closed_gate(_result, receiver, *_arguments, **_options):
        if receiver._received_bytes and receiver._gate.is_any_rank_working():
            log_probe("path", name="credit withheld")

    node_ids, logged_catalogs = [], set()

    def describe_parts(checkpoint):
        objects = checkpoint.list_objects() if checkpoint else ()
        return {
            "fragments": [format_fragment(*pair) for o in objects for pair in o.list_fragments()],
            "is_verified": checkpoint and all(part.reference for part in checkpoint.parts),
        }

    @observe_method(ManifestStore, "sync_files")
    def log_catalogs(result, store, _action):
        read_file = store._directory.read_file
        for digest in result.complete.keys() - logged_catalogs:
            with suppress(TypeError):  # A fault has just destroyed a file.
                chain = decode_envelope(read_file(digest), CatalogFile).checkpoints[-1].chain
                parts = describe_parts(decode_checkpoint_chain(list(map(read_file, chain)))[-1])
                log_probe("catalog_parts", catalog=digest.hex(), **parts)
            log_probe("catalog", node_id=node_ids[-1], catalog=digest.hex())
            logged_catalogs.add(digest)

    def log_record(state):
        node_ids[:] = [state.node_id]
        if not state.encoded_record:
            return
        record = decode_envelope(state.encoded_record, ControlRecord)
        newest = record.get_newest_checkpoint()
        log_probe(
            "accepted",
            record.version.generation,
            node_id=state.node_id,
            voters=record.voters,
            version=f"{record.job_id}-{record.version}",
            digest=xxhash.xxh3_64_hexdigest(state.encoded_record),
            storage_nodes=record.storage_nodes,
            catalog=record.catalog and record.catalog.digest.hex(),
            step=newest.step if newest else 0,
            manifest=newest and f"{record.job_id}-g{newest.generation}-a{newest.attempt}",
            **({} if record.catalog else describe_parts(newest)),
        )

    observe_method(control_files, "write_state")(lambda _, _path, state, *_rest: log_record(state))
    observe_method(control_files, "load_or_create_state")(lambda state, _path: log_record(state))


def install_worker_probes():
    from stepmark.worker.background_copy import BackgroundCopier

    @observe_method(BackgroundCopier, "_run_copies")
    def log_copy(error, *_arguments):
        log_probe("path", name=f"background copy {'voided' if error else 'completed'}")
