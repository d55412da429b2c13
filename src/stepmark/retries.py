"""Retries of the transient errors of a remote file system."""

import errno
import logging
import threading
from collections.abc import Callable
from typing import NoReturn, TypeVar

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
    import tenacity  # Only processes that use a remote file system pay for the import.

    cancelled = cancelled or threading.Event()

    def raise_connection_error(state: tenacity.RetryCallState) -> NoReturn:
        # Not a StepmarkError: a restart of the worker can outlast the outage.
        error = state.outcome.exception() if state.outcome else None
        raise ConnectionError(f"{description}: {error!r}") from error

    def log_retry(state: tenacity.RetryCallState) -> None:
        error = state.outcome and state.outcome.exception()
        logger.warning("%s: %r; retrying in %s s", description, error, state.upcoming_sleep)

    def sleep_unless_cancelled(seconds: float) -> None:
        if cancelled.wait(seconds):
            raise ConnectionError(f"{description}: the retry was cancelled")

    return tenacity.Retrying(
        # fsspec backends share no base class for network errors.
        retry=tenacity.retry_if_exception(
            lambda error: isinstance(error, Exception) and not is_permanent(error)
        ),
        stop=tenacity.stop_after_attempt(len(RETRY_DELAYS_SECONDS) + 1)
        | tenacity.stop_when_event_set(cancelled),
        wait=tenacity.wait_chain(*map(tenacity.wait_fixed, RETRY_DELAYS_SECONDS)),
        before_sleep=log_retry,
        sleep=sleep_unless_cancelled,
        retry_error_callback=raise_connection_error,
    )(function)
