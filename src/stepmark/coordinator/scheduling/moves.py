"""Decides when slow ranks move to spares. See journal/step-tail.md.

A restart pays only if slowness lasts. So ranks move once a machine is clearly slow: in three
quarters of its steps, it is slower than any remaining one in three quarters of its own. A long job
also has one batch among ordinary machines, whose lasting differences no estimate can foresee.

A batch of moves is committed with a held checkpoint, so any leader of the next generation
carries it out and measures its result.
"""

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.group import RankGroup
from stepmark.coordinator.recovery.attribution import Attribution, count_failures
from stepmark.coordinator.recovery.failures import FailureHistory
from stepmark.coordinator.scheduling.assignment import DOWNLOAD_BYTES_PER_SECOND
from stepmark.coordinator.scheduling.requirements import find_refusal
from stepmark.coordinator.scheduling.spares import (
    LARGE_JOB_RANKS,
    list_busy_machines,
    list_faulty_machines,
)
from stepmark.coordinator.scheduling.speeds import (
    add_moves,
    discount_seconds,
    evaluate_moves,
    measure_ranks,
    plan_moves,
)
from stepmark.coordinator.scheduling.spreading import Spreading
from stepmark.coordinator.scheduling.trial import TrialPhase
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.packing import is_extra_agent
from stepmark.quorum.record import ControlRecord
from stepmark.quorum.speeds import Move, Speeds

URGENT_GAIN = 0.25
URGENT_BATCHES = 2
"""This many do not wait until the slowness has cost two restarts, if they promise URGENT_GAIN."""
FIRST_BATCH_SAMPLES = 30
FIRST_BATCH_GAIN = 0.01
"""Assumed of a batch among ordinary machines. In replays of a night, it gained 0 to 4%."""
AMORTIZATION_FACTOR = 2
CHECK_SECONDS_PER_RANK = 1e-3
"""Limits the measurements to about 1% of the leader's time."""
TRANSFERS_PER_COMMIT = 2
"""Each machine sends and receives a part."""
FAILED_TARGET_SLOWNESS = 8.0
"""Of a spare that failed with a moved rank. It fades to 2 in 3 hours, and to 1.2 in 17."""


