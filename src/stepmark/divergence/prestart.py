"""Delays each fault of a check until the standbys and the spare have run the job's set-up."""

import time

from stepmark.agent.prestart import SLOWDOWN_FACTOR
from stepmark.divergence.faults import FaultPlan
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus

IMPORT_TIMEOUT_SECONDS = 300.0


class PrestartObserver:
    def __init__(self, plan: FaultPlan, job: JobConfig) -> None:
        self.errors: set[str] = set()
        self._plan, self._job = plan, job
        self._start_times: dict[int, float] = {}
        """By generation."""

    def observe_status(self, status: JobStatus) -> None:
        if not self._job.prestart:
            return
        prestart, path = status.prestart, self._plan.get_prestart_path(status.generation)
        self.errors.update(prestart.errors.values())
        if status.state != "running" or path.exists():
            return
        seconds = time.monotonic() - self._start_times.setdefault(
            status.generation, time.monotonic()
        )
        if prestart.ready_count <= self._job.workers and not prestart.errors:  # One is a spare.
            if seconds < SLOWDOWN_FACTOR * prestart.setup_seconds + IMPORT_TIMEOUT_SECONDS:
                return
            self.errors.add(f"its set-up has not ended after {seconds:.0f} s")
        path.touch()
