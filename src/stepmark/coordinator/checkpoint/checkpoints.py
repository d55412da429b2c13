"""The sequence of checkpoint attempts in one generation: when each is due, and how it ended.

Only one attempt uploads at a time. Once all ranks hold its snapshot, a local snapshot may open the
next attempt. If the upload ends first, or the job has requested that snapshot, the next attempt
continues as the current one.
"""

import math
from collections.abc import Callable

from msgspec.structs import replace

from stepmark.backoff import compute_backoff_seconds
from stepmark.coordinator.checkpoint.attempt import AttemptFailed, CheckpointAttempt
from stepmark.coordinator.checkpoint.committer import Committer
from stepmark.coordinator.checkpoint.intervals import (
    Intervals,
    choose_intervals,
    estimate_machine_loss_share,
    estimate_mean_gap,
)
from stepmark.coordinator.checkpoint.open_attempt import OpenAttempt, describe_open_attempt
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.upload_model import LossModel
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.launch_state import MilestoneRetry
from stepmark.protocol.agent import AgentReport, Permit, Snapshot
from stepmark.quorum.record import ControlRecord

PROGRESS_TIMEOUTS = 4
STOP_TIMEOUTS = 4
"""In a stop or a move, the step after the snapshot may be late by this many failure timeouts."""
REPLACED_UPLOAD_FRACTION = 0.5
"""An upload that has sent more of a leaving rank's part precedes the held one."""
WEIGHTING_STEP_COUNT, MIN_WEIGHTING_SECONDS = 2, 1.0
"""The receivers are weighted this long before a snapshot, so that all agents know them by then."""
PERSISTENT_ABORT_COUNT = 3
"""After this many aborts in a row, the next attempt is not expected to commit either."""


