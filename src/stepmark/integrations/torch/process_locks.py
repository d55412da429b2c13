"""Holds the `multiprocessing` locks of this process while another one that uses them is killed."""

import multiprocessing.util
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
    """Hold `locks`, except each one whose failed attempts have taken _TIMEOUT_SECONDS."""
    remaining_seconds = dict.fromkeys(locks, _TIMEOUT_SECONDS)  # In the order of acquisition.
    while True:
        with ExitStack() as releases:
            for lock in remaining_seconds:
                if not lock.acquire(timeout=_ATTEMPT_SECONDS):
                    break
                releases.callback(lock.release)
            else:
                yield
                return
        # The holder of `lock` may have waited for one of the others, so `lock` comes first now.
        if (seconds := remaining_seconds.pop(lock) - _ATTEMPT_SECONDS) > 0:
            remaining_seconds = {lock: seconds, **remaining_seconds}
        report_wait()
