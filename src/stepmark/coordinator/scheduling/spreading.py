"""Decides when the ranks of extra agents move to machines that have joined."""

from collections.abc import Collection

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.recovery.failures import FailureHistory

JOIN_TIMEOUTS = 3
JOIN_RECOVERIES = 20
"""A move restarts all ranks, and the steps gain little while any rank stays packed. So too few
spares wait for another one to join, for the longer of these many failure timeouts and recoveries.
"""


class Spreading:
    """Lasts for one generation. The next assignment prefers any spare to an extra agent."""

    def __init__(self, context: CoordinatorContext, history: FailureHistory) -> None:
        self.is_due = False
        self._context = context
        self._history = history
        self._spares: set[int] = set()
        self._join_time = 0.0
        self._earlier_spares = history.tried_spares

    def postpone_move(self) -> None:
        self.is_due = False

    def observe_spares(self, now: float, packed_count: int, spares: Collection[int]) -> None:
        """Each spare causes one restart at most, because an assignment may still avoid it."""
        untried = set(spares) - self._earlier_spares
        if untried - self._spares:
            self._join_time = now
        self._spares = untried
        timeout = max(
            JOIN_TIMEOUTS * self._context.config.failure_timeout,
            JOIN_RECOVERIES * self._history.recovery_seconds,
        )
        if untried and (len(untried) >= packed_count or now - self._join_time >= timeout):
            self.is_due = True
            self._history.record_tried_spares(spares)
