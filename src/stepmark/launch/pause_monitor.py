"""Ends the wait of a machine that was paused while every other launcher exited."""

from stepmark.errors import StepmarkError

REFUSAL_TIMEOUT_SECONDS = 120.0
STALE_STATUS_SECONDS = 10.0
"""For this long after a pause, a status may be one that was requested before it."""


class PauseMonitor:
    """A launcher listens on its coordinator's port for as long as it runs.

    A refused connection therefore shows that it has exited, which silence does not. It does not
    show why, so the result is an error. A machine that was not paused would have seen the job end,
    so it keeps waiting: its coordinators' machines are restarting.
    """

    def __init__(self, now: float, failure_timeout: float) -> None:
        self._failure_timeout = failure_timeout
        self._check_time = self._reachable_time = now
        self._resume_time: float | None = None

    def check_quorum(self, now: float, has_quorum: bool, are_coordinators_refusing: bool) -> None:
        """Call it several times in each failure_timeout; a longer gap counts as a pause."""
        if now - self._check_time > self._failure_timeout:
            self._resume_time = self._reachable_time = now
        self._check_time = now
        if has_quorum or not are_coordinators_refusing:
            self._reachable_time = now
        if self._resume_time is None:
            return
        if has_quorum and now - self._resume_time > STALE_STATUS_SECONDS:
            self._resume_time = None
        elif now - self._reachable_time > REFUSAL_TIMEOUT_SECONDS:
            raise StepmarkError(
                "this machine was paused, and the other coordinators have refused connections for "
                f"{REFUSAL_TIMEOUT_SECONDS:.0f} s since. The job's result is unknown here: see the "
                "exit codes of the other machines. If it is resumed, run this command again."
            )
