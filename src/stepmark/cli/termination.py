"""Runs a command's cleanup after SIGTERM, whose default action would skip it."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from stepmark.reader.job import Job

CLEANUP_TIMEOUT_SECONDS = 20.0


class _SigtermExit(SystemExit):
    pass


@contextmanager
def clean_up_at_sigterm() -> Iterator[None]:
    handler = signal.signal(signal.SIGTERM, _exit_after_cleanup)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, handler)


@contextmanager
def release_leases_at_sigterm(job: Job) -> Iterator[None]:
    """Enter it before keep_readable. An unreleased lease delays the exit of the job's nodes."""
    if job.local_dir:
        yield
        return
    try:
        with clean_up_at_sigterm():
            yield
    except _SigtermExit:
        signal.raise_signal(signal.SIGTERM)  # An exit would flush stdout, which may block.
        raise


def _exit_after_cleanup(signal_number: int, _frame: object) -> None:
    """Raise, so that a writer deletes its incomplete copy. Its store calls may retry forever."""
    timer = threading.Timer(CLEANUP_TIMEOUT_SECONDS, os._exit, [128 + signal_number])
    timer.daemon = True
    timer.start()
    raise _SigtermExit(128 + signal_number)
