"""Decides when a disk counts as failed although its node still runs. No I/O happens here."""

from typing import Literal, get_args

STALL_TIMEOUTS = 4
"""A disk error removes the vote at once, so this is as long as the wait for a silent node."""
REFUSAL_TIMEOUTS = 12
"""After a fragment could not be stored, the node asks for no more for this long."""
MAX_CLOCK_STEP_TIMEOUTS = 1 / 3
"""Twice the interval of the node's ticks. A longer gap is a pause of the process."""

Operation = Literal["read", "write", "store manifests"]


class DiskHealth:
    def __init__(self, failure_timeout: float) -> None:
        self.running_seconds = 0.0
        """A clock that leaves out the pauses of this process, which say nothing of its disk."""
        self._failure_timeout = failure_timeout
        self._observed_time: float | None = None
        self._start_seconds: dict[Operation, float] = {}
        self._last_durations: dict[Operation, float] = {}
        self._refusal_end_seconds = 0.0
        self._errors: dict[Operation, str] = dict.fromkeys(get_args(Operation), "")

    def observe_clock(self, now: float) -> None:
        if self._observed_time is not None:
            max_step = MAX_CLOCK_STEP_TIMEOUTS * self._failure_timeout
            self.running_seconds += min(now - self._observed_time, max_step)
        self._observed_time = now

    def begin_operation(self, operation: Operation) -> None:
        """The retry of a failed operation keeps the start of the first attempt."""
        self._start_seconds.setdefault(operation, self.running_seconds)

    def end_operation(self, operation: Operation, error: str = "") -> None:
        self._errors[operation] = error and f"cannot {operation}: {error}"
        if not error:
            start_seconds = self._start_seconds.pop(operation, self.running_seconds)
            self._last_durations[operation] = self.running_seconds - start_seconds

    def refuse_fragments(self) -> None:
        self._refusal_end_seconds = self.running_seconds + REFUSAL_TIMEOUTS * self._failure_timeout

    def is_refusing_fragments(self) -> bool:
        return self.running_seconds < self._refusal_end_seconds

    def get_error(self) -> str:
        timeout_errors = filter(None, map(self.get_timeout_error, self._start_seconds))
        write_error = self._errors["write"] or self._errors["store manifests"]
        return write_error or next(timeout_errors, "")

    def get_timeout_error(self, operation: Operation) -> str:
        """A disk that is slow, but finishes each operation, gets twice the last one's duration."""
        start_seconds = self._start_seconds.get(operation, self.running_seconds)
        timeout = STALL_TIMEOUTS * self._failure_timeout
        timeout += 2 * self._last_durations.get(operation, 0.0)
        if self.running_seconds - start_seconds <= timeout:
            return ""
        return self._errors[operation] or (
            f"cannot {operation}: the disk has not answered for {timeout:.0f} s"
        )
