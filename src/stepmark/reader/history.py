"""Tells whether another record of a job has the checkpoint and the output that a command reads."""

from typing import NamedTuple

from stepmark.errors import StepmarkError
from stepmark.quorum.record import Checkpoint, ControlRecord


class History(NamedTuple):
    """The steps up to `step`, as `record` has committed them."""

    record: ControlRecord
    step: int

    def check_record(self, other: ControlRecord) -> None:
        """Raise StepmarkError unless other has the same steps, as far as it has any."""
        if other is self.record or not self.record.checkpoints:
            return
        earlier, later = sorted((self.record, other), key=lambda record: record.version.sequence)
        if earlier.job_id != later.job_id or not later.archive.is_descendant_of(earlier.archive):
            if self._has_common_checkpoint(other):  # A job from this archive has continued it.
                return
            raise StepmarkError(
                "the job was replaced by another job, or by a copy of its run directories, "
                "while it was being read"
            )
        for sequence, step in later.archive.rollbacks:
            if sequence >= earlier.version.sequence and step < self.step:
                raise StepmarkError(
                    f"the job was rolled back to step {step} while step {self.step} was being read"
                )

    def _has_common_checkpoint(self, other: ControlRecord) -> bool:
        own = [_get_identity(c) for c in self.record.checkpoints if c.step >= self.step]
        return any(_get_identity(checkpoint) in own for checkpoint in other.checkpoints)


def _get_identity(checkpoint: Checkpoint) -> tuple[object, ...]:
    return checkpoint.step, checkpoint.unix_time, [part.digest for part in checkpoint.parts]


def get_newest_history(record: ControlRecord) -> History:
    return History(record, record.get_committed_step())
