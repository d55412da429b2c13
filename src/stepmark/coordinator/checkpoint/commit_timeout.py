"""Decides when a recovery abandons the commit of local snapshots or of an adopted attempt.

Only the remaining time counts, because a rollback does not return the time that has been spent.
See journal/local-snapshots.md.
"""

from stepmark.coordinator.checkpoint.adoption import VERIFICATION_SHARE

MINIMUM_TIMEOUTS = 4
"""The commit may always take this many failure timeouts."""


class CommitTimeout:
    """The estimate grows without bound unless the uploads advance, so every commit ends."""

    def __init__(
        self, now: float, failure_timeout: float, saved_seconds: float, setup_seconds: float
    ) -> None:
        """saved_seconds is for the steps that a rollback repeats.

        setup_seconds is for a set-up that starts now, and that a rollback would wait for too.
        """
        self.start_time = self._idle_time = now
        self._failure_timeout = failure_timeout
        self._saved_seconds = saved_seconds
        self._setup_end_time = now + setup_seconds

    def describe_expiry(self, now: float, upload_fraction: float, is_setup_running: bool) -> str:
        """Return "" if the commit should go on. upload_fraction is that of the slowest rank."""
        if not upload_fraction:
            self._idle_time = now
        seconds = remaining_seconds = now - self.start_time
        if seconds <= MINIMUM_TIMEOUTS * self._failure_timeout:
            return ""
        if (sending_seconds := now - self._idle_time) >= self._failure_timeout:
            fraction = upload_fraction * (1 - VERIFICATION_SHARE)
            remaining_seconds = sending_seconds * (1 - fraction) / fraction
        rollback_seconds = self._saved_seconds
        rollback_seconds += max(0.0, self._setup_end_time - now) if is_setup_running else 0.0
        if remaining_seconds <= rollback_seconds:
            return ""
        return (
            f"timeout after {seconds:.0f} s: it would take {remaining_seconds:.0f} s more, "
            f"and a rollback {rollback_seconds:.0f} s"
        )
