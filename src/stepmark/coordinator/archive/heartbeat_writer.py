"""Renews the job's heartbeat in its archive, in a thread that no decision waits for."""

import math
import threading
from contextlib import suppress

from stepmark.quorum.record import ControlRecord


class HeartbeatWriter:
    def __init__(self, interval_seconds: float) -> None:
        self._interval_seconds = interval_seconds
        self._start_time = -math.inf
        self._is_writing = False

    def is_due(self, now: float) -> bool:
        return not self._is_writing and now - self._start_time >= self._interval_seconds

    def start_renewal(self, now: float, record: ControlRecord) -> None:
        self._is_writing, self._start_time = True, now
        threading.Thread(target=self._write_heartbeat, args=(record,), daemon=True).start()

    def _write_heartbeat(self, record: ControlRecord) -> None:
        from stepmark.parts.archive_heartbeat import write_heartbeat  # Slow to import.
        from stepmark.parts.external_directory import open_external_directory

        with suppress(Exception):  # The copies report it. Backends share no base class.
            directory = open_external_directory(record.archive.url, max_retries=2)
            write_heartbeat(directory, record, self._interval_seconds)
        self._is_writing = False
