"""The sequence of checkpoint attempts in one generation: when each is due, and how it ended."""

import statistics
from collections.abc import Callable

from stepmark.coordinator.attempt import AttemptFailed, CheckpointAttempt
from stepmark.coordinator.context import Context
from stepmark.coordinator.placement import StorageMap
from stepmark.coordinator.slow_machines import choose_slow_machines
from stepmark.protocol.agent import AgentReport, Permit, Snapshot, Upload
from stepmark.quorum.record import Record

MINIMUM_INTERVAL_SECONDS = 1.0
LATENCY_FACTOR = 3
"""Workers measure the cost against steps that overlap no checkpoint, so there must be some."""
PROGRESS_TIMEOUTS = 4
STOP_TIMEOUTS = 4
"""A stop or a move waits this many failure timeouts for the step after a snapshot."""


class Checkpoints:
    def __init__(
        self, context: Context, now: float, record: Record, allocate_attempt: Callable[[], int]
    ) -> None:
        self.attempt: CheckpointAttempt | None = None
        self.permit: Permit | None = None
        self.committed: Snapshot | None = None
        """Rank 0's snapshot in the last checkpoint that this generation committed."""
        self.slow_machines: frozenset[str] = frozenset()
        self.last_error = ""
        self.has_garbage = False
        """An aborted attempt has left fragments that the next record write retires."""
        self.boundary_time = now
        """When the job was at the step that it would roll back to."""
        self._context = context
        self._generation = record.version.generation
        self._allocate_attempt = allocate_attempt
        self._has_checkpoint = bool(record.checkpoints)
        self._is_ready = self._is_proposed = False
        self._abort_count = 0
        self._retry_time = now
        self._hold_time: float | None = None

    def get_interval_seconds(self) -> float | None:
        config = self._context.config
        if config.checkpoint_steps or config.checkpoint_seconds:
            return config.checkpoint_seconds
        cost = self._context.gauges.get("checkpoint_cost_seconds", 0.0)
        latency = self._context.gauges.get("commit_latency_seconds", 0.0)
        if not self._has_checkpoint:
            return 0.0  # The first checkpoint measures the cost.
        return max(
            MINIMUM_INTERVAL_SECONDS, LATENCY_FACTOR * latency, config.get_best_interval(cost)
        )

    def is_interval_over(self, now: float) -> bool:
        interval = self.get_interval_seconds()
        return interval is not None and now - self.boundary_time >= interval

    def has_snapshot(self) -> bool:
        return self.attempt is not None and self.attempt.snapshot_time is not None

    def is_held(self, reports: list[AgentReport]) -> bool:
        """Whether these ranks have taken the generation's last snapshot, short of the job's end."""
        if self.committed and self.committed.held:
            return not self.committed.final
        return self.attempt is not None and all(map(self.attempt.is_held, reports))

    def advance(
        self,
        now: float,
        record: Record,
        reports: list[AgentReport],
        may_start: bool,
        due: bool,
        hold: bool,
        may_commit: bool = True,
    ) -> None:
        if self._is_proposed or (self.committed and self.committed.held):
            return
        if self.attempt is None:
            if now < self._retry_time or not may_start:
                return
            timeout = PROGRESS_TIMEOUTS * self._context.config.failure_timeout
            timeout *= 2 ** min(self._abort_count, 6)
            number = self._allocate_attempt()
            self.attempt = CheckpointAttempt(self._context, self._generation, number, timeout)
        self._hold_time = (self._hold_time or now) if hold and self.has_snapshot() else None
        if now - (self._hold_time or now) >= STOP_TIMEOUTS * self._context.config.failure_timeout:
            self.attempt.needs_references = False
        try:
            self._is_ready = self.attempt.advance(now, record, reports) and may_commit
        except AttemptFailed as error:
            self._abort(now, error)
            return
        if self.attempt.snapshot_time is None or self.permit is None:
            self.permit = Permit(self.attempt.number, due or hold or self._abort_count > 0, hold)
        elif hold:  # Too late for this snapshot, but it ends the pacing of the uploads.
            self.permit = Permit(self.attempt.number, self.permit.due, hold)

    def update_record(
        self, now: float, record: Record, reports: list[AgentReport], storage: StorageMap
    ) -> Record:
        """Add the manifest if it is ready. The caller must propose the result."""
        if self.attempt is None or not self._is_ready:
            return record
        unix_time = now + self._context.unix_time_offset
        try:
            record = self.attempt.add_checkpoint(record, reports, storage, unix_time)
        except AttemptFailed as error:
            self._abort(now, error)
        else:
            self._is_proposed = True
            if self._context.config.avoid_slow_machines:
                self._update_slow_machines(reports, self.attempt.uploads)
        return record

    def list_open_attempts(self) -> list[int]:
        return [self.attempt.number] if self.attempt and not self._is_proposed else []

    def handle_write_committed(self, now: float) -> None:
        attempt = self.attempt
        if attempt is None or attempt.snapshot_time is None or not self._is_proposed:
            return
        snapshots = [upload.snapshot for upload in attempt.uploads]
        prepared = [upload.prepared for upload in attempt.uploads if upload.prepared]
        figures = {
            "commit_latency_seconds": now - attempt.snapshot_time,
            "pause_seconds": statistics.median(s.pause_seconds for s in snapshots),
            "max_pause_seconds": max(s.pause_seconds for s in snapshots),
            "checkpoint_cost_seconds": statistics.median(s.cost_seconds for s in snapshots),
            "slow_machine_count": len(self.slow_machines),
            "part_bytes": sum(s.part_size for s in snapshots),
            "sent_bytes": sum(part.sent_bytes for part in prepared),
            "stored_bytes": sum(part.stored_bytes for part in prepared),
        }
        self.committed = snapshot = snapshots[0]
        self._context.gauges.update(figures)
        self._context.log_event(
            "commit", step=snapshot.step, attempt=attempt.number, held=snapshot.held, **figures
        )
        self.boundary_time = attempt.snapshot_time
        self._has_checkpoint, self._abort_count, self.last_error = True, 0, ""
        self._close_attempt()

    def _update_slow_machines(self, reports: list[AgentReport], uploads: list[Upload]) -> None:
        gauges = self._context.gauges
        latency = gauges.get("commit_latency_seconds")
        slowdown = gauges["checkpoint_cost_seconds"] / latency if latency else 0.0
        work_seconds = (
            (report.info.machine, upload.snapshot.work_seconds)
            for report, upload in zip(reports, uploads, strict=True)
        )
        self.slow_machines = choose_slow_machines(work_seconds, self.slow_machines, slowdown)

    def _abort(self, now: float, error: AttemptFailed) -> None:
        assert self.attempt
        self._context.log_event("abort", attempt=self.attempt.number, message=str(error))
        self.last_error = f"the last checkpoint was aborted: {error}"
        self.has_garbage = True
        self._retry_time = now + min(0.1 * 2 ** min(self._abort_count, 10), 10.0)
        self._abort_count += 1
        self._close_attempt()

    def _close_attempt(self) -> None:
        self.attempt = self.permit = None
        self._is_ready = self._is_proposed = False
