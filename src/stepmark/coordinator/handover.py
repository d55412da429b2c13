"""When a coordinator leaves the leadership to another one."""

from collections.abc import Callable

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.drains import list_draining_coordinators, should_yield_leadership
from stepmark.coordinator.leader import LeaderDecision
from stepmark.coordinator.operations import Operations
from stepmark.quorum.record import ControlRecord, Drain

MAX_ISOLATED_YIELD_SECONDS = 5.0
"""Below a reader's timeout, because the other coordinators may be dead."""


class Handover:
    def __init__(self, context: CoordinatorContext, operations: Operations) -> None:
        self._context = context
        self._operations = operations
        self._minority_start_time: float | None = None
        self._isolation_start_time: float | None = None
        """None until a leader knows of another coordinator, and after a yield in isolation."""
        self._deadline = float("-inf")
        """Until then it starts no election, even if its successor has a drain request too."""

    def expect_other_coordinators(self, now: float) -> None:
        self._isolation_start_time = now

    def may_start_election(self, now: float, known: ControlRecord | None) -> bool:
        must_yield = self._is_draining(known) or self._is_in_minority(now, known)
        return not must_yield and now >= self._deadline

    def list_draining_coordinators(self, known: ControlRecord | None) -> set[int]:
        return list_draining_coordinators(self._context, self._list_drains(known))

    def revise_decision(
        self,
        now: float,
        decision: LeaderDecision,
        record: ControlRecord,
        has_quorum: Callable[[float], bool],
    ) -> LeaderDecision:
        """Return the leader's decision, or RELEASE_LEADERSHIP if another one may do better."""
        timeout = self._context.config.failure_timeout
        if self._should_yield_in_isolation(now, record, has_quorum):
            self._deadline = now + min(timeout, MAX_ISOLATED_YIELD_SECONDS)
            return LeaderDecision.RELEASE_LEADERSHIP
        if decision is LeaderDecision.RELEASE_LEADERSHIP:
            self._deadline = now + timeout
        elif decision is LeaderDecision.CONTINUE and self._is_in_minority(now, record):
            return LeaderDecision.RELEASE_LEADERSHIP
        return decision

    def _is_draining(self, known: ControlRecord | None) -> bool:
        """Whether it is draining and another coordinator can take over. No other creates a job."""
        return bool(self._context.registry.job_id) and should_yield_leadership(
            self._context, self._list_drains(known)
        )

    def _list_drains(self, known: ControlRecord | None) -> list[Drain]:
        recorded = known.membership.drains if known else ()
        return [drain for drain in recorded if drain.is_complete] + self._operations.list_drains()

    def _is_in_minority(self, now: float, known: ControlRecord | None) -> bool:
        """Whether another coordinator has long reached enough agents while this one has not.

        A draining one does not count: it leaves the election to others too.
        """
        config, registry = self._context.config, self._context.registry
        draining = self.list_draining_coordinators(known)
        counts = (r.agent_count for key, r in registry.coordinators.items() if key not in draining)
        others = max(counts, default=0)
        is_in_minority = len(registry.agents) < config.workers <= others
        self._minority_start_time = (self._minority_start_time or now) if is_in_minority else None
        return now - (self._minority_start_time or now) > 2 * config.failure_timeout

    def _should_yield_in_isolation(
        self, now: float, record: ControlRecord, has_quorum: Callable[[float], bool]
    ) -> bool:
        """Whether it has long had too few agents, and no report of the other coordinators.

        These may reach enough agents, or be dead, so it yields only once until it hears one again.
        """
        config, registry = self._context.config, self._context.registry
        if not registry.coordinators and self._isolation_start_time is None:
            return False
        lacks_agents = len(registry.agents) < config.workers and not record.outcome
        if registry.coordinators or not (lacks_agents and has_quorum(now)):
            self._isolation_start_time = now
        if now - (self._isolation_start_time or now) <= 2 * config.failure_timeout:
            return False
        self._isolation_start_time = None
        return True
