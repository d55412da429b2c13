"""Delays the exit of the machines that got SIGTERM until they hold nothing that the job needs.

A launcher exits once it sees an outcome and the end of the last archive copy, so both wait. One
that serves the job waits until the status releases it. See journal/notices.md.
"""

from collections.abc import Set

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.drains import DrainPlan, list_needed_nodes
from stepmark.protocol.text import join_names
from stepmark.quorum.record import ControlRecord, Outcome

BLOCKED_TIMEOUTS = 2
"""The wait without progress. A launcher that got SIGTERM waits for one failure timeout more."""


class Evacuation:
    """Lasts for one generation."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.is_waiting = False
        self.released_launchers: tuple[tuple[str, int], ...] = ()
        self._context = context
        self._progress_time: float | None = None
        self._needed_nodes: Set[int] = frozenset()

    def observe_progress(
        self,
        now: float,
        record: ControlRecord,
        storage: StorageMap,
        plan: DrainPlan,
        is_moving_data: bool,
        are_voters_changing: bool,
    ) -> None:
        """Call it before each write once the job has ended. record must be committed."""
        signalled = plan.signalled_nodes
        self._needed_nodes = signalled and signalled & list_needed_nodes(record, storage)
        is_pending = plan.has_deadline and bool(self._needed_nodes or plan.has_recent_notice)
        is_pending |= bool(
            signalled and (plan.has_deadline or self.is_waiting) and are_voters_changing
        )
        if not is_pending:
            self._progress_time = None
        elif is_moving_data or self._progress_time is None:
            self._progress_time = now
        timeout = BLOCKED_TIMEOUTS * self._context.config.failure_timeout
        self.is_waiting = self._progress_time is not None and now - self._progress_time < timeout
        self.released_launchers = () if self.is_waiting else plan.signalled_launchers

    def release_outcome(self, outcome: Outcome, plan: DrainPlan) -> Outcome | None:
        """Return the outcome to propose, or None if it must wait.

        SIGTERM to all machines is an ordinary stop, which needs no message.
        """
        if self.is_waiting:
            return None
        nodes = self._context.registry.storage
        machines = {nodes[node].info.machine for node in self._needed_nodes if node in nodes}
        if outcome.message or not machines or plan.signalled_nodes.issuperset(nodes):
            return outcome
        message = f"keep the --dir of {join_names(machines)}, whose data could not be moved"
        return replace(outcome, message=message)
