"""Estimates a machine's slowness from its steal time, also if it has no rank.

Invariant: no estimate changes while spares download parts for the next assignment. A download
raises its machine's steal time, so the choice of a spare would otherwise cancel itself.

See journal/step-tail.md.
"""

import math
import statistics

from stepmark.coordinator.registry import Registry
from stepmark.protocol.agent import AgentReport

MARGIN_FRACTION = 0.02
"""A machine whose steal_fraction exceeds the median by less counts as having the median speed."""
SLOWNESS_PER_FRACTION = 2.0
REFRESH_SECONDS = 1.0
MAX_FROZEN_SECONDS = 120.0
"""It also discards the estimates of this coordinator's earlier leadership."""


class StealTimes:
    """Lasts across generations, because a download begins before the election."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._slowness: dict[str, float] = {}
        self._median_fraction = 0.0
        self._refresh_time = -math.inf
        self._is_frozen = False

    def set_frozen(self, is_frozen: bool) -> None:
        self._is_frozen = is_frozen

    def expire_estimates(self, now: float) -> None:
        if now - self._refresh_time >= (MAX_FROZEN_SECONDS if self._is_frozen else REFRESH_SECONDS):
            self._slowness, self._refresh_time = {}, now

    def estimate_slowness(self, report: AgentReport) -> float:
        """Return at least 1, and the same value for all agents of a machine."""
        if not self._slowness:
            fractions = [each.steal_fraction for each in self._registry.agents.values()]
            self._median_fraction = statistics.median_low(fractions or [0.0])
        excess = max(0.0, report.steal_fraction - self._median_fraction - MARGIN_FRACTION)
        return self._slowness.setdefault(report.info.machine, 1 + SLOWNESS_PER_FRACTION * excess)
