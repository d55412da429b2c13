"""Retries of the transient errors of a remote file system."""

import errno
import logging
import math
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NoReturn, TypeVar

from stepmark.errors import StepmarkError, redact_credentials

ResultT = TypeVar("ResultT")

RETRY_DELAYS_SECONDS = (0.1, 0.2, 0.5, 1.0, 2.0, 4.0, 8.0, 15.0, 30.0)
OUTAGE_DELAY_SECONDS = 4.0
"""The longest delay between the retries of a call that waits for the end of an outage."""
_PERMANENT_ERRORS = (
    FileNotFoundError,
    PermissionError,
    IsADirectoryError,
    NotADirectoryError,
    StepmarkError,
)

logger = logging.getLogger(__name__)


class StoreMonitor:
    """Follows the remote calls of this process."""

    def __init__(self) -> None:
        self._waits_for_outages = self._has_reached_store = False
        self._success_time = -math.inf
        self._pending_calls: dict[int, tuple[float, str]] = {}
        """The start time and the last error, by thread."""
        self._probe: Callable[[], object] | None = None

    def enable_waiting(self, has_reached_store: bool) -> None:
        """Retry without a limit from now on. The caller must show describe_outage to the user."""
        self._waits_for_outages = True
        self._has_reached_store |= has_reached_store

    def should_wait(self, error: BaseException | None) -> bool:
        """Until a call has succeeded, any other error is more likely to be a wrong setting."""
        return self._waits_for_outages and (self._has_reached_store or _is_network_error(error))

    def describe_outage(self, minimum_seconds: float) -> str:
        """Return the error of the oldest call, if none has succeeded for minimum_seconds."""
        start_time, text = min(self._pending_calls.copy().values(), default=(math.inf, ""))
        seconds = time.monotonic() - max(start_time, self._success_time)
        return text if seconds >= minimum_seconds else ""

    def set_probe(self, probe: Callable[[], object]) -> None:
        """probe makes a small request to the dataset's store, through call_with_retries."""
        self._probe = probe

    def probe_store(self) -> None:
        """Return when the store replies. Until then, describe_outage has the error."""
        if self._probe and not self._pending_calls:
            with suppress(OSError):  # A permanent error is a reply too.
                self._probe()

    @contextmanager
    def track_call(self, description: str) -> Iterator[Callable[[str], None]]:
        """Yield a function that takes the call's last error."""
        thread_id, start_time = threading.get_ident(), time.monotonic()

        def set_error(text: str) -> None:
            self._pending_calls[thread_id] = (start_time, f"{description}: {text}")

        set_error("no reply")
        try:
            yield set_error
            self._has_reached_store, self._success_time = True, time.monotonic()
        finally:
            self._pending_calls.pop(thread_id, None)


store_monitor = StoreMonitor()


def _is_network_error(error: BaseException | None) -> bool:
    """A backend such as s3fs wraps the error of its socket or HTTP client in a type of its own."""
    http_error_type = getattr(sys.modules.get("aiohttp"), "ClientConnectionError", OSError)
    while error is not None and not isinstance(error, (OSError, http_error_type)):
        error = error.__context__
    return error is not None


def _format_error(error: BaseException | None) -> str:
    """The repr of an aiohttp error lists the request's headers, Authorization included."""
    return redact_credentials(f"{type(error).__name__}({str(error)!r})")


def _is_http_outage(cause: BaseException | None) -> bool:
    """fsspec's HTTPFileSystem raises FileNotFoundError from any failure of a request."""
    if (aiohttp := sys.modules.get("aiohttp")) is None:
        return False
    if isinstance(cause, aiohttp.ClientResponseError):
        return bool(cause.status >= 500 or cause.status in (408, 429))
    return isinstance(cause, aiohttp.ClientConnectionError | TimeoutError)


def get_refusing_status(error: BaseException) -> int | None:
    """Return the HTTP status behind a FileNotFoundError, unless it says that the file is absent."""
    status = getattr(error.__cause__, "status", None)
    return status if isinstance(status, int) and status not in (404, 410) else None


def is_permanent(error: Exception) -> bool:
    """EINVAL includes a range that lies beyond the end of a truncated object."""
    if isinstance(error, FileNotFoundError) and _is_http_outage(error.__cause__):
        return False
    error_number = getattr(error, "errno", None)
    return isinstance(error, _PERMANENT_ERRORS) or error_number in (errno.EINVAL, errno.ELOOP)


def call_with_retries(
    function: Callable[[], ResultT],
    description: str,
    cancelled: threading.Event | None = None,
    max_retries: float = math.inf,
    check_retry: Callable[[], None] = lambda: None,
) -> ResultT:
    """Raise a permanent error as it is, and ConnectionError after the last retry.

    check_retry runs just before each retry, and its error ends the call.
    """
    import tenacity  # Only processes that use a remote file system pay for the import.

    cancelled, description = cancelled or threading.Event(), redact_credentials(description)

    def get_error(state: tenacity.RetryCallState) -> BaseException | None:
        return state.outcome.exception() if state.outcome else None

    def get_delay(state: tenacity.RetryCallState) -> float:
        delay = RETRY_DELAYS_SECONDS[: state.attempt_number][-1]
        is_outage = store_monitor.should_wait(get_error(state))
        return min(delay, OUTAGE_DELAY_SECONDS) if is_outage else delay

    def should_stop(state: tenacity.RetryCallState) -> bool:
        is_last = state.attempt_number > min(max_retries, len(RETRY_DELAYS_SECONDS))
        return cancelled.is_set() or (is_last and not store_monitor.should_wait(get_error(state)))

    def raise_connection_error(state: tenacity.RetryCallState) -> NoReturn:
        # Not a StepmarkError: a restart of the worker can outlast the outage.
        error = get_error(state)
        raise ConnectionError(f"{description}: {_format_error(error)}") from error

    def log_retry(state: tenacity.RetryCallState) -> None:
        set_error(error := _format_error(get_error(state)))
        logger.warning("%s: %s; retrying in %s s", description, error, state.upcoming_sleep)

    def sleep_unless_cancelled(seconds: float) -> None:
        if cancelled.wait(seconds):
            raise ConnectionError(f"{description}: the retry was cancelled")
        check_retry()

    retry = tenacity.Retrying(
        # fsspec backends share no base class for network errors.
        retry=tenacity.retry_if_exception(
            lambda error: isinstance(error, Exception) and not is_permanent(error)
        ),
        stop=should_stop,
        wait=get_delay,
        before_sleep=log_retry,
        sleep=sleep_unless_cancelled,
        retry_error_callback=raise_connection_error,
    )
    with store_monitor.track_call(description) as set_error:
        return retry(function)
