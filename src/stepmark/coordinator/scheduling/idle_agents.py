"""Starts extra agents before a loss, if the job lacks spares and its import is slow.

Invariants:
- An idle agent is only on a machine that has room for the largest rank beside its own.
- The choice only shrinks within a generation, so an agent that cannot load the job starts once.

See journal/packed-ranks.md.
"""

import math
from collections.abc import Sequence

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.memory import MEGABYTE
from stepmark.coordinator.scheduling.packing import Packing
from stepmark.coordinator.scheduling.rank_fitting import RankFitter, create_slot
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.packing import is_extra_agent
from stepmark.quorum.record import ControlRecord

SLOW_IMPORT_SECONDS = 2.0
"""Of CPU time. A quicker import does not repay the memory of an idle worker."""
RANKS_PER_IDLE_AGENT = 20
"""They cover the loss of 5% of the machines at once."""


class IdleAgents:
    """Lasts for one generation."""

    def __init__(self, context: CoordinatorContext, packing: Packing) -> None:
        self.names: tuple[str, ...] = ()
        self._context = context
        self._packing = packing
        self._has_chosen = False
        self._check_time = float("-inf")

    def is_check_due(self, now: float) -> bool:
        if self._has_chosen and not self.names:
            return False
        return now - self._check_time >= self._context.config.failure_timeout

    def choose_agents(
        self,
        now: float,
        record: ControlRecord,
        ranked: Sequence[AgentReport],
        usable: Sequence[AgentReport],
    ) -> None:
        """ranked has the report of each rank, and usable those of all agents that may get one."""
        self._check_time, registry = now, self._context.registry
        ranked_names = {report.info.name for report in ranked}
        unranked_names = {report.info.name for report in usable} - ranked_names
        spare_count = sum(not is_extra_agent(name) for name in unranked_names)
        # Without a spare, one more is needed, because the lost machine may have an idle agent.
        count = math.ceil(len(ranked) / RANKS_PER_IDLE_AGENT) - (spare_count or -1)
        load_seconds = min(report.load_seconds for report in ranked)
        if count <= 0 or not SLOW_IMPORT_SECONDS <= load_seconds < math.inf:
            self.names, self._has_chosen = (), True
            return
        if not (megabytes := registry.rank_peaks.list_peak_megabytes(record, needs_part_size=True)):
            return
        peaks = [MEGABYTE * peak for peak in (*megabytes, *[max(megabytes)] * count)]
        slots = [
            slot
            for slot in self._packing.list_extra_slots(record, usable)
            if slot.name not in ranked_names and (slot.name in self.names or not self._has_chosen)
        ]
        ranked_slots = dict(enumerate(map(create_slot, ranked)))
        fitter = RankFitter(registry.agents.values(), peaks, ranked_slots)
        placement = fitter.fit_ranks(range(len(ranked), len(peaks)), slots, {}, {})
        names = (slot.name for slot in placement.slots.values() if slot.name not in ranked_names)
        self.names, self._has_chosen = tuple(names), True
