"""What a rank decides and keeps at step boundaries. No I/O happens here.

Each collective carries control bits, combined over all ranks with OR. All ranks therefore reach
the same decision at the next boundary, with no barrier of its own.
"""

from stepmark.protocol.agent import Permit
from stepmark.protocol.config import OUTPUT_SEGMENT_BYTES

NOT_READY = 1
DUE = 2
HOLD = 4
FINISH = 8
NOT_FINISH = 16
REQUESTED = 32
OUTPUT_CHECKPOINT_BYTES = 64 << 20
"""This much uncommitted output makes a checkpoint due."""


class CheckpointSchedule:
    def __init__(self, checkpoint_steps: int | None) -> None:
        self.requested = False
        self.last_attempt = 0
        """The attempt of this rank's last snapshot."""
        self._checkpoint_steps = checkpoint_steps
        self._permit: Permit | None = None
        self._control: int | None = None

    def is_unused(self, permit: Permit | None) -> bool:
        return permit is not None and permit.attempt > self.last_attempt

    def create_control(self, permit: Permit | None) -> int:
        """Return this rank's bits for the next collective."""
        self._permit = permit if self.is_unused(permit) else None
        control = REQUESTED * self.requested
        if self._permit is None:
            return control | NOT_READY
        return control | DUE * self._permit.due | HOLD * self._permit.hold

    def observe_control(self, control: int) -> None:
        self._control = control

    def needs_barrier(self) -> bool:
        """Whether the step has had no collective to carry the decision."""
        return self._control is None

    def is_blocked(self, step: int) -> bool:
        """Whether the user asked for a checkpoint at step, and some rank had no permit."""
        return bool((self._control or 0) & NOT_READY) and self._is_requested(step)

    def decide(self, step: int) -> tuple[int, bool] | None:
        """Return the attempt to snapshot for and whether to hold, or None to go on.

        The permit is the one that the collective saw, even if a newer one has arrived since.
        """
        is_requested = self._is_requested(step)
        control, self._control = self._control, None
        if control is None or control & NOT_READY or self._permit is None:
            return None
        is_due = is_requested or control & DUE
        return (self._permit.attempt, bool(control & HOLD)) if is_due else None

    def record_snapshot(self, attempt: int) -> None:
        self.last_attempt, self.requested = attempt, False

    def _is_requested(self, step: int) -> bool:
        is_multiple = self._checkpoint_steps and step % self._checkpoint_steps == 0
        return bool(is_multiple or (self._control or 0) & REQUESTED)


class OutputBuffer:
    """A rank's output from `offset` on. What precedes it is committed in full segments."""

    def __init__(
        self, tail: bytes = b"", committed_size: int = 0, segment_bytes: int = OUTPUT_SEGMENT_BYTES
    ) -> None:
        self._segment_bytes = segment_bytes
        self.data = bytearray(tail)
        self.offset = committed_size - len(tail)
        self.committed_size = committed_size

    def get_size(self) -> int:
        return self.offset + len(self.data)

    def is_full_segment(self) -> bool:
        """A shorter tail is saved in the part, so that the next segment can replace it."""
        return len(self.data) >= self._segment_bytes

    def commit(self, size: int) -> None:
        self.committed_size = size
        if size - self.offset >= self._segment_bytes:
            del self.data[: size - self.offset]
            self.offset = size
