"""Commits a finished loop if the job must stop while its framework's end hooks still run."""

import threading
from collections.abc import Callable
from contextlib import suppress

from stepmark.errors import Rollback
from stepmark.worker.session import Session

POLL_SECONDS = 0.1


class StopWatcher:
    """Calls `commit` in a thread, one failure timeout after the leader has asked for a hold."""

    def __init__(self, session: Session, commit: Callable[[], None]) -> None:
        self._session, self._commit = session, commit
        self._closed = threading.Event()
        self._thread = threading.Thread(
            target=self._watch_permits, name="stepmark-stop", daemon=True
        )
        self._thread.start()

    def close(self) -> None:
        """Wait for a commit that has begun."""
        self._closed.set()
        self._thread.join()
        self._session.check_fence()

    def _watch_permits(self) -> None:
        session = self._session
        while not self._closed.wait(POLL_SECONDS):
            if (permit := session.link.directive.permit) and permit.hold:
                session.set_activity("holding")  # The leader would interrupt a finishing rank.
                if not self._closed.wait(session.config.job.failure_timeout):
                    with suppress(Rollback):
                        self._commit()
                return
