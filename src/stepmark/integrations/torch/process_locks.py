"""Holds the `multiprocessing` locks of this process while another one that uses them is killed."""

import multiprocessing.util
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from multiprocessing.synchronize import Lock, RLock

ProcessLock = Lock | RLock

_TIMEOUT_SECONDS = 5.0
_ATTEMPT_SECONDS = 0.5


def list_process_locks() -> list[ProcessLock]:
    """Return those that this process has created. Unlike `gc`, the registry has frozen objects."""
    references = multiprocessing.util._afterfork_registry.valuerefs()  # type: ignore[attr-defined]
    values = (reference() for reference in references)
    return [value for value in values if issubclass(type(value), ProcessLock)]


@contextmanager
def hold_locks(locks: Sequence[ProcessLock], report_wait: Callable[[], None]) -> Iterator[None]:
    """Hold `locks`, except those that are still unavailable after _TIMEOUT_SECONDS."""
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    with ExitStack() as releases:
        while True:
            unavailable: list[ProcessLock] = []
            for lock in locks:
                if lock.acquire(timeout=0 if unavailable else _ATTEMPT_SECONDS):
                    releases.callback(lock.release)
                else:
                    unavailable.append(lock)
            if not unavailable or time.monotonic() > deadline:
                break
            releases.close()  # The holder of an unavailable lock may be waiting for one of these.
            locks = [*unavailable, *(lock for lock in locks if lock not in unavailable)]
            report_wait()
        yield
