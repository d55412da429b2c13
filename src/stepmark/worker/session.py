"""One rank in one generation, which is the life of a worker process: fencing and collectives."""

import os
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace
from functools import cached_property
from pathlib import Path
from typing import Any, Protocol, TypeVar

import msgspec

from stepmark.data.index.index_exchange import IndexExchange
from stepmark.data.source import UNKNOWN_STEP_COUNT, InputContext
from stepmark.errors import ForkError, Rollback
from stepmark.exchange.addresses import AddressResolver
from stepmark.exchange.errors import ExchangeError
from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.listener import ExchangeListener
from stepmark.exchange.shares import ShareGroup
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.protocol.agent import Failure
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.gate import Gate
from stepmark.protocol.launch import apply_options
from stepmark.protocol.progress import NOT_WAITING, WAITING_FOR_UNKNOWN_RANK, Activity
from stepmark.protocol.progress_page import ProgressPage
from stepmark.protocol.worker import ProgressMessage, WorkerDirective, WorkerSetup
from stepmark.worker.agent_link import AgentLink
from stepmark.worker.cost import CostEstimator
from stepmark.worker.file_lists import LaunchFileLists
from stepmark.worker.finiteness import FinitenessMonitor
from stepmark.worker.hashers import StepHashers
from stepmark.worker.machine import WorkerMachine
from stepmark.worker.program import Program
from stepmark.worker.resize_prefetch import ResizePrefetch
from stepmark.worker.step_timer import StepTimer
from stepmark.worker.waits import GatingWaiter, close_gate

ResultT = TypeVar("ResultT")
PROGRESS_MESSAGE_SECONDS = 0.2


def get_cache_directory(config: NodeConfig) -> Path:
    return Path(config.run_dir) / "cache"


class StepObserver(Protocol):
    """Called at the start and at the end of each step, inside it. Tools inject faults with it."""

    def begin_step(self, session: "Session") -> None: ...

    def end_step(self, session: "Session") -> None: ...


