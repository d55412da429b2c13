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
from stepmark.quorum.record import ControlRecord, Outcome, has_quorum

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
        self._needed_voters: Set[int] = frozenset()

    def observe_progress(
        self,
        now: float,
        record: ControlRecord,
        storage: StorageMap,
        plan: DrainPlan,
        is_moving_data: bool,
        is_data_needed: bool,
        are_voters_changing: bool,
    ) -> None:
        """Call it before each write once the job has ended. record must be committed."""
        signalled = plan.signalled_nodes
        holders = signalled if is_data_needed else frozenset()
        self._needed_nodes = holders and holders & list_needed_nodes(record, storage)
        self._needed_voters = signalled and list_needed_voters(self._context, record, plan)
        is_pending = plan.has_recent_notice or (plan.has_deadline and bool(self._needed_nodes))
        is_pending |= plan.needs_other_voters
        is_pending |= bool(
            signalled and (plan.has_deadline or self.is_waiting) and are_voters_changing
        )
        if not is_pending:
            self._progress_time = None
        elif is_moving_data or plan.has_recent_notice or self._progress_time is None:
            self._progress_time = now
        timeout = BLOCKED_TIMEOUTS * self._context.config.failure_timeout
        self.is_waiting = self._progress_time is not None and now - self._progress_time < timeout
        self.released_launchers = () if self.is_waiting else plan.signalled_launchers

    def release_outcome(self, outcome: Outcome, plan: DrainPlan) -> Outcome | None:
        """Return the outcome to propose, or None if it must wait."""
        if self.is_waiting:
            return None
        if outcome.message:
            return outcome
        if machines := list_signalled_machines(self._context, plan, self._needed_nodes):
            message = f"keep the --dir of {join_names(machines)}, whose data could not be moved"
        elif machines := list_signalled_machines(self._context, plan, self._needed_voters):
            message = f"keep the --dir of {join_names(machines)}, whose vote a restart needs"
        else:
            return outcome
        return replace(outcome, message=message)


def list_needed_voters(
    context: CoordinatorContext, record: ControlRecord, plan: DrainPlan
) -> set[int]:
    """Return the signalled members, unless the other live nodes are a quorum after a restart."""
    remaining = context.registry.get_acceptors().keys() - plan.signalled_nodes
    can_restart = has_quorum(record, dict.fromkeys(remaining, False))
    return set() if can_restart else record.get_members() & plan.signalled_nodes


def list_signalled_machines(
    context: CoordinatorContext, plan: DrainPlan, node_ids: Set[int]
) -> tuple[str, ...]:
    """Return none after SIGTERM to all machines, which is an ordinary stop."""
    registry = context.registry
    remaining = (
        node not in plan.signalled_nodes and report.info.process_id not in plan.process_ids
        for node, report in registry.storage.items()
    )
    if not (node_ids and any(remaining)):
        return ()
    nodes = registry.storage | registry.witnesses
    signalled = plan.signalled_nodes.intersection(node_ids, nodes)
    return tuple(sorted({nodes[node].info.machine for node in signalled}))
