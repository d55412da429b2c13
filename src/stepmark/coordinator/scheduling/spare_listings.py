"""Has the other machines list a dataset's files, so that the first to open it does not decide."""

from collections.abc import Collection

from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.file_lists import SpareListing
from stepmark.quorum.file_lists import ListingProbe, ListingTotals

LISTING_TIMEOUTS = 2
"""The failure timeouts after which the ranks go on without the agents that have not answered."""


class SpareListings:
    """Runs the requested probes in batches, for one generation."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.results: dict[str, tuple[ListingTotals, ...]] = {}
        self._context = context
        self._probes: dict[str, ListingProbe] = {}
        self._rank_machines: set[str] = set()
        self._deadline = 0.0
        self._late_agents: dict[int, SpareListing | None] = {}
        """The last answer of each that missed a deadline. No batch waits for it until the next."""

    @property
    def is_probing(self) -> bool:
        return bool(self._probes)

    def select_probes(self, machine: str) -> tuple[ListingProbe, ...]:
        is_spare = machine not in self._rank_machines
        return tuple(probe for probe in self._probes.values() if is_spare or probe.includes_ranks)

    def advance_probe(self, now: float, ranks: Collection[int]) -> bool:
        """Return whether probes or results have changed. ranks has their agents' process ids."""
        context, agents = self._context, self._context.registry.agents
        if is_new := not self._probes:
            reports = [agents[key] for key in ranks if key in agents]
            probes = (request.probe for report in reports for request in report.file_list_requests)
            self._probes = {p.key: p for p in probes if p and p.key not in self.results}
            if not self._probes:
                return False
            self._rank_machines = {report.info.machine for report in reports}
            self._deadline = now + LISTING_TIMEOUTS * context.config.failure_timeout
        answers, pending = [], {}
        for process_id, report in agents.items():
            listing = report.spare_listing
            totals = (
                listing.totals
                if listing and listing.generation == context.events.generation
                else {}
            )
            answers.append(totals)
            probes_of_agent = () if report.load_error else self.select_probes(report.info.machine)
            if any(probe.key not in totals for probe in probes_of_agent):
                pending[process_id] = listing
        if now < self._deadline and any(
            item not in self._late_agents.items() for item in pending.items()
        ):
            return is_new
        self._late_agents = pending
        self.results = self.results | {
            key: _select_largest([totals[key] for totals in answers if key in totals])
            for key in self._probes
        }
        self._probes = {}
        return True


def _select_largest(listings: list[ListingTotals]) -> tuple[ListingTotals, ...]:
    """Of two listings with different names, at least one differs from the requester's."""
    by_names = {listing.names_digest: listing for listing in sorted(listings)}
    ordered = sorted(by_names.values(), reverse=True)
    return (*ordered[:2], *[listing for listing in ordered[2:] if listing.other_name][:1])
