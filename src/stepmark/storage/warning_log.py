"""Rate-limited warnings: a faulty disk fails every write for as long as the job runs."""

import logging
import time

INTERVAL_SECONDS = 60.0


class WarningLog:
    def __init__(self, logger: logging.Logger) -> None:
        self._logger = logger
        self._next_times: dict[str, float] = {}

    def log_warning(self, template: str, *arguments: object) -> None:
        """Log at most one message for each template in INTERVAL_SECONDS."""
        now = time.monotonic()
        if now >= self._next_times.get(template, now):
            self._next_times[template] = now + INTERVAL_SECONDS
            self._logger.warning(template, *arguments)
