"""Logs the periods in which running ranks wait for the dataset's store."""

from collections.abc import Sequence

from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.agent import AgentReport

STORE_STALL_SECONDS = 1.0


def list_stalled_readers(reports: Sequence[AgentReport]) -> list[AgentReport]:
    return [r for r in reports if r.store_error and r.stalled_seconds >= STORE_STALL_SECONDS]


class OutageLog:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._is_in_outage = False

    def observe_reports(self, reports: Sequence[AgentReport], step: int) -> None:
        """A rank that still steps on prefetched batches loses no time."""
        delays = [
            report.stalled_seconds
            for report in list_stalled_readers(reports)
            if not report.step_times or report.stalled_seconds > 2 * report.step_times.step_seconds
        ]
        if delays and not self._is_in_outage:
            self._context.log_event("outage", step=step, detection_seconds=max(delays))
        elif self._is_in_outage and not delays:
            self._context.log_event("outage_end")
        self._is_in_outage = bool(delays)
