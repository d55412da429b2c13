"""The commands whose reads keep the nodes up after the job's end."""

import math

READER_TIMEOUT_SECONDS = 3.0
UNRELEASED_TIMEOUT_SECONDS = 30.0
"""A reader that is silent without a release may be paused or cut off."""


class Readers:
    """A read that starts after the end does not count, or a polling client would delay the exit."""

    def __init__(self) -> None:
        self._deadlines: dict[int, float] = {}
        """By client_id."""
        self._admission_deadline = math.inf

    def observe_job(self, now: float, has_ended: bool) -> None:
        """The first lease of an earlier read may arrive READER_TIMEOUT_SECONDS after the end."""
        deadline = min(self._admission_deadline, now + READER_TIMEOUT_SECONDS)
        self._admission_deadline = deadline if has_ended else math.inf

    def renew_lease(self, now: float, client_id: int, is_last: bool) -> None:
        if self._admission_deadline == math.inf:  # After the end, a late renewal still counts.
            self._deadlines = {key: end for key, end in self._deadlines.items() if end > now}
        if now < self._admission_deadline or client_id in self._deadlines:
            timeout = READER_TIMEOUT_SECONDS if is_last else UNRELEASED_TIMEOUT_SECONDS
            self._deadlines[client_id] = now + timeout

    def has_lease(self, now: float) -> bool:
        return any(now < deadline for deadline in self._deadlines.values())
