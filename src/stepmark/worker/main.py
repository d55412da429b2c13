"""Entry point of the worker process. Its only argument is the descriptor of the agent's socket.

The process imports the job, waits for an assignment, and runs that one generation.
"""

import faulthandler
import gc
import importlib
import os
import signal
import socket
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

# msgspec loads typing_extensions, whose patches of `typing` slow down the import of NumPy.
import numpy  # noqa: F401

# isort: split
import msgspec

from stepmark.data.generator_setters import observe_setters
from stepmark.data.index.contexts import begin_job_import, confirm_imported_indexes
from stepmark.data.order.sampler_version import select_sampler_version
from stepmark.data.rules import select_rules_version
from stepmark.errors import DataError, StepmarkError
from stepmark.parts.shared_buffer import SharedBuffer, list_used_buffers, prefault_in_background
from stepmark.protocol.agent import Failure
from stepmark.protocol.process import bind_to_parent, close_in_forked_children
from stepmark.protocol.progress import NOT_WAITING
from stepmark.protocol.worker import ProgressMessage, WorkerDirective, WorkerLoaded, WorkerSetup
from stepmark.transport.sockets import preload_encryption, receive_message
from stepmark.worker.agent_link import AgentLink
from stepmark.worker.error_text import describe_error, is_usage_exit, locate_error
from stepmark.worker.file_lists import LaunchFileLists
from stepmark.worker.finalization import finalize_globals_at_exit
from stepmark.worker.program import Program
from stepmark.worker.rank_variables import (
    explain_missing_group,
    forbid_local_rank_reads,
    forbid_rank_reads,
    set_rank,
)
from stepmark.worker.replay import StepReplayError
from stepmark.worker.session import Session, get_cache_directory
from stepmark.worker.store_outages import start_outage_reports
from stepmark.worker.termination import call_job_function, observe_signal_handlers
from stepmark.worker.worker import run_function

PRELOADED_MODULES = {"numpy": "numpy.random", "torch": "torch._dynamo"}
"""What each library would otherwise import during a recovery, such as with its first optimizer."""
LOAD_COLLECTION_THRESHOLD = 1_000_000
"""Allocations between two collections while the job is imported; see journal/interrupts.md."""


def main() -> None:
    bind_to_parent()
    faulthandler.enable()  # A crash in native code leaves a traceback in the rank's log.
    agent_pid = os.getppid()
    signal.signal(signal.SIGTERM, lambda *_: os.kill(agent_pid, signal.SIGTERM))
    observe_signal_handlers()
    connection = socket.socket(fileno=int(sys.argv[1]))
    setup = receive_message(connection, msgspec.msgpack.Decoder(WorkerSetup))
    for descriptor in (connection.fileno(), *setup.list_descriptors()):
        os.set_inheritable(descriptor, False)
    close_in_forked_children(setup.config.listener_descriptor)
    buffers = [SharedBuffer(descriptor) for descriptor in setup.memory.buffers]
    job, link = setup.config.job, AgentLink(connection)
    file_lists = LaunchFileLists(link, setup.config.machine)

    def handle_directive(directive: WorkerDirective) -> None:
        prefault_in_background(list_used_buffers(buffers), directive.spare_buffer_size or 0)
        file_lists.answer_probe(directive)

    link.start(handle_directive)
    preload_encryption(setup.config.credentials)
    begin_job_import(get_cache_directory(setup.config), file_lists)
    observe_setters()
    assert job.target
    try:
        with _freeze_loaded_objects(), forbid_rank_reads(job.workers), explain_missing_group():
            program = Program(
                job.target, job.args, job.allowed_changes, setup.config.args_fingerprint
            )
            for library in PRELOADED_MODULES.keys() & sys.modules.keys():
                importlib.import_module(PRELOADED_MODULES[library])
    except (Exception, SystemExit) as error:
        link.send(WorkerLoaded({}, describe_error(error)))
        link.wait_until(lambda _: False)
        return
    # CPU time, because the first start competes with every other node of the machine.
    link.send(WorkerLoaded(program.environment, load_seconds=time.process_time()))
    directive = link.wait_until(lambda directive: directive.assignment)
    if directive.assignment is None:
        os._exit(0)  # The job's exit handlers would see the initial state.
    _run_generation(Session(setup, link, buffers, directive, program, file_lists))
    finalize_globals_at_exit()


@contextmanager
def _freeze_loaded_objects() -> Iterator[None]:
    """Collect once after the imports, and exempt what survives from every later collection."""
    thresholds = gc.get_threshold()
    gc.set_threshold(LOAD_COLLECTION_THRESHOLD)
    yield
    gc.collect()
    gc.freeze()
    if gc.get_threshold()[0] == LOAD_COLLECTION_THRESHOLD:  # The job may have set its own.
        gc.set_threshold(*thresholds)


def _run_generation(session: Session) -> None:
    """Return when the job ends. If another generation starts instead, the process is killed."""
    config, is_distributed = session.config, session.assignment.world_size > 1
    set_rank(session.assignment.rank, is_distributed)
    if is_distributed and config.machine != config.name and not config.job.accept_global_local_rank:
        forbid_local_rank_reads()
    with session.cleanup:
        session.set_activity("starting")
        try:
            start_outage_reports(session)
            is_resume = session.assignment.start_step is not None
            saved_fingerprint = session.assignment.input_fingerprint if is_resume else None
            select_sampler_version(saved_fingerprint)
            select_rules_version(saved_fingerprint)
            confirm_imported_indexes(session.index_exchange)
            with explain_missing_group():
                run_function(partial(call_job_function, session.program.function), session)
        except BaseException as error:
            if not session.is_fenced():
                session.link.send(_create_failure(session, error))
        else:
            session.set_activity("returned")
            session.link.send(ProgressMessage())
        # The exchange stays open until the coordinator has acted, or peers would report first.
        session.link.wait_until(lambda _: False)


def _create_failure(session: Session, error: BaseException) -> Failure:
    generation, step, message = session.generation, session.step, describe_error(error)
    if isinstance(error, StepReplayError):
        origin = session.assignment.rank if error.is_origin else NOT_WAITING
        return Failure(generation, "replay", step, str(error), origin)
    error_type = type(error).__name__
    if isinstance(error, DataError):
        origin = NOT_WAITING if error.is_from_peer else session.assignment.rank
        if not error.is_from_peer:  # While the job waits for a spare, nothing else names the file.
            print(message, file=sys.stderr)
        fingerprint = session.input_fingerprint
        return Failure(generation, "input", step, message, origin, error_type, fingerprint)
    is_starting = session.page.read().activity == "starting"
    if isinstance(error, StepmarkError) or (is_starting and is_usage_exit(error)):
        return Failure(generation, "fatal", step, message, error_type=error_type)
    print(message, file=sys.stderr)
    location = locate_error(error)
    return Failure(generation, "exception", step, message, error_type=error_type, location=location)
