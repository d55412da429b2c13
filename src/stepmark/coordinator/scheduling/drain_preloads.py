"""Lets spares download the parts of draining ranks while the held checkpoint is yet to commit.

A worker still gets a part only with its assignment, and after a check against the committed
manifest. See journal/notices.md.
"""

from collections.abc import Callable

from stepmark.coordinator.checkpoint.uncommitted_parts import build_restores
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.group import RankGroup
from stepmark.protocol.agent import Restore
from stepmark.protocol.packing import is_extra_agent


class DrainPreloads:
    """Lasts for one generation."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.ranks: dict[int, int] = {}
        """By the process id of the spare that is likely to get each."""
        self.restores: dict[int, Restore] = {}
        """By rank. Both attributes are replaced, never changed."""
        self._context = context
        self._planned_for: tuple[int, set[int]] | None = None

    def update_plan(
        self, group: RankGroup, draining: set[int], predict_ranks: Callable[[], dict[int, int]]
    ) -> None:
        """predict_ranks returns the new ranks of the next assignment, by process id."""
        attempt, agents = group.checkpoints.attempt, self._context.registry.agents
        if not (draining and attempt and attempt.first_snapshot and attempt.first_snapshot.held):
            self.ranks, self.restores, self._planned_for = {}, {}, None
            return
        if self._planned_for != (attempt.number, draining):
            self._planned_for, self.restores = (attempt.number, draining), {}
            self.ranks = {
                key: rank
                for key, rank in predict_ranks().items()
                # An extra agent's machine may have to free memory first.
                if key not in group.assignments and not is_extra_agent(agents[key].info.name)
            }
        parts = {}
        for rank in set(self.ranks.values()).difference(self.restores):
            if (upload := attempt.find_durable_upload(group.reports[rank])) and upload.prepared:
                parts[rank] = upload.prepared
        if parts:
            self.restores = self.restores | build_restores(self._context, group.reports, parts)
