"""How a leader ends its launch, and which committed outcome applies to that launch."""

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.operations import Operations
from stepmark.coordinator.scheduling.launches import (
    is_job_served,
    is_launch_recorded,
    list_launcher_ids,
)
from stepmark.quorum.record import INTERRUPTED_OUTCOME, ControlRecord, Outcome


def get_committed_outcome(context: CoordinatorContext, record: ControlRecord) -> Outcome | None:
    """Return None if this coordinator's launch clears record's outcome."""
    outcome = record.outcome
    if outcome is None or context.info.launch_id in outcome.launch_ids:
        return outcome
    if not context.info.has_target:
        return outcome
    is_accepted = not {"replay", "dataset"}.isdisjoint(context.config.allowed_changes)
    return outcome if outcome.blocking and not is_accepted else None


def describe_outcome(record: ControlRecord, outcome: Outcome) -> dict[str, object]:
    """Return the fields of the event. After a refusal, the launch's state is not the job's."""
    launch_outcome = outcome.get_launch_outcome()
    return {
        "state": launch_outcome.state,
        "message": launch_outcome.message,
        "job_state": outcome.get_job_state(),
        "committed_step": record.get_committed_step() if record.checkpoints else None,
    }


class OutcomeDecision:
    """The first decision of a generation is final. Each `record` must be committed."""

    def __init__(self, context: CoordinatorContext, operations: Operations) -> None:
        self.outcome: Outcome | None = None
        """Decided, and perhaps not yet committed."""
        self.client_ids: tuple[int, ...] = ()
        """The clients whose commands arrived before the decision."""
        self.is_served = False
        """Whether outcome is that of the previous launch, whose last archive copy has ended."""
        self._context = context
        self._operations = operations

    def end_launch(self, record: ControlRecord, outcome: Outcome) -> None:
        if self.outcome:
            return
        if previous := record.launch.cleared_outcome:
            outcome = self._adjust_early_outcome(record, previous, outcome)
        if not get_committed_outcome(self._context, record):
            self.client_ids = tuple(self._operations.client_ids)
        launch_ids = list_launcher_ids(self._context)
        if is_launch_recorded(self._context, record):  # Some may be cut off from this leader.
            launch_ids = tuple(sorted({*launch_ids, *record.launch.launch_ids}))
        self.outcome = replace(outcome, launch_ids=launch_ids)

    def fail_launch(self, record: ControlRecord, message: str, has_restored: bool) -> None:
        """Until it has completed a step, a launch fails without failing the job.

        The ranks check a checkpoint also at their first batch, and at the end of that step.
        """
        previous = record.outcome or record.launch.cleared_outcome
        if record.checkpoints and not is_launch_recorded(self._context, record):
            previous = previous or INTERRUPTED_OUTCOME
        if previous and not (has_restored and self._has_completed_step(record)):
            self._keep_outcome(record, replace(previous, refusal=message))
        else:
            self.end_launch(record, Outcome("failed", message))

    def keep_served_outcome(self, record: ControlRecord) -> None:
        """A machine that restarts beside serving ones starts no launch, even with a target.

        They may report only after a leader has cleared the outcome.
        """
        context, previous = self._context, record.outcome or record.launch.cleared_outcome
        if previous is None or self.outcome or get_committed_outcome(context, record):
            return
        if context.config.target is None or is_job_served(context, record):
            self._keep_outcome(record, previous)
            self.is_served = True

    def _adjust_early_outcome(
        self, record: ControlRecord, previous: Outcome, outcome: Outcome
    ) -> Outcome:
        """Return the outcome of a launch that has not been accepted."""
        if outcome.original_launch_ids is not None:
            return outcome
        if outcome.state == "failed" and not (outcome.blocking or self._has_completed_step(record)):
            launch_ids = previous.get_original_launch_ids()
            return replace(previous, refusal=outcome.message, original_launch_ids=launch_ids)
        is_at_stop_step = record.get_committed_step() == self._context.config.stop_at_step
        if outcome.state == "stopped" and previous.state == "finished" and is_at_stop_step:
            return Outcome("finished")
        return outcome

    def _has_completed_step(self, record: ControlRecord) -> bool:
        """The record may not show that yet."""
        return any(
            (report.failure or report.progress).step > record.get_committed_step()
            for report in self._context.registry.agents.values()
        )

    def _keep_outcome(self, record: ControlRecord, previous: Outcome) -> None:
        launch_ids = previous.get_original_launch_ids()
        self.end_launch(record, replace(previous, original_launch_ids=launch_ids))
