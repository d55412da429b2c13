"""What an agent knows of its current worker process, and when it needs a new one."""

import signal
from dataclasses import dataclass, field

from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.worker import WorkerDirective


@dataclass
class WorkerState:
    start_generation: int = 0
    ready: bool = False
    killed: bool = False
    entered_generation: int = 0
    assigned_generation: int = 0
    rank: int | None = None
    directive: WorkerDirective = field(default_factory=WorkerDirective)

    def is_unwinding(self, generation: int) -> bool:
        """Whether it may still run the function, and use the buffers, of an earlier generation."""
        return 0 < self.assigned_generation < generation and self.entered_generation < generation

    def needs_replacement(self, directive: AgentDirective, is_unresponsive: bool) -> bool:
        assignment = directive.assignment
        if self.assigned_generation == directive.generation:
            return False
        if assignment and assignment.restart_worker:
            return self.start_generation < directive.generation
        if is_unresponsive or self.rank is None:
            return is_unresponsive
        # Module-level objects of the last run survive in the process. Only a restore of the
        # same rank overwrites them.
        if assignment:
            return assignment.start_step is None or assignment.rank != self.rank
        return directive.spare_buffer_size is not None


def describe_exit(exit_code: int) -> str:
    if exit_code < 0:
        return f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    return f"exited with code {exit_code}"
