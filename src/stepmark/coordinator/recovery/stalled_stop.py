"""Limits how long a stop waits for a step that hangs.

The step's own timeout is at least 30 minutes if all ranks hang, and a scheduler's SIGKILL would
also destroy the local snapshots. See journal/bugs/sigterm_kills_job_children.md.
"""

from stepmark.coordinator.recovery.failures import FailureDiagnosis
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.config import JobConfig
from stepmark.protocol.progress import NOT_WAITING
from stepmark.protocol.text import join_names

STALL_TIMEOUTS = 3
STEP_FACTOR = 2


class StalledStopDetector:
    def __init__(self, config: JobConfig, start_step: int) -> None:
        self._config = config
        self._step = self._exempt_step = start_step
        """A stop waits for the generation's first step, and for one after a held snapshot."""
        self._current_seconds = self._longest_seconds = 0.0
        """The longest time without any rank's progress, in _step and in the completed steps."""
        self._request_time: float | None = None

    def diagnose_failure(
        self, now: float, reports: list[AgentReport], must_stop: bool
    ) -> FailureDiagnosis | None:
        """Call it at each tick while the ranks run. reports is indexed by rank."""
        if (step := min(report.progress.step for report in reports)) > self._step:
            self._longest_seconds = max(self._longest_seconds, self._current_seconds)
            self._step, self._current_seconds = step, 0.0
        snapshots = (report.upload.snapshot for report in reports if report.upload)
        self._exempt_step = max([self._exempt_step, *(s.step for s in snapshots if s.held)])
        stalled_seconds = min(report.stalled_seconds for report in reports)
        self._current_seconds = max(self._current_seconds, stalled_seconds)
        self._request_time = (self._request_time or now) if must_stop else None
        if step <= self._exempt_step:
            return None
        timeout = STALL_TIMEOUTS * self._config.failure_timeout
        if self._request_time is None or now - self._request_time < timeout:
            return None
        timeout = max(timeout + STEP_FACTOR * self._longest_seconds, self._config.step_timeout or 0)
        ranks = [
            rank
            for rank, report in enumerate(reports)
            if report.progress.activity == "stepping" and report.progress.waiting_for == NOT_WAITING
        ]
        if not ranks or min(stalled_seconds, *(reports[r].idle_seconds for r in ranks)) < timeout:
            return None
        message = (
            f"rank {join_names(ranks)} made no progress and used no CPU for "
            f"{timeout:.1f} s at step {step}, so the job stops without that step"
        )
        return FailureDiagnosis("straggler", tuple(ranks), message, is_evidence=False)