class Checkpoints(Committer):
    def __init__(
        self,
        context: CoordinatorContext,
        now: float,
        record: ControlRecord,
        allocate_attempt: Callable[[], int],
    ) -> None:
        super().__init__(context, record.version.generation, allocate_attempt)
        self.committed: Snapshot | None = None
        """Rank 0's snapshot in the last checkpoint that this generation committed."""
        self._abort_count, self.last_error = context.launch.take_milestone_retry()
        self.aborted_milestone = 0
        """Its step. The ranks have passed it, so only a new generation can commit it."""
        self.boundary_time = now
        """When the job was at the step that it would roll back to."""
        self.local_time = now
        """The same, if no machine is lost."""
        self.local_attempt = self.local_step = 0
        """Of the newest uncommitted snapshot that the agents must retain."""
        self._next_attempt: CheckpointAttempt | None = None
        self._proposed_reports: list[AgentReport] = []
        self._request_interval_seconds: float | None = None
        self._has_fresh_weights = False
        self._measurements = context.measurements
        self._cost_seconds = 0.0
        """The estimate of C for the open attempt's upload mode."""
        self._is_retry_due = self._was_hold_aborted = False
        self._retry_time = now + self._get_retry_delay() * bool(self._abort_count)
        self._hold_time: float | None = None

    def get_intervals(self, record: ControlRecord) -> Intervals:
        config = self._context.config
        if (
            record.launch.running_generation != self._generation
        ):  # No local snapshot would be eligible.
            config = replace(config, local_snapshots=False, snapshot_seconds=None)
        return choose_intervals(config, record, self._measurements.costs)

    def find_due_levels(self, now: float, record: ControlRecord) -> tuple[bool, bool]:
        """Return whether a checkpoint is due, and whether a local snapshot is."""
        seconds, local_seconds = self.get_intervals(record)
        attempt = self.attempt
        upload_time = attempt.snapshot_time if attempt and not attempt.is_local else None
        start_time = self.boundary_time if upload_time is None else upload_time
        local_time = self.local_time if upload_time is None else max(self.local_time, upload_time)
        due_time = math.inf if seconds is None else start_time + seconds
        local_seconds = local_seconds or math.inf
        return (
            upload_time is None and now >= due_time,
            local_time + local_seconds <= now and not 0 < due_time - now <= local_seconds / 4,
        )

    def get_next_permit(self) -> Permit | None:
        attempt = self._next_attempt
        return Permit(attempt.number, due=True, local=True) if attempt else None

    def list_open_attempts(self) -> list[int]:
        next_numbers = [self._next_attempt.number] if self._next_attempt else []
        return super().list_open_attempts() + next_numbers

    def has_snapshot(self) -> bool:
        return self.attempt is not None and self.attempt.snapshot_time is not None

    def is_uploading(self, reports: list[AgentReport]) -> bool:
        """Whether the open attempt has an upload or a commit in progress. Both have timeouts."""
        if self.attempt is None or self.attempt.is_local:
            return False
        return bool(self.attempt.uploads) or any(map(self.attempt.is_uploading, reports))

    def get_open_attempt(
        self, record: ControlRecord, reports: list[AgentReport]
    ) -> OpenAttempt | None:
        """Return what the next generation needs to finish the upload, if some part is durable."""
        if self.attempt is None:
            return None
        return describe_open_attempt(self.attempt, record, reports, self.boundary_time)

    def is_failing(self, is_hold_required: bool) -> bool:
        """Whether the attempts keep aborting. A stop or a drain gets one attempt of its own."""
        is_tried = self._was_hold_aborted or not is_hold_required
        return is_tried and self._abort_count >= PERSISTENT_ABORT_COUNT

    def is_held(self, reports: list[AgentReport]) -> bool:
        """Whether these ranks have taken the generation's last snapshot, short of the job's end."""
        if self.committed and self.committed.held:
            return not self.committed.final
        return self.attempt is not None and all(map(self.attempt.is_held, reports))

    def advance_attempts(
        self,
        now: float,
        record: ControlRecord,
        reports: list[AgentReport],
        may_start: bool,
        due: bool,
        hold: bool,
        may_commit: bool = True,
        is_local_due: bool = False,
        is_awaited: bool = False,
    ) -> None:
        """With is_awaited, the open attempt is not gated, or no longer."""
        is_local_due &= self._next_attempt is None  # That attempt takes the snapshot that is due.
        self._advance_next_attempt(now, reports)
        if self._is_proposed() or (self.committed and self.committed.held):
            return
        if (attempt := self.attempt) is None:
            if now < self._retry_time or not may_start:
                return
            attempt = self.attempt = self._next_attempt or self._create_attempt(self._get_timeout())
            self.permit, self._next_attempt = self.get_next_permit(), None
            self._plan_gating(attempt, record)
        if is_awaited or hold or (self._next_attempt and not self._next_attempt.is_local):
            self.end_gating()
        if attempt.gated_seconds and attempt.snapshot_time is None:
            self._refresh_weights(now, record, reports)
        if self._is_reference_overdue(now, reports, hold):
            self.skip_reference_digests()
        permit, may_overlap = self.permit, is_local_due and not (due or hold)
        due = due or hold or self._is_retry_due
        # An agent starts its upload as soon as the permit is not local, so that is never undone.
        is_open = not (permit and permit.due) and attempt.snapshot_time is None
        attempt.is_local = not due and (attempt.is_local or (is_open and is_local_due))
        self._advance_attempt(now, record, reports, may_commit)
        if self.attempt is None:
            return
        if attempt.is_local and attempt.uploads:
            self._close_attempt()
            self._complete_local_attempt(attempt)
            self._measurements.update_slow_machines(reports)
            return
        if may_overlap and not attempt.is_local and now >= self._retry_time:
            self._open_next_attempt(attempt, reports)
        if attempt.snapshot_time is None or permit is None:
            due |= attempt.is_local
        else:  # A hold is too late for this snapshot, but it ends the pacing of the uploads.
            due, hold = permit.due, permit.hold or hold
        self.permit = Permit(
            attempt.number, due, hold, attempt.is_local, attempt.gated_seconds, self._cost_seconds
        )

    def update_record(
        self, now: float, record: ControlRecord, reports: list[AgentReport], storage: StorageMap
    ) -> ControlRecord:
        """Add the manifest if it is ready. The caller must propose the result."""
        updated = self._add_manifest(now, record, reports, storage)
        if self._is_proposed():
            self._measurements.update_slow_machines(reports)
            self._proposed_reports = list(reports)
        return updated

    def handle_ranks_restored(self, now: float) -> None:
        self.boundary_time = now

    def skip_reference_digests(self) -> None:
        """Let the open attempt commit without the digests of the step after its snapshot."""
        if self.attempt:
            self.attempt.needs_references = False

    def end_gating(self) -> None:
        """The open attempt's upload is paced if it has yet to start, and otherwise unlimited."""
        if (attempt := self.attempt) and attempt.gated_seconds:
            attempt.end_gating()
            if not attempt.was_hurried:
                self._select_mode(is_gated=False)

    def replace_upload(self, now: float, leaving: list[AgentReport], storage: StorageMap) -> None:
        """Abort an upload that has barely begun on the leaving ranks, in favor of a held one.

        A notice may be too short for both. A kill of those machines would discard it too. It gets
        as long as the held snapshot would take, so it is never given up for a step that is slower.
        A held upload is replaced only by one with a wider code: SIGTERM has since reached the few
        machines to which the first notices confined it.
        """
        attempt = self.attempt if leaving else None
        snapshot = attempt and attempt.first_snapshot
        if not (attempt and snapshot) or attempt.is_local or attempt.uploads:
            return
        if snapshot.held and (attempt.storage or storage).max_width >= storage.max_width:
            return
        attempt.notice_time = attempt.notice_time or now
        config = self._context.config
        seconds = 2 * (snapshot.work_seconds + config.heartbeat_seconds)
        if now - attempt.notice_time < seconds or config.is_milestone(snapshot.step):
            return
        fractions = {
            report.info.process_id: report.upload_fraction
            for report in leaving
            if report.upload and not report.upload.prepared and report.upload_fraction
        }
        attempt.half_sent_agents.update(
            agent for agent, fraction in fractions.items() if fraction >= REPLACED_UPLOAD_FRACTION
        )
        if fractions.keys() - attempt.half_sent_agents:
            self._repeat_attempt(now, "a rank's machine got SIGTERM")

    def _repeat_attempt(self, now: float, reason: str) -> None:
        previous = self._abort_count, self.last_error, self._retry_time
        super()._repeat_attempt(now, reason)
        self._abort_count, self.last_error, self._retry_time = previous

    def _handle_commit(self, now: float, attempt: CheckpointAttempt) -> None:
        assert attempt.snapshot_time is not None
        measurements, is_gated = self._measurements, attempt.gated_seconds > 0
        latencies = attempt.measure_latencies(now)
        measurements.upload_modes.add_commit(
            self._proposed_reports, is_gated, latencies, attempt.was_hurried
        )
        if not self._has_fresh_weights:  # The next snapshot may be as unforeseen as this one.
            measurements.upload_modes.update_receiver_weights(self._proposed_reports)
        measurements.add_snapshots(attempt.uploads, commit_seconds=latencies[0])
        fields: dict[str, float] = {"slow_machine_count": len(measurements.slow_machines)}
        if cost := measurements.estimate_checkpoint_seconds(is_gated):
            fields["checkpoint_cost_seconds"] = cost
        measurements.gauges.update(attempt.log_commit(now, **fields))
        is_requested = self.committed and self.permit and not self.permit.due
        interval_seconds = attempt.snapshot_time - self.boundary_time
        self._request_interval_seconds = interval_seconds if is_requested else None
        self.committed, self._has_fresh_weights = attempt.uploads[0].snapshot, False
        self.boundary_time = attempt.snapshot_time
        self.local_time = max(self.local_time, attempt.snapshot_time)
        self._is_retry_due, self._abort_count, self.last_error = False, 0, ""

    def _plan_gating(self, attempt: CheckpointAttempt, record: ControlRecord) -> None:
        """The retry of an aborted attempt is late already, and a given rate is a limit."""
        measurements = self._measurements
        if not (self._abort_count or self._context.config.upload_bytes_per_second):
            model = self._create_loss_model(record)
            attempt.gated_seconds = measurements.upload_modes.choose_gated_seconds(model)
            measurements.update_costs()
        self._select_mode(is_gated=attempt.gated_seconds > 0)

    def _refresh_weights(
        self, now: float, record: ControlRecord, reports: list[AgentReport]
    ) -> None:
        """Only once for each checkpoint, because new weights rebuild every directive."""
        if self._has_fresh_weights:
            return
        modes = self._measurements.upload_modes
        if step_count := self._context.config.checkpoint_steps:
            seconds = (step_count - reports[0].progress.step % step_count) * modes.step_seconds
        else:
            interval = self._request_interval_seconds or self.get_intervals(record)[0]
            seconds = self.boundary_time + (interval or 0.0) - now
        if seconds <= max(MIN_WEIGHTING_SECONDS, WEIGHTING_STEP_COUNT * modes.step_seconds):
            self._has_fresh_weights = True
            modes.update_receiver_weights(reports)
            self._measurements.select_receiver_weights(is_gated=True)

    def _select_mode(self, is_gated: bool) -> None:
        self._measurements.select_receiver_weights(is_gated)
        self._cost_seconds = self._measurements.estimate_checkpoint_seconds(is_gated)

    def _create_loss_model(self, record: ControlRecord) -> LossModel:
        config, modes = self._context.config, self._measurements.upload_modes
        interval_seconds = (
            (config.checkpoint_steps or 0) * modes.step_seconds
            or config.checkpoint_seconds
            or self._request_interval_seconds
        )
        mean_seconds = estimate_mean_gap(config, record.diagnostics.failure_log)
        process_seconds = math.inf
        if self.get_intervals(record).snapshot_seconds:
            share = estimate_machine_loss_share(record)
            process_seconds = mean_seconds / (1 - share) if modes.is_memory_bounded else math.inf
            mean_seconds /= share
        cost = self._measurements.costs.snapshot_seconds
        return LossModel(
            cost, mean_seconds, interval_seconds, config.uses_local_snapshots, process_seconds
        )

    def _is_reference_overdue(self, now: float, reports: list[AgentReport], hold: bool) -> bool:
        """A held snapshot ends the generation even if hold has been withdrawn since."""
        if not (self.has_snapshot() and (hold or self.is_held(reports))):
            self._hold_time = None
            return False
        self._hold_time = self._hold_time or now
        step_seconds = max(r.upload.snapshot.work_seconds if r.upload else 0.0 for r in reports)
        timeout = step_seconds + STOP_TIMEOUTS * self._context.config.failure_timeout
        return now - self._hold_time >= timeout

    def _get_retry_delay(self) -> float:
        return compute_backoff_seconds(0.1, self._abort_count, max_seconds=10.0)

    def _get_timeout(self) -> float:
        timeout = PROGRESS_TIMEOUTS * self._context.config.failure_timeout
        return compute_backoff_seconds(timeout, self._abort_count, max_exponent=6)

    def _open_next_attempt(self, attempt: CheckpointAttempt, reports: list[AgentReport]) -> None:
        """The uploading snapshot must be complete, because the next one replaces an older set."""
        snapshot = None if self._next_attempt else attempt.find_complete_snapshot(reports)
        if snapshot and not snapshot.held:
            self._retain_set(attempt, snapshot.step)
            self._next_attempt = self._create_attempt(self._get_timeout())
            self._next_attempt.is_local = True

    def _advance_next_attempt(self, now: float, reports: list[AgentReport]) -> None:
        if (attempt := self._next_attempt) is None:
            return
        try:
            attempt.advance_during_upload(now, reports)
        except AttemptFailed as error:
            message = self._handle_abort(now, attempt, str(error))
            self._context.log_event("abort", attempt=attempt.number, message=message)
            self._next_attempt = None
        if attempt.uploads:
            self._complete_local_attempt(attempt)
            self._next_attempt = None

    def _retain_set(self, attempt: CheckpointAttempt, step: int) -> None:
        assert attempt.snapshot_time is not None
        if attempt.number > self.local_attempt:
            self.local_attempt, self.local_step = attempt.number, step
            self.local_time = attempt.snapshot_time

    def _complete_local_attempt(self, attempt: CheckpointAttempt) -> None:
        metrics, step = attempt.compute_snapshot_metrics(), attempt.uploads[0].snapshot.step
        self._retain_set(attempt, step)
        self._measurements.add_snapshots(attempt.uploads)
        self._measurements.gauges.update(metrics)
        now = self._context.clock.get_monotonic_time()
        self._context.log_event(
            "snapshot",
            step=step,
            attempt=attempt.number,
            during_upload=self.attempt is not None,
            commit_latency_seconds=now - (attempt.snapshot_time or now),
            **metrics,
        )

    def _handle_abort(self, now: float, attempt: CheckpointAttempt, reason: str) -> str:
        self.last_error = f"the last checkpoint was aborted: {reason}"
        self._retry_time = now + self._get_retry_delay()
        self._abort_count += 1
        self._was_hold_aborted = bool(self.permit and self.permit.hold)
        snapshot = attempt.first_snapshot
        if snapshot and not snapshot.final and self._context.config.is_milestone(snapshot.step):
            self.aborted_milestone = snapshot.step
            retry = MilestoneRetry(self._abort_count, self.last_error)
            self._context.launch.set_milestone_retry(retry)
        self._is_retry_due |= not attempt.is_local
        return reason
