"""Entry point of the worker process. Its only argument is the descriptor of the agent's socket.

The process imports the job, waits for an assignment or a forecast, and runs one generation.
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
from stepmark.data.index.contexts import begin_job_import
from stepmark.parts.shared_buffer import SharedBuffer, list_used_buffers, prefault_in_background
from stepmark.protocol.process import (
    bind_to_parent,
    close_in_forked_children,
    restore_working_directory,
)
from stepmark.protocol.worker import ProgressMessage, WorkerDirective, WorkerLoaded, WorkerSetup
from stepmark.transport.sockets import preload_encryption, receive_message
from stepmark.worker.agent_link import AgentLink
from stepmark.worker.error_text import describe_error
from stepmark.worker.file_lists import LaunchFileLists
from stepmark.worker.finalization import finalize_globals_at_exit
from stepmark.worker.program import Program
from stepmark.worker.rank_variables import (
    explain_missing_group,
    forbid_rank_reads,
)
from stepmark.worker.session import Session, get_cache_directory
from stepmark.worker.startup import Startup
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
        used_buffers = list_used_buffers(buffers, directive.resident_index)
        prefault_in_background(used_buffers, directive.spare_buffer_size or 0)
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
    directive = link.wait_until(lambda directive: directive.assignment or directive.forecast)
    if not (directive.assignment or directive.forecast):
        os._exit(0)  # The job's exit handlers would see the initial state.
    restore_working_directory()
    create_session = partial(Session, setup, link, buffers, program=program, file_lists=file_lists)
    _run_generation(Startup(setup.config, link, directive, create_session), program, link)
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


def _run_generation(startup: Startup, program: Program, link: AgentLink) -> None:
    """Return when the job ends. If another generation starts instead, the process is killed."""
    with startup.cleanup:
        try:
            startup.prepare_process()
            with explain_missing_group():
                run_function(partial(call_job_function, program.function), startup)
        except BaseException as error:
            startup.report_error(error)
        else:
            startup.get_session().set_activity("returned")
            link.send(ProgressMessage())
        # The exchange stays open until the coordinator has acted, or peers would report first.
        link.wait_until(lambda _: False)
