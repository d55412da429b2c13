"""Writes the diagnostics section: the failures, the speeds and the timeline."""

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.live_timeline import EventFields
from stepmark.coordinator.recovery.failure_recorder import FailureRecorder
from stepmark.coordinator.scheduling.moves import Moves
from stepmark.coordinator.writers.inputs import IndexChanges, WriteInputs
from stepmark.quorum.record import ControlRecord, DiagnosticsSection


class DiagnosticsWriter:
    def __init__(
        self, context: CoordinatorContext, recorder: FailureRecorder, moves: Moves
    ) -> None:
        self._context = context
        self._recorder = recorder
        self._moves = moves

    def get_elapsed_seconds(self) -> float:
        """Return the failure log's clock, which is ahead of the record's."""
        return self._recorder.log.elapsed_seconds

    def needs_write(self, inputs: WriteInputs) -> bool:
        return self._recorder.needs_write(inputs.committed)

    def complete_section(
        self, inputs: WriteInputs, record: ControlRecord, changes: IndexChanges
    ) -> DiagnosticsSection:
        if changes.added_snapshot and inputs.group:
            rank_peaks = self._context.registry.rank_peaks
            record = record.replace_diagnostics(
                speeds=self._moves.get_speeds(inputs.group),
                rank_peak_megabytes=rank_peaks.list_peak_megabytes(
                    inputs.committed, needs_part_size=True
                ),
            )
        if (resolution := changes.set_resolution) and resolution.follows_failure:
            record = record.replace_diagnostics(
                failure_count=record.diagnostics.failure_count + 1,
                machine_loss_count=record.diagnostics.machine_loss_count + resolution.lacks_rank,
            )
        is_ending = inputs.outcome is not None or inputs.is_leader_draining
        record = self._recorder.update_record(record, is_ending)
        return record.replace_diagnostics(
            timeline=self._encode_timeline(inputs, record, changes)
        ).diagnostics

    def _encode_timeline(
        self, inputs: WriteInputs, record: ControlRecord, changes: IndexChanges
    ) -> bytes:
        """Include the events that record's commit causes, because no later write may follow."""
        clock, group = self._context.clock, inputs.group
        events: dict[str, EventFields] = {}
        if changes.added_snapshot and (attempt := inputs.committer.attempt):
            fields = attempt.describe_commit(clock.get_monotonic_time())
            events["commit"] = fields | {"on_demand": group is None}
        if record.outcome and record.outcome != inputs.committed.outcome:
            events["outcome"] = {"state": record.outcome.get_launch_outcome().state}
        step = group.step if group and group.is_running else 0
        return self._context.events.live_timeline.encode(clock.unix_time, step, **events)
