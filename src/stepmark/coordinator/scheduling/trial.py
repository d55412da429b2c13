"""The trial restore: repeats some steps on purpose, so that an inexact resume fails early.

It ends with a held snapshot that is never committed. The step after that snapshot leaves the
state's digests with each agent, and the next generation compares them when it gets there.
"""

import enum

from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import ControlRecord

TRIAL_STEPS = 30


class TrialPhase(enum.Enum):
    WAITING = "The job has not run for long enough, or is about to end."
    CHECKPOINT = "The checkpoint to restore is due."
    STEPPING = "The steps to repeat run, with no checkpoint."
    HOLDING = "The ranks digest their states and stop."
    COMPLETE = "The control record notes the trial, and then a generation starts."


def is_trial_resume(record: ControlRecord) -> bool:
    """Whether the newest checkpoint is the one from which the trial restore resumes."""
    return bool(record.checkpoints) and record.checkpoints[-1].step == record.launch.trial_step


def withdraw_refused_trial(record: ControlRecord) -> ControlRecord:
    """A trial that failed the job before it found a difference is repeated by the next launch."""
    outcome = record.outcome
    is_refused = outcome is not None and outcome.state == "failed" and not outcome.blocking
    return (
        record.replace_launch(trial_step=None) if is_refused and is_trial_resume(record) else record
    )


class TrialRestore:
    def __init__(self, config: JobConfig, record: ControlRecord) -> None:
        self.phase = TrialPhase.WAITING
        self.is_needed = record.launch.trial_step is None
        """If it is set after a trial, `update_record` withdraws that trial's note."""
        self._delay_seconds = config.trial_restore_seconds if config.replay_check else None
        self._longest_step_count = min(TRIAL_STEPS, config.milestone_steps or TRIAL_STEPS)
        self._start_step = 0
        self._start_seconds = 0.0

    def update_schedule(
        self, seconds: float, seconds_left: float, step: int, committed_step: int, is_allowed: bool
    ) -> None:
        """seconds is how long the generation has been stepping. Without is_allowed, start over."""
        if self._delay_seconds is None or not self.is_needed:
            return
        match self.phase:
            case _ if not is_allowed:
                self.phase = TrialPhase.WAITING
            case TrialPhase.WAITING if min(seconds, seconds_left) >= self._delay_seconds:
                self.phase = TrialPhase.CHECKPOINT
                self._start_step, self._start_seconds = max(step, committed_step), seconds
            case TrialPhase.CHECKPOINT if committed_step > self._start_step:
                self.phase = TrialPhase.STEPPING
            case TrialPhase.STEPPING if (
                step + 2 >= committed_step + TRIAL_STEPS
                or seconds - self._start_seconds >= self._delay_seconds
            ):
                self.phase = TrialPhase.HOLDING

    def handle_milestone_wait(self, step: int, committed_step: int) -> None:
        """The ranks cannot pass step without a snapshot. End the trial there, or start it there."""
        if self.phase is not TrialPhase.STEPPING:
            return
        if 2 * (step - committed_step) >= self._longest_step_count:
            self.phase = TrialPhase.HOLDING
        else:
            self.phase, self._start_step = TrialPhase.CHECKPOINT, committed_step

    def handle_throttled_ranks(self) -> None:
        """The ranks run no further step without a snapshot, so the trial ends here."""
        if self.phase is TrialPhase.STEPPING:
            self.phase = TrialPhase.HOLDING

    def mark_complete(self) -> None:
        """Call once every rank has reported the digests of the step after the held snapshot."""
        self.phase = TrialPhase.COMPLETE

    def update_record(self, record: ControlRecord) -> ControlRecord:
        """Note a complete trial, and withdraw the note if an operator's request cancels it."""
        step = record.checkpoints[-1].step if self.phase is TrialPhase.COMPLETE else None
        if self._delay_seconds is None or not self.is_needed or step == record.launch.trial_step:
            return record
        return record.replace_launch(trial_step=step)
