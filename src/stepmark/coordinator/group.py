"""Follows the ranks of one generation until it ends."""

import itertools
import math
from collections.abc import Callable, Collection

from stepmark.coordinator.checkpoint.checkpoints import Checkpoints
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.recovery.blocked_restores import BlockedRestores
from stepmark.coordinator.recovery.failures import FailureDetector, FailureDiagnosis, FailureHistory
from stepmark.coordinator.recovery.stalled_stop import StalledStopDetector
from stepmark.coordinator.recovery.stopped_agents import StoppedAgents
from stepmark.coordinator.scheduling.hedging import Hedging
from stepmark.coordinator.scheduling.requirements import find_refusals
from stepmark.coordinator.scheduling.trial import TrialPhase, TrialRestore
from stepmark.protocol.agent import EXTERNAL_KILL, AgentReport, Assignment
from stepmark.protocol.launch import LaunchRequirements
from stepmark.protocol.lost_variables import REFUSAL_REASON, RESUME_ADVICE
from stepmark.protocol.packing import is_extra_agent
from stepmark.protocol.text import join_names
from stepmark.quorum.record import ControlRecord, ObjectKey

PROGRESS_EVENT_SECONDS = 5.0
SCAN_SECONDS_PER_RANK = 50e-6
"""The ticks of a commit follow each other quickly, and need not all examine every running rank."""


def _get_snapshot_step(reports: list[AgentReport]) -> int:
    return max(report.upload.snapshot.step for report in reports if report.upload)


