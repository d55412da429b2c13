"""Writes the launch section: what the launch has fixed, where it stands, and how it ended."""

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.resizing import find_resize_refusal
from stepmark.coordinator.scheduling.formation import GroupFormation
from stepmark.coordinator.scheduling.launches import is_launch_recorded, list_launcher_ids
from stepmark.coordinator.scheduling.trial import withdraw_refused_trial
from stepmark.coordinator.writers.inputs import IndexChanges, WriteInputs
from stepmark.quorum.record import INTERRUPTED_OUTCOME, ControlRecord, LaunchSection, Outcome


class LaunchWriter:
    def __init__(self, context: CoordinatorContext, formation: GroupFormation) -> None:
        self._context = context
        self._formation = formation

    def is_launch_starting(self, inputs: WriteInputs) -> bool:
        record = inputs.committed
        if record.outcome and not inputs.outcome:
            return True
        if inputs.has_ended or is_launch_recorded(self._context, record):
            return False
        # Until there is an agent for each rank, a survivor of the recorded launch may report.
        return len(self._context.registry.agents) >= self._choose_world_size(record)

    def update_section(self, inputs: WriteInputs) -> LaunchSection:
        record, outcome = inputs.committed, inputs.outcome
        if outcome != record.outcome:
            record = withdraw_refused_trial(_replace_outcome(record, outcome))
        if self.is_launch_starting(inputs):
            record = self._start_launch(record)
        if not (inputs.has_ended and record.checkpoints):
            record = record.replace_launch(world_size=self._choose_world_size(record))
        if inputs.has_ended:
            return record.launch
        group = inputs.group
        if group and group.is_running and group.step > record.get_committed_step():
            record = record.replace_launch(cleared_outcome=None, cleared_options=None)
        return self._formation.update_record(self._add_launchers(record)).launch

    def follow_index(
        self, inputs: WriteInputs, record: ControlRecord, changes: IndexChanges
    ) -> LaunchSection:
        cleared = record.launch.cleared_outcome
        # The local snapshots of an interrupted launch do not show that the next one is accepted.
        if changes.added_snapshot and not (cleared and cleared.is_interrupted):
            record = record.replace_launch(
                finished=False, cleared_outcome=None, cleared_options=None
            )
        if changes.rollback_step is not None and (outcome := record.outcome):
            message = f"rolled back to step {changes.rollback_step}"
            record = _replace_outcome(
                record, Outcome("stopped", message, False, outcome.launch_ids)
            )
        if record.outcome:  # After a refused resize or a rollback.
            record = record.replace_launch(world_size=record.get_worker_count())
        if inputs.group and not inputs.has_ended:
            record = inputs.group.trial.update_record(record)
        generation = _choose_running_generation(inputs.committed, record, changes)
        return record.replace_launch(running_generation=generation).launch

    def _choose_world_size(self, record: ControlRecord) -> int:
        worker_count = self._context.config.workers
        is_permitted = worker_count and not find_resize_refusal(self._context, record)
        return worker_count if is_permitted else record.world_size

    def _start_launch(self, record: ControlRecord) -> ControlRecord:
        launch = record.launch
        cleared = launch.cleared_outcome or (INTERRUPTED_OUTCOME if record.checkpoints else None)
        return record.replace_launch(
            cleared_outcome=cleared,
            cleared_options=cleared and (launch.cleared_options or launch.options),
            first_generation=record.version.generation,
            is_resume=bool(record.launch.first_generation),
            launch_ids=list_launcher_ids(self._context),
            allowed_changes=self._context.config.allowed_changes,
            environment=None,
            file_lists={},
        )

    def _add_launchers(self, record: ControlRecord) -> ControlRecord:
        launcher_ids = list_launcher_ids(self._context)
        is_complete = set(launcher_ids).issubset(record.launch.launch_ids)
        if is_complete or not is_launch_recorded(self._context, record):
            return record
        return record.replace_launch(launch_ids=launcher_ids)


def _replace_outcome(record: ControlRecord, outcome: Outcome | None) -> ControlRecord:
    if outcome and outcome.refusal and (options := record.launch.cleared_options):
        record = record.replace_launch(options=options, environment=None)
    return record.replace_launch(
        outcome=outcome,
        cleared_options=None,
        cleared_outcome=None if outcome else record.outcome,
        finished=outcome is not None and outcome.state == "finished",
    )


def _choose_running_generation(
    committed: ControlRecord, record: ControlRecord, changes: IndexChanges
) -> int:
    """No local snapshot may be committed after a planned end. See checkpoint/local_sets.py."""
    if changes.set_resolution:
        return changes.set_resolution.running_generation
    is_planned_end = (
        record.outcome != committed.outcome
        or changes.rollback_step is not None
        or (changes.added_snapshot and changes.added_snapshot.held)
        or record.launch.trial_step not in (None, committed.launch.trial_step)
    )
    return 0 if is_planned_end else committed.launch.running_generation
