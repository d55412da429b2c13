"""Has the spares list a dataset's files, so that the ranks' machines do not decide alone."""

from collections.abc import Collection

from stepmark.coordinator.context import CoordinatorContext
from stepmark.quorum.file_lists import ListingProbe, ListingTotals

LISTING_TIMEOUTS = 2
"""The failure timeouts after which the ranks go on without the spares that have not answered."""


class SpareListings:
    """Runs one probe at a time, for one generation."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.probe: ListingProbe | None = None
        self.results: dict[str, ListingTotals] = {}
        self._context = context
        self._deadline = 0.0

    def advance_probe(self, now: float, ranks: Collection[int]) -> bool:
        """Return whether probe or results have changed. ranks has their agents' process ids."""
        context, previous = self._context, self.probe
        agents = context.registry.agents
        if self.probe is None:
            probes = (
                r.probe for key in ranks if key in agents for r in agents[key].file_list_requests
            )
            self.probe = next((p for p in probes if p and p.key not in self.results), None)
            self._deadline = now + LISTING_TIMEOUTS * context.config.failure_timeout
        if (probe := self.probe) is None:
            return False
        rank_machines = {agents[key].info.machine for key in ranks if key in agents}
        listings = [
            report.spare_listing
            for report in agents.values()
            if not (report.info.machine in rank_machines or report.load_error)
        ]
        expected = (context.generation, probe.key)
        totals = [
            each.totals for each in listings if each and (each.generation, each.key) == expected
        ]
        if len(totals) < len(listings) and now < self._deadline:
            return probe is not previous
        self.probe = None
        self.results = self.results | {probe.key: max(totals, default=ListingTotals())}
        return True