class Moves:
    def __init__(
        self, context: CoordinatorContext, history: FailureHistory, record: ControlRecord
    ) -> None:
        self.speeds = record.diagnostics.speeds
        self.batch: list[Move] = []
        """The moves that wait for a held checkpoint."""
        self._context = context
        self._history = history
        self._spreading = Spreading(context, history)
        self._check_time = float("-inf")
        self._lost_seconds = 0.0
        """What a batch would have saved since one last promised no gain."""

    @property
    def needs_hold(self) -> bool:
        return bool(self.batch) or self._spreading.is_due

    def plan_batch(
        self, now: float, record: ControlRecord, group: RankGroup, draining: set[int]
    ) -> None:
        if record.needs_resharding():  # The other fields describe the old ranks.
            self.speeds = Speeds(self.speeds.machines)
        sample_seconds = self._context.config.speed_sample_seconds
        if record.world_size >= LARGE_JOB_RANKS:
            sample_seconds = max(sample_seconds, CHECK_SECONDS_PER_RANK * record.world_size)
        if group.checkpoints.last_error:  # The ranks would wait for each attempt that fails.
            self.batch = []
            self._spreading.postpone_move()
            return
        if group.is_running and group.extra_agent_names:
            # No rank moves by speed meanwhile, because a second rank would mark a machine as slow.
            quarantines = self._create_attribution(record).list_quarantines()
            spares = self._list_spares(now, record, group, draining)
            keys = [r.info.process_id for r in spares if r.info.machine not in quarantines]
            self._spreading.observe_spares(now, len(group.extra_agent_names), keys)
            return
        if self.batch or not group.is_running or now - self._check_time < sample_seconds:
            return
        self._check_time = now
        if (measured := measure_ranks(group.reports)) is None:
            return
        if self.speeds.moves:
            speeds = self._mark_failed_targets(record, group.step)
            self.speeds = evaluate_moves(speeds, measured, group.step)
        avoided = {*list_busy_machines(self._context, record), *list_faulty_machines(self._context)}
        spares = self._list_spares(now, record, group, draining)
        failure_counts = self._create_attribution(record).count_launcher_failures()
        targets = [
            (report.info, self._context.steal_times.estimate_slowness(report))
            for report in spares
            if report.info.machine not in avoided and failure_counts[report.info.machine] < 2
        ]
        batch, gain = plan_moves(self.speeds, measured, targets, group.step, measured.peak_work)
        self._lost_seconds = self._lost_seconds + gain * sample_seconds if batch else 0.0
        if (
            group.trial.phase is not TrialPhase.WAITING
            or group.step <= self._history.trial_end_step
        ):
            return
        required = AMORTIZATION_FACTOR * self._estimate_cost(record, measured.step_seconds)
        # A job of unknown length is expected to run as long again.
        remaining_steps = group.step if group.step_count is None else group.step_count - group.step
        minimum_gain = required / max(
            1e-6, discount_seconds(measured.step_seconds * remaining_steps)
        )
        is_urgent = gain >= URGENT_GAIN and self.speeds.batch_count < URGENT_BATCHES
        if (is_urgent or self._lost_seconds >= required) and gain >= minimum_gain:
            self.batch = batch
        elif (
            not self.speeds.batch_count
            and measured.sample_count >= FIRST_BATCH_SAMPLES
            and minimum_gain <= FIRST_BATCH_GAIN
        ):
            self.batch, _ = plan_moves(self.speeds, measured, targets, group.step, measured.work)

    def get_speeds(self, group: RankGroup) -> Speeds:
        """Return what to commit with the manifest of the group's current attempt."""
        if self.batch and group.checkpoints.is_held(group.reports):
            return add_moves(self.speeds, self.batch, group.step)
        return self.speeds

    def _mark_failed_targets(self, record: ControlRecord, step: int) -> Speeds:
        """evaluate_moves clears the mark of a target that has kept its rank."""
        names = {move.target for move in self.speeds.moves}
        failure_counts = count_failures(record.diagnostics.failure_log.entries)
        failed_targets = {
            report.info.machine: (FAILED_TARGET_SLOWNESS, step)
            for report in self._context.registry.agents.values()
            if report.info.name in names and failure_counts[report.info.machine]
        }
        return replace(self.speeds, machines=self.speeds.machines | failed_targets)

    def _estimate_cost(self, record: ControlRecord, step_seconds: float) -> float:
        """Return the seconds from a held snapshot until the next generation runs."""
        size = max((part.size for c in record.checkpoints[-1:] for part in c.parts), default=0)
        transfer_seconds = size / DOWNLOAD_BYTES_PER_SECOND
        commit_seconds = self._context.measurements.held_commit_seconds or (
            TRANSFERS_PER_COMMIT * transfer_seconds + step_seconds
        )
        election_seconds = self._context.config.retry_seconds
        return commit_seconds + election_seconds + transfer_seconds + self._history.recovery_seconds

    def _create_attribution(self, record: ControlRecord) -> Attribution:
        log, agents = record.diagnostics.failure_log, self._context.registry.agents.values()
        return Attribution(self._context.config, log, agents, record.get_committed_step())

    def _list_spares(
        self, now: float, record: ControlRecord, group: RankGroup, draining: set[int]
    ) -> list[AgentReport]:
        excluded = draining.union(group.assignments, *self._history.list_broken_links(now))
        return [
            report
            for process_id, report in self._context.registry.agents.items()
            if process_id not in excluded
            and report.info.machine not in excluded
            and report.worker_is_ready
            and report.job_id == record.job_id
            and not find_refusal(report, group.requirements)
            and not is_extra_agent(report.info.name)
            and not report.info.is_in_local_cluster
        ]
