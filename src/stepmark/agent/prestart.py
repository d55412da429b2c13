"""Decides which process runs the job's set-up before its assignment. No I/O happens here.

Invariants:
- An early process gets an assignment only once it waits for one, and only one that agrees with its
  forecast. So its errors, exits and hangs until then are no failures of the job.
- Without --prestart, no early process exists while a generation runs.
- In one generation, at most one standby and one early worker of an agent fail. After
  MEMORY_RETRY_COUNT retries, standbys that are discarded for memory start ever further apart.

See journal/prestart.md.
"""

from dataclasses import dataclass

from stepmark.backoff import compute_backoff_seconds
from stepmark.input_versions import LATEST_RULES_VERSION, LATEST_SAMPLER_VERSION
from stepmark.protocol.agent import AgentDirective, Assignment
from stepmark.protocol.config import JobConfig
from stepmark.protocol.prestart import (
    Forecast,
    PrestartReport,
    SetupComplete,
    select_input_versions,
)

SLOWDOWN_FACTOR = 3
"""A set-up that shares its core with the steps takes twice as long."""
MARGIN_TIMEOUTS = 2
MEMORY_RETRY_COUNT = 2
"""A standby may fit once it omits its rank, or else once the snapshots have moved to the disk."""
MEMORY_RETRY_SECONDS = 120.0
"""From the start of the last immediate retry to the next. Each further one doubles it."""
MEMORY_ERROR = "the machine is short of memory"
NEW_JOB_VERSIONS = {
    "rules_version": str(LATEST_RULES_VERSION),
    "sampler_version": str(LATEST_SAMPLER_VERSION),
}


@dataclass
class EarlyStart:
    """A process that has been told to call the job's function without an assignment."""

    forecast: Forecast
    start_time: float
    is_waiting: bool = False

    def describe_mismatch(self, assignment: Assignment, new_job_versions: dict[str, str]) -> str:
        forecast, is_resume = self.forecast, assignment.start_step is not None
        versions = select_input_versions(assignment.input_fingerprint if is_resume else None)
        pairs = {
            "rank": (assignment.rank if forecast.rank is None else forecast.rank, assignment.rank),
            "worker count": (forecast.world_size, assignment.world_size),
            "input rules": tuple(
                new_job_versions if each is None else each
                for each in (forecast.input_versions, versions)
            ),
        }
        return "; ".join(
            f"it ran with the {name} {expected}, but the assignment has {actual}"
            for name, (expected, actual) in pairs.items()
            if expected != actual
        )