class Session:
    def __init__(
        self,
        setup: WorkerSetup,
        link: AgentLink,
        buffers: list[SharedBuffer],
        directive: WorkerDirective,
        program: Program,
        file_lists: LaunchFileLists,
    ) -> None:
        assert directive.assignment
        job = apply_options(setup.config.job, directive.assignment.options)
        self.config = config = msgspec.structs.replace(setup.config, job=job)
        self.link = link
        self._process_id = os.getpid()
        self.program = program
        if config.machine != config.name:
            file_lists.probed_world_size = directive.assignment.world_size
        self._file_lists, file_lists.generation = file_lists, directive.generation
        self.buffers = buffers
        self.generation = directive.generation
        self.assignment = assignment = directive.assignment
        self.accepted_changes = assignment.accepted_changes
        if f"dataset@{assignment.start_step}" in self.accepted_changes:
            self.accepted_changes += ("dataset",)
        program.allowed_changes, program.is_recovery = self.accepted_changes, assignment.is_recovery
        self.digest_descriptor = setup.memory.digests
        self.page = ProgressPage(setup.progress_descriptor)
        self.hashers = StepHashers(config.job.replay_check)
        self.finiteness = FinitenessMonitor(assignment.rank, assignment.world_size)
        self.cost = CostEstimator(directive.cost_seconds)
        self.timer = StepTimer()
        self.step_observer: StepObserver | None = None
        self.gate = Gate(config.gate)
        self.input_fingerprint: dict[str, str] = {}
        """Empty until the input is open."""
        self.machine = WorkerMachine(
            config.job, assignment.start_step, lambda: link.directive, time.monotonic
        )
        self.cleanup = ExitStack()
        """What must be released before the process can exit."""
        # The socket is shared with the agent's other processes, so only the assigned one accepts.
        self.listener = ExchangeListener(
            socket.socket(fileno=config.listener_descriptor),
            config.credentials,
            self.generation,
            directive.job_id,
        )
        self.resolver = AddressResolver(
            self.listener, assignment.rank, assignment.world_size, assignment.peer_addresses
        )
        self._group = ShareGroup(
            self.listener,
            assignment.rank,
            assignment.world_size,
            self.resolver.resolve_address,
            self._report_wait,
            waiter=self.create_waiter(),
        )
        self.cleanup.callback(self._group.close)
        self.resize_prefetch = ResizePrefetch()
        if directive.resharding:
            self.resize_prefetch.start(config, self.generation, directive.resharding)
        link.call_when_closed(self.listener.close)
        self._progress_message_time = 0.0

    @cached_property
    def input_context(self) -> InputContext:
        """It is created on first use, after the sampler version has been selected."""
        assignment = self.assignment
        return InputContext(
            assignment.rank,
            assignment.world_size,
            self.cache_directory,
            self.run_all_gather,
            self._report_progress,
            saved_dataset=assignment.input_fingerprint.get("dataset", ""),
            is_recovery=assignment.has_file_lists,
            file_lists=self._file_lists,
            is_own_checkpoint=assignment.is_recovery,
        )

    @cached_property
    def index_exchange(self) -> IndexExchange:
        def all_gather(value: bytes) -> list[bytes]:
            return self._call_group(lambda g, step, bits: g.all_gather(value, step, bits), 0)[0]

        return IndexExchange(replace(self.input_context, all_gather=all_gather))

    @property
    def cache_directory(self) -> Path:
        return get_cache_directory(self.config)

    @property
    def step(self) -> int:
        return self.machine.step

    def create_waiter(self) -> GatingWaiter | None:
        """Return that of a new group. A local cluster has no gate: its nodes share all cores."""
        return GatingWaiter(self.gate, self.timer) if self.config.gate else None

    def is_fenced(self) -> bool:
        return self.link.directive.generation != self.generation

    def check_fence(self) -> None:
        if os.getpid() != self._process_id:
            raise ForkError("only the worker's own process can call a collective, not a forked one")
        if self.is_fenced():
            raise Rollback

    def wait_until(
        self, condition: Callable[[WorkerDirective], object], timeout: float | None = None
    ) -> WorkerDirective:
        directive = self.link.wait_until(condition, timeout)
        self.check_fence()
        return directive

    def set_activity(self, activity: Activity) -> None:
        step_count = 0 if self.machine.step_count == UNKNOWN_STEP_COUNT else self.machine.step_count
        self.page.set_activity(self.generation, activity, self.step, step_count)
        if activity == "stepping":
            close_gate(self.gate, self.timer)
        else:
            self.gate.open()

    def _report_progress(self, label: str, done: int, total: int) -> None:
        self.check_fence()
        self.set_activity("starting")
        if time.monotonic() - self._progress_message_time >= PROGRESS_MESSAGE_SECONDS:
            self._progress_message_time = time.monotonic()
            self.link.send(ProgressMessage(f"{label} {done}/{total}"))

    def _report_wait(self, peer_rank: int) -> None:
        if not self.index_exchange.is_in_background:
            self.page.set_waiting_for(peer_rank)

    def run_collective(
        self, call: Callable[[ExchangeGroup, int, int], tuple[ResultT, int]], extra_control: int = 0
    ) -> tuple[ResultT, int]:
        """call(group, step, control) returns its result and the control bits of all ranks."""
        if self.index_exchange.is_open:
            self.check_fence()
            self.page.set_waiting_for(WAITING_FOR_UNKNOWN_RANK)
            self.index_exchange.serve_peers()
        return self._call_group(call, extra_control)

    def _call_group(
        self, call: Callable[[ExchangeGroup, int, int], tuple[ResultT, int]], extra_control: int
    ) -> tuple[ResultT, int]:
        self.check_fence()
        control = self.machine.create_control() | extra_control
        start_time = time.perf_counter()
        try:
            self._group.connect()
            result, control = call(self._group, self.step, control)
        except ExchangeError as error:
            peer_rank = NOT_WAITING if error.peer_rank is None else error.peer_rank
            self.link.send(Failure(self.generation, "exchange", self.step, str(error), peer_rank))
            self.wait_until(lambda _: False)
            raise
        finally:
            self._report_wait(NOT_WAITING)
        self.timer.add_collective(time.perf_counter() - start_time)
        self.machine.observe_control(control)
        return result, control

    def run_barrier(self, extra_control: int = 0) -> int:
        def call(group: ExchangeGroup, step: int, control: int) -> tuple[None, int]:
            return None, group.barrier(step, control)

        return self.run_collective(call, extra_control)[1]

    def run_all_gather(self, value: Any) -> list[Any]:
        return self.run_collective(lambda g, step, bits: g.all_gather(value, step, bits))[0]
