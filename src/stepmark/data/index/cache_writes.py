"""Changes the disposable index cache in a thread, so that a hung disk blocks no rank."""

import functools
import logging
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue

WRITE_TIMEOUT_SECONDS = 10.0

logger = logging.getLogger(__name__)


class _CacheWriter:
    def __init__(self) -> None:
        self._queue = SimpleQueue[tuple[Callable[[], object], threading.Event]]()
        self._overdue = threading.Event()
        """That of the last write which was not awaited to its end."""
        self._overdue.set()
        threading.Thread(target=self._run_writes, name="stepmark-cache", daemon=True).start()

    def submit_write(self, write: Callable[[], object]) -> None:
        is_stalled = not self._overdue.is_set()
        self._queue.put((write, finished := threading.Event()))
        if is_stalled or not finished.wait(WRITE_TIMEOUT_SECONDS):
            self._overdue = finished
            if not is_stalled:
                logger.warning(
                    "a write to the index cache has taken %g s; the job goes on without it",
                    WRITE_TIMEOUT_SECONDS,
                )

    def _run_writes(self) -> None:
        while True:
            write, finished = self._queue.get()
            with suppress(OSError):
                write()
            del write  # It may hold a whole index.
            finished.set()


@functools.cache
def _get_writer(_process_id: int) -> _CacheWriter:
    return _CacheWriter()


def write_cache(write: Callable[[], object]) -> None:
    """Run the writes in order, and ignore an OSError. Wait unless the disk is stalled."""
    _get_writer(os.getpid()).submit_write(write)
