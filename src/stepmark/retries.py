"""Retries of the transient errors of a remote file system."""

import errno
import logging
import threading
from collections.abc import Callable
from typing import TypeVar

from stepmark.errors import StepmarkError

ResultT = TypeVar("ResultT")

RETRY_DELAYS_SECONDS = (0.1, 0.2, 0.5, 1.0, 2.0, 4.0, 8.0, 15.0, 30.0)
_PERMANENT_ERRORS = (
    FileNotFoundError,
    PermissionError,
    IsADirectoryError,
    NotADirectoryError,
    StepmarkError,
)

logger = logging.getLogger(__name__)


def is_permanent(error: Exception) -> bool:
    """EINVAL includes a range that lies beyond the end of a truncated object."""
    error_number = getattr(error, "errno", None)
    return isinstance(error, _PERMANENT_ERRORS) or error_number in (errno.EINVAL, errno.ELOOP)


def call_with_retries(
    function: Callable[[], ResultT], description: str, cancelled: threading.Event | None = None
) -> ResultT:
    """Raise a permanent error as it is, and ConnectionError after the last retry."""
    cancelled = cancelled or threading.Event()
    delays = iter(RETRY_DELAYS_SECONDS)
    while True:
        try:
            return function()
        except Exception as error:  # fsspec backends share no base class for network errors.
            if is_permanent(error):
                raise
            message = f"{description}: {error!r}"
            delay = next(delays, None)
            if delay is not None and not cancelled.is_set():
                logger.warning("%s; retrying in %s s", message, delay)
            if delay is None or cancelled.wait(delay):
                # Not a StepmarkError: a restart of the worker can outlast the outage.
                raise ConnectionError(message) from error