class PrestartPolicy:
    def __init__(
        self, config: JobConfig, new_job_versions: dict[str, str] = NEW_JOB_VERSIONS
    ) -> None:
        """new_job_versions is what a job without a checkpoint will store in its first."""
        self._new_job_versions = new_job_versions
        self.is_memory_short = False
        """A spare must have no early process, and a standby may start only without its rank."""
        self.must_drop_standby = False
        self.has_standby_memory = True
        """Another copy of the worker would fit."""
        self.has_rankless_memory = False
        """A standby that waits at its first read of the rank would fit."""
        self.rankless_bytes: int | None = None
        """The most that a process has allocated until that read."""
        self.standby: EarlyStart | None = None
        self.discards: list[str] = []
        """The reasons that the I/O layer has yet to log."""
        self._config = config
        self._setup_seconds = 0.0
        self._error, self._error_generation = "", -1
        self._failed_generations = {"worker": -1, "standby": -1, "retry": -1}
        self._retry_count, self._retry_time = 0, 0.0

    def observe_setup(self, setup: SetupComplete, early: EarlyStart | None) -> None:
        """A standby's time includes its waits for a core."""
        self.rankless_bytes = max(self.rankless_bytes or 0, setup.rankless_bytes)
        if early:
            early.is_waiting = True
        if early is None or early is not self.standby:
            self._setup_seconds = max(self._setup_seconds, round(setup.seconds, 1))

    def record_failure(self, directive: AgentDirective, reason: str, role: str = "worker") -> None:
        """A worker that is discarded in a recovery does not keep the next standby from starting."""
        self._failed_generations[role] = self._error_generation = directive.generation
        self._error = reason
        self.discards = [*self.discards[-3:], reason]

    def start_standby(self, now: float, directive: AgentDirective) -> Forecast | None:
        """Call it for a standby that has imported the job, and send it the result."""
        assignment = directive.assignment
        if not (self._config.prestart and assignment) or self.standby:
            return None
        if self._failed_generations["retry"] == directive.generation and now < self._retry_time:
            return None
        rank = assignment.rank if self.has_standby_memory and not self.is_memory_short else None
        if not (forecast := self._create_forecast(directive, rank, "standby")):
            return None
        can_omit_rank = self.has_rankless_memory and self._config.workers > 1
        if rank is None and not can_omit_rank:
            self._error, self._error_generation = MEMORY_ERROR, directive.generation
            return None
        self.standby, self._error = EarlyStart(forecast, now), ""
        return forecast

    def drop_standby(self, directive: AgentDirective, reason: str) -> None:
        standby, self.standby = self.standby, None
        if self._failed_generations["retry"] != directive.generation:
            self._retry_count, self._retry_time = 0, 0.0
        if standby and (exponent := self._retry_count - MEMORY_RETRY_COUNT) >= 0:
            delay = compute_backoff_seconds(MEMORY_RETRY_SECONDS, exponent, max_exponent=8)
            self._retry_time = standby.start_time + delay
        self._retry_count += 1
        self.record_failure(directive, reason, "retry" if reason == MEMORY_ERROR else "standby")

    def start_worker(self, now: float, directive: AgentDirective) -> EarlyStart | None:
        """Call it for a worker that has imported the job and has no assignment."""
        forecast = None
        if directive.local_snapshot:  # Every worker of the last generation has been killed.
            forecast = self._create_forecast(directive, directive.local_snapshot.rank)
        elif self._config.prestart and _is_spare(directive) and not self.is_memory_short:
            forecast = self._create_forecast(directive, None if self._config.workers > 1 else 0)
        return EarlyStart(forecast, now) if forecast else None

    def reject_worker(self, now: float, directive: AgentDirective, early: EarlyStart) -> bool:
        """Return whether to replace an early worker that has not been sent an assignment."""
        if _is_spare(directive):
            is_bound = early.forecast.rank is not None and self._config.workers > 1
            if is_bound or not self._config.prestart:
                return True
            reason = MEMORY_ERROR if self.is_memory_short else ""
        elif assignment := directive.worker_assignment:
            reason = early.describe_mismatch(
                assignment, self._new_job_versions
            ) or self._describe_hang(now - early.start_time, directive, early)
        else:
            return False
        if reason:
            self.record_failure(directive, reason)
        return bool(reason)

    def create_report(self, directive: AgentDirective, worker: EarlyStart | None) -> PrestartReport:
        early = self.standby if directive.assignment else worker
        error = self._error if self._error_generation == directive.generation else ""
        is_ready = bool(early and early.is_waiting)
        return PrestartReport(self._setup_seconds, self._config.prestart, is_ready, error)

    def _create_forecast(
        self, directive: AgentDirective, rank: int | None, role: str = "worker"
    ) -> Forecast | None:
        if directive.is_last or self._failed_generations[role] == directive.generation:
            return None
        return Forecast(rank, self._config.workers, directive.outlook.input_versions)

    def _describe_hang(self, seconds: float, directive: AgentDirective, early: EarlyStart) -> str:
        usual_seconds = max(self._setup_seconds, directive.outlook.setup_seconds)
        timeout = SLOWDOWN_FACTOR * usual_seconds + MARGIN_TIMEOUTS * self._config.failure_timeout
        assignment = directive.worker_assignment
        is_evicted = assignment is not None and assignment.restart_worker
        if early.is_waiting or not (is_evicted or seconds > timeout):
            return ""
        return f"its set-up has not ended after {seconds:.0f} s; it takes {usual_seconds:.0f} s"


def _is_spare(directive: AgentDirective) -> bool:
    return directive.spare_buffer_size is not None
