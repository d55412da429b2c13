"""What an agent knows of its current worker process, and when it needs a new one."""

import signal
from dataclasses import dataclass, field

from stepmark.agent.prestart import EarlyStart
from stepmark.protocol.agent import AgentDirective, ProvisionalAssignment
from stepmark.protocol.worker import RestoredPart, WorkerDirective


@dataclass
class WorkerState:
    start_generation: int = 0
    ready: bool = False
    killed: bool = False
    assigned_generation: int = 0
    """The one generation that the process runs."""
    start_time: float | None = None
    load_time: float | None = None
    """When its import ended, also with an error."""
    early: EarlyStart | None = None
    """Set if it has called the job's function before its assignment."""
    provisional: ProvisionalAssignment | None = None
    """That of the last directive which the process has been sent."""
    directive: WorkerDirective = field(default_factory=WorkerDirective)

    def is_fenced(self, directive: AgentDirective) -> bool:
        """Whether its generation has ended. Until it has exited, it may still use the buffers."""
        return 0 < self.assigned_generation < directive.read_generation

    def is_withdrawn(self, directive: AgentDirective, part: RestoredPart | None) -> bool:
        """Whether its provisional assignment, or the part that it has been sent, has changed."""
        if self.provisional is None:
            return False
        current = directive.provisional
        if directive.assignment and directive.restore:
            current = ProvisionalAssignment(directive.assignment, directive.restore.part.digest)
        return current != self.provisional or self.directive.restored not in (None, part)

    def needs_replacement(self, directive: AgentDirective, is_unresponsive: bool) -> bool:
        if self.assigned_generation:
            return self.is_fenced(directive)
        assignment = directive.worker_assignment
        is_evicted = assignment is not None and assignment.restart_worker
        is_still_loading = not self.ready and self.start_generation < directive.generation
        return is_unresponsive or (is_evicted and is_still_loading)


def describe_exit(exit_code: int) -> str:
    if exit_code < 0:
        return f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    return f"exited with code {exit_code}"
