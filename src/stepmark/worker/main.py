"""Entry point of the worker process. Its only argument is the descriptor of the agent's socket."""

import ctypes
import faulthandler
import gc
import os
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import msgspec

from stepmark.errors import Rollback, StepmarkError
from stepmark.exchange.listener import ExchangeListener
from stepmark.parts.shared_buffer import SharedBuffer, prefault_in_background
from stepmark.protocol.agent import NOT_WAITING, Failure
from stepmark.protocol.fingerprint import ARITHMETIC_SETTING
from stepmark.protocol.process import bind_to_parent
from stepmark.protocol.progress_page import ProgressPage
from stepmark.protocol.worker import (
    GenerationEntered,
    Notice,
    WorkerDirective,
    WorkerLoaded,
    WorkerSetup,
)
from stepmark.transport.sockets import receive_message
from stepmark.worker.agent_link import CLOSED, AgentLink
from stepmark.worker.arithmetic import compute_arithmetic_digest
from stepmark.worker.error_text import describe_error, is_usage_exit
from stepmark.worker.replay import StepReplayError
from stepmark.worker.session import ProcessResources, Session
from stepmark.worker.startup_watchdog import StartupWatchdog
from stepmark.worker.user_code import describe_environment, load_function
from stepmark.worker.worker import Worker, run_function

LOAD_COLLECTION_THRESHOLD = 1_000_000
"""Allocations between two collections while the job is imported; see journal/interrupts.md."""


def main() -> None:
    bind_to_parent()
    faulthandler.enable()  # A crash in native code leaves a traceback in the rank's log.
    agent_pid = os.getppid()
    signal.signal(signal.SIGTERM, lambda *_: os.kill(agent_pid, signal.SIGTERM))
    resources = _create_resources(socket.socket(fileno=int(sys.argv[1])))
    job, link = resources.config.job, resources.link
    assert job.target
    try:
        with _freeze_loaded_objects():
            function, entry_file = load_function(job.target, job.args)
    except (Exception, SystemExit) as error:
        link.send(WorkerLoaded({}, describe_error(error)))
        link.wait_until(lambda _: False)
        return
    environment = describe_environment(job.target, job.args, entry_file)
    resources.program = f"{environment['args']} {environment['code']}"
    # With --allow-change, this setting may differ between the ranks too.
    if ARITHMETIC_SETTING not in job.allowed_changes:
        environment[ARITHMETIC_SETTING] = compute_arithmetic_digest()
    # CPU time, because the first start competes with every other node of the machine.
    link.send(WorkerLoaded(environment, load_seconds=time.process_time()))
    watchdog = StartupWatchdog()
    while (directive := link.wait_until(lambda d: d.generation)) is not CLOSED:
        resources.page.set_activity(directive.generation, "idle")
        link.send(GenerationEntered(directive.generation))
        _run_generation(function, resources, watchdog, directive.generation)
        _release_memory()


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


def _release_memory() -> None:
    """Free the unwound state before the function allocates it again."""
    gc.collect()
    # glibc keeps freed memory in per-thread arenas, and each generation has new threads.
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim_heap(ctypes.c_size_t(0))


def _create_resources(connection: socket.socket) -> ProcessResources:
    setup = receive_message(connection, msgspec.msgpack.Decoder(WorkerSetup))
    config = setup.config
    inherited = (connection.fileno(), config.listener_descriptor, setup.progress_descriptor)
    for descriptor in (*inherited, *setup.buffer_descriptors):
        os.set_inheritable(descriptor, False)
    resources = ProcessResources(
        config,
        AgentLink(connection),
        ExchangeListener(socket.socket(fileno=config.listener_descriptor), config.credentials),
        [SharedBuffer(descriptor) for descriptor in setup.buffer_descriptors],
        ProgressPage(setup.progress_descriptor),
    )

    def handle_directive(directive: WorkerDirective) -> None:
        resources.listener.fence(directive.generation)
        resources.interrupter.interrupt_if_fenced()
        if directive.spare_buffer_size:
            prefault_in_background(resources.buffers, directive.spare_buffer_size)

    resources.link.start(handle_directive)
    return resources


def _run_generation(
    function: Callable[[Worker], object],
    resources: ProcessResources,
    watchdog: StartupWatchdog,
    generation: int,
) -> None:
    """Return once generation has ended."""
    link = resources.link
    directive = link.wait_until(lambda d: d.generation > generation or d.assignment)
    if directive.generation > generation or directive.assignment is None:
        return
    session = Session(resources, generation, directive.assignment)
    session.set_activity("starting")
    watchdog.watch(session)
    try:
        run_function(function, session)
    except Rollback as rollback:
        traceback.clear_frames(rollback.__traceback__)  # A thread may still refer to one of them.
    except BaseException as error:
        session.has_failed = True
        if isinstance(error, StepReplayError) or not session.is_fenced():
            link.send(_create_failure(session, error))
    else:
        session.set_activity("returned")
        link.send(Notice())
    # The exchange stays open until the coordinator has acted, or peers would report first.
    link.wait_until(lambda d: d.generation > generation)
    session.close()


def _create_failure(session: Session, error: BaseException) -> Failure:
    generation, step, message = session.generation, session.step, describe_error(error)
    if isinstance(error, StepReplayError):
        origin = session.assignment.rank if error.is_origin else NOT_WAITING
        return Failure(generation, "replay", step, str(error), origin)
    is_starting = session.resources.page.read().activity == "starting"
    if isinstance(error, StepmarkError) or (is_starting and is_usage_exit(error)):
        return Failure(generation, "fatal", step, message)
    print(message, file=sys.stderr)
    return Failure(generation, "exception", step, message)
