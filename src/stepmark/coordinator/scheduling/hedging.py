"""Lets spares download the parts of suspected ranks before these are declared lost.

Invariants:
- A spare downloads at most one part, and only while its rank is suspected.
- Silence that a stall of the leader or of its network may explain is no suspicion.

See journal/hedged-restores.md.
"""

from collections.abc import Collection, Mapping

from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.agent import Assignment

SUSPICION_HEARTBEATS = 2.5
LATE_HEARTBEATS = 1.5
"""A report or a scan that takes this many periods is late."""


class Hedging:
    """Lasts for one generation."""

    def __init__(
        self, context: CoordinatorContext, now: float, assignments: Mapping[int, Assignment]
    ) -> None:
        self.silent_agents: list[int] = []
        """The ranks' agents that were suspected at the last scan."""
        self.preloads: dict[int, int] = {}
        """The rank whose part each spare loads, by process id."""
        self._registry, config = context.registry, context.config
        self._assignments = assignments
        self._late_seconds = LATE_HEARTBEATS * config.heartbeat_seconds
        self._suspicion_seconds = max(
            SUSPICION_HEARTBEATS * config.heartbeat_seconds, config.failure_timeout / 4
        )
        self._scan_time, self._stall_time = now, float("-inf")

    def scan_agents(self, now: float) -> None:
        """After a stall, each agent has time for a report before it is newly suspected."""
        registry = self._registry
        late = registry.list_silent_processes(now - self._late_seconds)
        late = [key for key in late if key in registry.agents]
        if now - self._scan_time > 2 * self._late_seconds or 2 * len(late) > len(registry.agents):
            self._stall_time = now
        self._scan_time = now
        has_stalled = now - self._stall_time < self._late_seconds
        suspects = set(self.silent_agents) if has_stalled else self._assignments
        self.silent_agents = [key for key in late if key in suspects and self._is_silent(now, key)]

    def plan_preloads(self, now: float, spares: list[int], lagging_ranks: Collection[int]) -> None:
        """spares must start with the one that an assignment would choose."""
        suspects = {*lagging_ranks, *(self._assignments[key].rank for key in self.silent_agents)}
        kept = {
            key: rank for key, rank in self.preloads.items() if rank in suspects and key in spares
        }
        idle = (
            key
            for key in spares
            if key not in kept
            and self._registry.agents[key].worker_is_ready
            and not self._is_silent(now, key)
        )
        ranks = sorted(suspects - set(kept.values()))
        self.preloads = kept | {key: rank for rank, key in zip(ranks, idle, strict=False)}

    def _is_silent(self, now: float, process_id: int) -> bool:
        return self._registry.get_silence_seconds(now, process_id) > self._suspicion_seconds
