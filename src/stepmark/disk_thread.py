"""Calls that may block for as long as a disk hangs."""

import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait

STALL_SECONDS = 1.0


class DiskThread:
    """Runs the calls in order. Thread-safe. Unlike an executor, it does not delay the exit."""

    def __init__(self) -> None:
        self._calls: queue.SimpleQueue[tuple[Callable[[], None], Future[None]]] = (
            queue.SimpleQueue()
        )
        self._start_time: float | None = None
        """Of the call in progress."""
        threading.Thread(target=self._run_calls, daemon=True).start()

    def run_call(self, function: Callable[[], None]) -> Future[None]:
        """Return once function has ended, or once one call has taken STALL_SECONDS."""
        self._calls.put((function, future := Future[None]()))
        while not (self.is_stalled() or wait([future], STALL_SECONDS / 10).done):
            pass
        return future

    def is_stalled(self) -> bool:
        start_time = self._start_time
        return start_time is not None and time.monotonic() - start_time > STALL_SECONDS

    def _run_calls(self) -> None:
        while True:
            function, future = self._calls.get()
            self._start_time = time.monotonic()
            try:
                function()
            except Exception as error:
                future.set_exception(error)
            else:
                future.set_result(None)
            self._start_time = None
