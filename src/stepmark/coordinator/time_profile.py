"""Where the ranks spend a step, for the status and the event log."""

import statistics
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.control import RankTimes, SlowMachine, TimeProfile

LISTED_MACHINES = 5
LISTED_DELAY_FRACTION = 0.02
EVENT_SECONDS = 60.0
RANK_EVENT_SECONDS = 1800.0
"""The times of 512 ranks take 60 kB, so few events have them."""


def create_profile(
    reports: Sequence[AgentReport], heavy_ranks: Collection[int]
) -> TimeProfile | None:
    """reports is indexed by rank. Return None until every rank has completed a step."""
    ranks = [
        RankTimes(
            rank,
            report.info.machine,
            round(times.compute_seconds, 6),
            round(times.input_seconds, 6),
            round(times.exchange_seconds, 6),
        )
        for rank, report in enumerate(reports)
        if (times := report.step_times)
    ]
    if not ranks or len(ranks) < len(reports):
        return None
    step_seconds = statistics.median(r.work_seconds + r.exchange_seconds for r in ranks)
    ordered = sorted(ranks, key=lambda times: times.work_seconds, reverse=True)
    median = ordered[len(ordered) // 2]
    slowest: dict[str, SlowMachine] = {}
    for slow in ordered:
        delay = round(slow.work_seconds - median.work_seconds, 6)
        if len(slowest) == LISTED_MACHINES or delay <= LISTED_DELAY_FRACTION * step_seconds:
            break
        fraction = round(delay / (slow.work_seconds + slow.exchange_seconds), 4)
        machine = SlowMachine(slow.machine, slow.rank, delay, fraction, slow.rank in heavy_ranks)
        slowest.setdefault(slow.machine, machine)
    return TimeProfile(round(step_seconds, 6), median, tuple(slowest.values()), tuple(ranks))


class ProfileLog:
    """Writes the `profile` events of one generation. Together they cover its steps."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._event_time: float | None = None
        self._rank_event_time = float("-inf")
        self._has_ended = False

    def record_reports(
        self, now: float, reports: Sequence[AgentReport], heavy_ranks: Collection[int], ends: bool
    ) -> None:
        self._event_time = self._event_time or now
        seconds = now - self._event_time
        ends = ends or reports[0].progress.activity in ("finishing", "returned")
        if self._has_ended or not (ends or seconds >= EVENT_SECONDS):
            return
        if profile := create_profile(reports, heavy_ranks):
            if ends or now - self._rank_event_time >= RANK_EVENT_SECONDS:
                self._rank_event_time = now
            else:
                profile = replace(profile, ranks=())
            self._event_time, self._has_ended = now, ends
            self._context.log_event("profile", seconds=seconds, profile=profile)
