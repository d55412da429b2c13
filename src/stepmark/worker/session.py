"""One rank in one generation: fencing, collectives, and the resources of the process."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from typing import Any, TypeVar

from stepmark.errors import Rollback
from stepmark.exchange.errors import ExchangeError
from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.listener import ExchangeListener
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.protocol.agent import NOT_WAITING, Activity, Assignment, Failure
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.progress_page import ProgressPage
from stepmark.protocol.worker import WorkerDirective
from stepmark.worker.agent_link import AgentLink
from stepmark.worker.boundary import CheckpointSchedule
from stepmark.worker.cost import CostEstimator
from stepmark.worker.interrupter import Interrupter
from stepmark.worker.replay import ReplayLog

ResultT = TypeVar("ResultT")


@dataclass
class ProcessResources:
    """What outlives a generation."""

    config: NodeConfig
    link: AgentLink
    listener: ExchangeListener
    buffers: list[SharedBuffer]
    page: ProgressPage
    interrupter: Interrupter = field(default_factory=Interrupter)
    replay: ReplayLog = field(default_factory=ReplayLog)
    cost: CostEstimator = field(default_factory=CostEstimator)
    program: str = ""
    """The fingerprints of the job's arguments and code."""


class Session:
    def __init__(
        self, resources: ProcessResources, generation: int, assignment: Assignment
    ) -> None:
        self.resources = resources
        self.generation = generation
        self.assignment = assignment
        self.step = assignment.start_step or 0
        self.step_count = 0
        self.has_failed = False
        self.schedule = CheckpointSchedule(resources.config.job.checkpoint_steps)
        self.cleanup = ExitStack()
        """What an integration releases, in the main thread, once the generation has ended."""
        self._group = ExchangeGroup(
            resources.listener,
            resources.config.credentials,
            generation,
            assignment.rank,
            assignment.world_size,
            assignment.peer_addresses,
            resources.page.set_waiting_for,
        )

    def is_fenced(self) -> bool:
        return self.resources.link.directive.generation != self.generation

    def check_fence(self) -> None:
        if self.is_fenced():
            self.resources.interrupter.disarm()
            raise Rollback

    def wait_until(
        self, condition: Callable[[WorkerDirective], object], timeout: float | None = None
    ) -> WorkerDirective:
        directive = self.resources.link.wait_until(
            lambda d: d.generation != self.generation or condition(d), timeout
        )
        self.check_fence()
        return directive

    def set_activity(self, activity: Activity) -> None:
        self.resources.page.set_activity(self.generation, activity, self.step, self.step_count)

    @contextmanager
    def enter_library(self) -> Iterator[None]:
        """Refuse a fenced caller, and hold off interrupts until the user's code runs again."""
        interrupter = self.resources.interrupter
        was_in_user_code, interrupter.in_user_code = interrupter.in_user_code, False
        try:
            self.check_fence()
            yield
        finally:
            interrupter.in_user_code = was_in_user_code

    def run_collective(
        self, call: Callable[[ExchangeGroup, int, int], tuple[ResultT, int]], extra_control: int = 0
    ) -> tuple[ResultT, int]:
        """call(group, step, control) returns its result and the control bits of all ranks."""
        resources = self.resources
        with self.enter_library():
            directive = resources.link.directive
            control = self.schedule.create_control(directive.permit) | extra_control
            self.check_fence()  # The permit must be of this generation.
            start_time = time.perf_counter()
            try:
                self._group.connect()
                result, control = call(self._group, self.step, control)
            except ExchangeError as error:
                peer_rank = NOT_WAITING if error.peer_rank is None else error.peer_rank
                resources.link.send(
                    Failure(self.generation, "exchange", self.step, str(error), peer_rank)
                )
                self.wait_until(lambda _: False)
                raise
            finally:
                resources.page.set_waiting_for(NOT_WAITING)
            resources.cost.add_collective(time.perf_counter() - start_time)
            self.schedule.observe_control(control)
            return result, control

    def run_barrier(self, extra_control: int = 0) -> int:
        def call(group: ExchangeGroup, step: int, control: int) -> tuple[None, int]:
            return None, group.barrier(step, control)

        return self.run_collective(call, extra_control)[1]

    def run_all_gather(self, value: Any) -> list[Any]:
        return self.run_collective(lambda g, step, bits: g.all_gather(value, step, bits))[0]

    def close(self) -> None:
        self.cleanup.close()
        self._group.close()
