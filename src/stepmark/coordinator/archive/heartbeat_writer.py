"""Renews the job's heartbeat in its archive, in a thread that no decision waits for."""

import math
import threading
from contextlib import nullcontext, suppress

from stepmark.quorum.record import ControlRecord

MAX_PENDING_WRITES = 3
"""A request to an object store can get no reply for minutes, while the next one succeeds."""


class HeartbeatWriter:
    def __init__(self, interval_seconds: float) -> None:
        self._interval_seconds = interval_seconds
        self._start_time = -math.inf
        self._write_slots = threading.Semaphore(MAX_PENDING_WRITES)
        self._file_lock = threading.Lock()

    def is_due(self, now: float) -> bool:
        return now - self._start_time >= self._interval_seconds

    def start_renewal(self, now: float, record: ControlRecord) -> None:
        self._start_time = now
        if self._write_slots.acquire(blocking=False):
            threading.Thread(target=self._write_heartbeat, args=(record,), daemon=True).start()

    def _write_heartbeat(self, record: ControlRecord) -> None:
        from stepmark.parts.archive_heartbeat import write_heartbeat  # Slow to import.
        from stepmark.parts.external_directory import is_object_store, open_external_directory

        # Elsewhere, concurrent writes would share one partial file.
        lock = nullcontext() if is_object_store(record.archive.url) else self._file_lock
        with lock, suppress(Exception):  # The copies report it. Backends share no base class.
            directory = open_external_directory(record.archive.url, max_retries=2)
            write_heartbeat(directory, record, self._interval_seconds)
        self._write_slots.release()
