"""Keeps a job's own signal handler from ending the job as if its function had completed.

Such a handler may call `sys.exit(0)`, or set a flag on which the function returns early.
"""

import os
import signal
from collections.abc import Callable
from dataclasses import dataclass
from types import FrameType
from typing import Any

from stepmark.worker.worker import Worker

TERMINATION_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
_Handler = Callable[[int, FrameType | None], object]
_interrupted_pids: set[int] = set()


@dataclass(frozen=True)
class _ObservedHandler:
    handler: _Handler

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if number in TERMINATION_SIGNALS:
            _interrupted_pids.add(os.getpid())
        try:
            self.handler(number, frame)
        except SystemExit:
            _interrupted_pids.add(os.getpid())
            raise


def observe_signal_handlers() -> None:
    """Wrap each handler that the job installs from now on. The job sees only its own handlers."""
    set_handler, get_handler = signal.signal, signal.getsignal
    own_handlers = [get_handler(number) for number in TERMINATION_SIGNALS]

    def unwrap_handler(handler: Any) -> Any:
        return handler.handler if isinstance(handler, _ObservedHandler) else handler

    def set_observed_handler(signalnum: int, handler: Any) -> Any:
        if callable(handler) and handler not in own_handlers:
            handler = _ObservedHandler(handler)
        return unwrap_handler(set_handler(signalnum, handler))

    signal.signal = set_observed_handler
    signal.getsignal = lambda signalnum: unwrap_handler(get_handler(signalnum))


def call_job_function(function: Callable[[Worker], object], worker: Worker) -> None:
    """End this process by SIGTERM if function returns or exits after it handled such a signal."""
    pid = os.getpid()
    try:
        function(worker)
    except SystemExit:
        _terminate_if_interrupted(pid)
        raise
    _terminate_if_interrupted(pid)


def _terminate_if_interrupted(worker_pid: int) -> None:
    if os.getpid() == worker_pid and worker_pid in _interrupted_pids:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
        signal.raise_signal(signal.SIGTERM)