class RankGroup:
    def __init__(
        self,
        context: CoordinatorContext,
        history: FailureHistory,
        now: float,
        record: ControlRecord,
        assignments: dict[int, Assignment],
        allocate_attempt: Callable[[], int],
        failed_steps: Collection[int] = (),
        has_early_start: bool = False,
    ) -> None:
        """has_early_start: the workers were provisional, so their start's duration is unknown."""
        self.assignments = assignments
        names = (context.registry.agents[process_id].info.name for process_id in assignments)
        self.extra_agent_names = tuple(filter(is_extra_agent, names))
        self.checkpoints = Checkpoints(context, now, record, allocate_attempt)
        self.detector = FailureDetector(
            context.config,
            history,
            record.version.generation,
            failed_steps,
            record.launch.first_generation,
        )
        self.trial = TrialRestore(context.config, record)
        self.stopped_agents = StoppedAgents(context, assignments)
        self.hedging = Hedging(context, now, assignments)
        self.blocked_restores = BlockedRestores(context.config.failure_timeout, history)
        self._index = context.registry.agent_index
        self.reports = self._index.track_ranks(assignments)
        """By rank. Each new report replaces its entry, so a caller that keeps it must copy it."""
        self.is_running = False
        """Every rank has restored its state."""
        self.has_returned = False
        self.is_scanned = True
        """Whether the last observe_reports has examined every rank."""
        first = next(iter(assignments.values()))
        self.requirements = LaunchRequirements(first.options, record.launch.environment or {})
        self.step = self._start_step = first.start_step or 0
        self.step_count: int | None = None
        self._context = context
        self._history = history
        self._generation = record.version.generation
        self._start_time = self._event_time = self._scan_time = now
        self._stalled_stop = StalledStopDetector(context.config, self._start_step)
        self._has_early_start = has_early_start
        self._accepted_revision = -1
        self._interruption_time: float | None = None
        self._membership_revision = -1
        self._unassigned_agents: list[int] = []

    def has_lost_agent(self) -> bool:
        return len(self._index.reports) - len(self.list_unassigned_agents()) < len(self.assignments)

    def list_unassigned_agents(self) -> list[int]:
        if self._membership_revision != self._index.membership_revision:
            self._membership_revision = self._index.membership_revision
            self._unassigned_agents = [k for k in self._index.reports if k not in self.assignments]
        return self._unassigned_agents

    def list_exceptional_reports(self) -> list[AgentReport]:
        """Return the ranks' share of AgentIndex.list_exceptional_reports, in no defined order."""
        reports = self._index.list_exceptional_reports()
        return [report for report in reports if report.info.process_id in self.assignments]

    def has_failure(self) -> bool:
        return any(report.failure for report in self.list_exceptional_reports())

    def observe_reports(self, now: float, must_stop: bool = False) -> FailureDiagnosis | None:
        agents = self._context.registry.agents
        if self.has_lost_agent():
            lost = tuple(a.rank for key, a in self.assignments.items() if key not in agents)
            message = f"the agent of rank {join_names(lost)} exited or is silent"
            has_exited = self._context.registry.timed_out.keys().isdisjoint(self.assignments)
            # An outage of the store holds the job at one step, so kills there show no bug.
            is_evidence = not (has_exited and any(report.store_error for report in self.reports))
            return FailureDiagnosis(
                "lost",
                lost,
                message,
                is_evidence=is_evidence,
                error_type=EXTERNAL_KILL * has_exited,
            )
        seconds = SCAN_SECONDS_PER_RANK * len(self.reports)
        is_due = now - self._scan_time >= min(seconds, self._context.config.heartbeat_seconds)
        self.is_scanned = is_due or not self.is_running or self.has_failure()
        if not self.is_scanned:
            return None
        self._scan_time = now
        self.hedging.scan_agents(now)
        if (revision := self._index.configuration_revision) != self._accepted_revision:
            for process_id, refusal in find_refusals(self.reports, self.requirements).items():
                return FailureDiagnosis("unfit", (self.assignments[process_id].rank,), refusal)
            self._accepted_revision = revision
        if all(report.progress.generation == self._generation for report in self.reports):
            self._observe_progress(now)
        stall = self.is_running and self._stalled_stop.diagnose_failure(
            now, self.reports, must_stop
        )
        if self._is_ending():
            return None
        if stall:
            return stall
        reports = self.stopped_agents.discount_pauses(now, self.reports)
        # An eviction loses no memory, so it costs the commit of the local snapshots instead.
        latency = self._context.measurements.costs.latency_seconds
        rollback_time = max(self.checkpoints.boundary_time, self.checkpoints.local_time - latency)
        is_uploading = self.checkpoints.is_uploading(self.reports)
        return self.detector.diagnose_failure(now, reports, now - rollback_time, is_uploading)

    def describe_unsaved_variables(self, record: ControlRecord) -> str | None:
        """Say why no resume would be accepted. A job whose loop has ended may still finish."""
        committed, checkpoint = self.checkpoints.committed, record.get_newest_checkpoint()
        if not (committed and checkpoint and checkpoint.unsaved_variables) or committed.final:
            return None
        from stepmark.state.variables.declarations import describe_remedy  # Slow to import.

        names = checkpoint.unsaved_variables
        return (
            f"the job could not resume from step {checkpoint.step} after a failure: "
            f"{REFUSAL_REASON} {join_names(names)}. "
            f"{describe_remedy(names, checkpoint.process_local)}\n{RESUME_ADVICE}"
        )

    def choose_awaited_agents(self, now: float) -> list[int]:
        """Return the silent agents that do not count as lost yet."""
        rollback_seconds = now - self.checkpoints.boundary_time + self._history.recovery_seconds
        stopped = self.stopped_agents
        return stopped.choose_awaited_agents(now, rollback_seconds) if self.is_running else []

    def list_lagging_ranks(self) -> tuple[int, ...]:
        return tuple(sorted({*self.detector.lagging_ranks, *self.stopped_agents.ranks}))

    def is_throttled(self, minimum_seconds: float = 0.0) -> bool:
        """Whether the ranks wait for a commit, because one has too much uncommitted output."""
        return any(
            report.progress.activity == "throttled" and report.stalled_seconds >= minimum_seconds
            for report in self.list_exceptional_reports()
        )

    def is_waiting_for_commit(self) -> bool:
        """Whether a rank can run no step, and cannot finish, until a checkpoint commits."""
        reports = self.list_exceptional_reports()
        return any(report.progress.activity in ("holding", "throttled") for report in reports)

    def should_interrupt_finishing(self, now: float, is_requested: bool) -> bool:
        """The code after the loop gets one failure timeout to return. A resume runs it again."""
        reports = self.list_exceptional_reports() if is_requested and self.is_running else ()
        if not any(report.progress.activity == "finishing" for report in reports):
            self._interruption_time = None
            return False
        timeout = self._context.config.failure_timeout
        self._interruption_time = self._interruption_time or now + timeout
        return now >= self._interruption_time

    def should_interrupt_setup(self, now: float) -> bool:
        """A short set-up may end first, because the ranks' first steps are reported late."""
        timeout = self._context.config.failure_timeout / 2
        return not self.is_running and now - self._start_time > timeout

    def list_restoring_keys(self, record: ControlRecord) -> set[ObjectKey]:
        """Return the objects that the ranks may still read for their restore."""
        if self.is_running or (checkpoint := record.get_newest_checkpoint()) is None:
            return set()
        restored_ranks = {
            rank
            for rank, report in enumerate(self.reports)
            if report.has_restored and report.generation == self._generation
        }
        parts = [part for rank, part in enumerate(checkpoint.parts) if rank not in restored_ranks]
        shares = itertools.chain(parts, *checkpoint.shared) if parts else ()
        return {stored.key for share in shares for stored in share.list_objects()}

    def advance_checkpoints(
        self,
        now: float,
        record: ControlRecord,
        can_store: bool,
        due: bool,
        hold: bool,
        may_gate: bool,
    ) -> None:
        """due and hold are an operator's requests, which take priority over the trial restore.

        With may_gate, nothing waits for the checkpoint that is due.
        """
        checkpoints, trial, reports = self.checkpoints, self.trial, self.reports
        is_held = checkpoints.is_held(reports)
        exceptional = self.list_exceptional_reports()
        holding = [r for r in exceptional if r.progress.activity == "holding"]
        holding = [report for report in holding if not checkpoints.is_held([report])]
        is_at_end = not all(map(self._is_at_milestone, holding))
        milestone = self._context.config.find_next_milestone(record.get_committed_step())
        if any(report.progress.step == milestone for report in holding):
            trial.handle_milestone_wait(milestone, record.get_committed_step())
        if self.is_throttled():
            trial.handle_throttled_ranks()
        snapshots = [u.snapshot for r in exceptional for u in (r.upload, r.next_upload) if u]
        snapshots = [snapshot for snapshot in snapshots if snapshot.generation == self._generation]
        trial.is_needed |= any(snapshot.needs_trial for snapshot in snapshots)
        due |= any(snapshot.unsaved_variables for snapshot in snapshots)  # Its commit ends the job.
        is_length_unknown = self.is_running and self.step_count is None
        trial.update_schedule(
            now - self._start_time,
            math.inf if is_length_unknown else self.get_remaining_seconds(now) or 0.0,
            max(self.step, checkpoints.local_step),  # No snapshot may follow its checkpoint.
            checkpoints.committed.step if checkpoints.committed else -1,
            is_allowed=not (due or hold or is_at_end),
        )
        if trial.phase is TrialPhase.HOLDING and is_held and all(r.reference for r in reports):
            trial.mark_complete()
            self._history.record_trial_end(_get_snapshot_step(reports))
        is_due = is_local_due = False
        if self.step > self._history.trial_end_step:
            is_due, is_local_due = checkpoints.find_due_levels(now, record)
        is_trial = trial.phase in (TrialPhase.HOLDING, TrialPhase.COMPLETE)
        is_trial_due = trial.phase is TrialPhase.CHECKPOINT
        checkpoints.advance_attempts(
            now,
            record,
            reports,
            may_start=can_store and trial.phase is not TrialPhase.STEPPING,
            due=due or is_due or is_trial_due,
            hold=hold or is_trial,
            may_commit=not is_trial,
            is_local_due=is_local_due,
            # The trial repeats every step since its checkpoint's snapshot.
            is_awaited=(due and not may_gate) or (is_trial_due and not checkpoints.has_snapshot()),
        )

    def _is_at_milestone(self, report: AgentReport) -> bool:
        """If the job ends at a milestone, only its final snapshot shows that."""
        is_final = report.upload is not None and report.upload.snapshot.final
        return self._context.config.is_milestone(report.progress.step) and not is_final

    def _is_ending(self) -> bool:
        """Whether only a step that is discarded runs. If it fails, the manifest is unverified."""
        failed = [report for report in self.list_exceptional_reports() if report.failure]
        if any(report.failure and report.failure.cause == "replay" for report in failed):
            return False
        if self.trial.phase is TrialPhase.HOLDING:
            return False
        is_ending = self.checkpoints.is_held(failed or self.reports)
        if is_ending and failed:
            self.checkpoints.skip_reference_digests()
        return is_ending

    def get_detection_seconds(self, ranks: Collection[int]) -> float:
        """Return for how long these ranks have been silent or without progress."""
        agents, timed_out = self._context.registry.agents, self._context.registry.timed_out
        keys = [key for key, assignment in self.assignments.items() if assignment.rank in ranks]
        delays = (agents[k].stalled_seconds if k in agents else timed_out.get(k, 0.0) for k in keys)
        return max(delays, default=0.0)

    def get_remaining_seconds(self, now: float) -> float | None:
        if self.step_count is None or self.step <= self._start_step:
            return None
        seconds_per_step = (now - self._start_time) / (self.step - self._start_step)
        return seconds_per_step * max(0, self.step_count - self.step)

    def list_restores(self, now: float, spares: list[int]) -> dict[int, int]:
        """Return the rank whose part each agent must load. Spares preload suspected ranks."""
        if not self.is_running:
            return {key: assignment.rank for key, assignment in self.assignments.items()}
        if self.is_scanned and spares:
            self.hedging.plan_preloads(now, spares, self.detector.suspected_ranks)
        return {key: rank for key, rank in self.hedging.preloads.items() if key in spares}

    def _observe_progress(self, now: float) -> None:
        exceptional = self.list_exceptional_reports()
        activities = {report.progress.activity for report in exceptional}
        if not activities.isdisjoint(("idle", "starting")):
            return
        self.step = max(self.step, *[report.progress.step for report in self.reports])
        self.step_count = self.reports[0].progress.step_count or None  # 0 if it is unknown.
        self.has_returned = activities == {"returned"} and len(exceptional) == len(self.reports)
        if not self.is_running:
            self.is_running = True
            if not self._has_early_start:
                self._history.record_recovery(now - self._start_time)
            self._start_time = self._event_time = now
            self.checkpoints.handle_ranks_restored(now)
            setups = [r.prestart.setup_seconds for r in self.reports if not r.prestart.is_enabled]
            seconds = max(setups, default=0.0)
            fields = {"setup_seconds": seconds} if seconds else {}
            self._context.log_event("running", step=self._start_step, **fields)
        elif now - self._event_time >= PROGRESS_EVENT_SECONDS:
            self._event_time = now
            self._context.log_event("progress", step=self.step, step_count=self.step_count)
