"""Delays the job's outcome until the machines that got SIGTERM hold nothing that it needs.

Every launcher exits once it sees an outcome, and the disks of those machines may then be deleted.
See journal/notices.md.
"""

from collections.abc import Collection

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
        self._context = context
        self._progress_time = 0.0

    def release_outcome(
        self,
        now: float,
        outcome: Outcome,
        record: ControlRecord,
        storage: StorageMap,
        plan: DrainPlan,
        is_moving_data: bool,
        are_voters_changing: bool,
    ) -> Outcome | None:
        """Return the outcome to propose, or None if it must wait. record must be committed."""
        if not plan.signalled_nodes:
            return outcome
        if is_moving_data or not self.is_waiting:
            self._progress_time = now
        needed_nodes = plan.signalled_nodes & list_needed_nodes(record, storage)
        is_pending = plan.has_deadline and bool(needed_nodes or plan.has_recent_notice)
        is_pending |= (plan.has_deadline or self.is_waiting) and are_voters_changing
        timeout = BLOCKED_TIMEOUTS * self._context.config.failure_timeout
        self.is_waiting = is_pending and now - self._progress_time < timeout
        return None if self.is_waiting else self._name_needed_machines(outcome, plan, needed_nodes)

    def _name_needed_machines(
        self, outcome: Outcome, plan: DrainPlan, needed_nodes: Collection[int]
    ) -> Outcome:
        """SIGTERM to all machines is an ordinary stop, which needs no message."""
        nodes = self._context.registry.storage
        machines = {nodes[node].info.machine for node in needed_nodes if node in nodes}
        if outcome.message or not machines or plan.signalled_nodes.issuperset(nodes):
            return outcome
        message = f"keep the --dir of {join_names(machines)}, whose data could not be moved"
        return replace(outcome, message=message)
