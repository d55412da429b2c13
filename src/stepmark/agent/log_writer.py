"""Writes the workers' logs, so that a disk that hangs blocks no print."""

import functools
import logging
import threading
from collections.abc import Callable

from stepmark.disk_thread import DiskThread

MAX_PENDING_BYTES = 16 << 20
CALL_BYTES = 2048
"""The memory of a pending write, beside its text."""
DROP_NOTICE = "[stepmark: lines were dropped here, because the log's disk did not answer]\n"
logger = logging.getLogger(__name__)


class LogWriter:
    """Thread-safe."""

    def __init__(self) -> None:
        self._thread = DiskThread()
        self._lock = threading.Lock()
        self._pending_bytes = 0
        self._incomplete_names: set[str] = set()

    def write_lines(self, name: str, size: int, append_lines: Callable[[str], None]) -> None:
        """append_lines writes its argument and size bytes to the log of name."""
        with self._lock:
            if self._pending_bytes > MAX_PENDING_BYTES:
                if name not in self._incomplete_names:
                    logger.warning("cannot write the log of %s: its disk does not answer", name)
                self._incomplete_names.add(name)
                return
            notice = DROP_NOTICE * (name in self._incomplete_names)
            self._incomplete_names.discard(name)
            self._pending_bytes += size + CALL_BYTES

        def run_write() -> None:
            with self._lock:
                self._pending_bytes -= size + CALL_BYTES
            append_lines(notice)

        self._thread.run_call(run_write)

    def wait_for_writes(self) -> None:
        self._thread.run_call(lambda: None).result()


get_log_writer = functools.cache(LogWriter)
