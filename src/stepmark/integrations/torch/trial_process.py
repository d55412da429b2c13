"""Runs a check in a forked process, so that a failed seek leaves the loader's objects untouched."""

import ctypes
import fcntl
import gc
import mmap
import multiprocessing
import os
import signal
import stat
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from multiprocessing.queues import Queue, SimpleQueue
from multiprocessing.synchronize import Event, SemLock
from typing import Any, TypeVar

import torch

from stepmark.errors import ForkError
from stepmark.integrations.torch.process_locks import hold_locks, list_process_locks
from stepmark.system_calls import replace_mapping

ReportProgress = Callable[[int, int], None]
ResultT = TypeVar("ResultT")
Check = Callable[[ReportProgress], ResultT]
"""Reports (done, total) as it runs."""

# A library's thread pool may deadlock after a fork.
_PROGRESS_TIMEOUT_SECONDS = 20.0
_POLL_SECONDS = 0.5
_EVENT_POLL_SECONDS = 0.001


@dataclass(frozen=True)
class _Outcome:
    result: Any
    lock_ids: set[int]
    """Of the parent's locks that a thread or child of the trial may still acquire."""


def run_trial(check: Check[ResultT], report_progress: ReportProgress) -> ResultT | str | None:
    """Return the result of `check`, the cause of its crash, or None if it cannot run in a fork."""
    context, locks = multiprocessing.get_context("fork"), list_process_locks()
    connection, trial_connection = context.Pipe()
    arguments = (check, trial_connection, set(map(id, locks)))
    process = context.Process(target=_run_check, args=arguments, name="stepmark-trial")
    with trial_connection:
        process.start()
    with ExitStack() as held_locks, connection:
        try:
            progress, progress_time = (0, 1), time.monotonic()
            while time.monotonic() - progress_time < _PROGRESS_TIMEOUT_SECONDS:
                if connection.poll(_POLL_SECONDS):
                    if isinstance(message := connection.recv(), _Outcome):
                        break
                    progress, progress_time = message, time.monotonic()
                report_progress(*progress)
            else:
                return None
            # A process that is killed releases no lock, so the trial must hold none by then.
            locks = [lock for lock in locks if id(lock) in message.lock_ids]
            held_locks.enter_context(hold_locks(locks, partial(report_progress, *progress)))
            _request_child_termination(connection)
            result: ResultT | str | None = message.result
            return result
        except EOFError:
            return "the process that tried it has crashed"
        finally:
            process.kill()
            process.join()


def _request_child_termination(connection: Connection) -> None:
    """Wait for the reply of _send_result, which may follow progress from another thread."""
    with suppress(ConnectionError, EOFError):
        connection.send(None)
        while connection.poll(_PROGRESS_TIMEOUT_SECONDS) and connection.recv() is not None:
            pass


def _run_check(check: Check[object], connection: Connection, lock_ids: set[int]) -> None:
    torch.set_num_threads(1)  # OpenMP's threads do not survive a fork.
    _detach_descriptors(connection.fileno())
    send_result = partial(_send_result, connection, lock_ids - _detach_queue_semaphores())
    Event.wait = _poll_event  # type: ignore[method-assign,assignment]
    threading.excepthook = partial(_handle_thread_error, send_result)
    try:
        result = check(lambda done, total: connection.send((done, total)))
    except ForkError:
        result = None
    except Exception as error:
        result = f"the loader raised {error!r}"
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # PyTorch's handler raises.
    send_result(result)


def _poll_event(event: Any, timeout: float | None = None) -> bool:
    """Replaces Event.wait, because `set` blocks until each waiter wakes, even a killed one."""
    start_time = time.monotonic()
    while not event._flag.get_value():  # This takes no lock.
        if timeout is not None and time.monotonic() - start_time >= timeout:
            return bool(event.is_set())
        time.sleep(_EVENT_POLL_SECONDS)
    return True


def _handle_thread_error(
    send_result: Callable[[None], None], error: threading.ExceptHookArgs
) -> None:
    """A ProcessPoolExecutor's thread fails on its detached pipes, and no future then completes."""
    if type(error.thread).__module__ == "concurrent.futures.process":
        send_result(None)
    else:
        threading.__excepthook__(error)


def _send_result(connection: Connection, lock_ids: set[int], result: object) -> None:
    """Kill the children once the parent holds the locks, and then reply to it and exit."""
    is_concurrent = threading.active_count() > 1 or multiprocessing.active_children()
    with suppress(ConnectionError):  # The parent has died.
        connection.send(_Outcome(result, lock_ids if is_concurrent else set()))
        connection.poll(None)
    # A pool's thread would replace the killed children, and the replacements would never exit.
    BaseProcess.start = lambda _: threading.Event().wait()  # type: ignore[method-assign,assignment]
    # A loader process that starts after its parent's death never exits.
    for child in (children := multiprocessing.active_children()):
        child.kill()
    for child in children:
        child.join()
    with suppress(ConnectionError):
        connection.send(None)
    os._exit(0)  # A pool's finalizer would wait for its blocked thread.


def _detach_queue_semaphores() -> set[int]:
    """Copy them, because a pool's process may be killed while it holds one. Return their ids.

    Other semaphores stay shared, like the memory and files that they protect.
    """
    classes = (Queue, SimpleQueue)
    gc.unfreeze()  # `get_referrers` omits frozen objects.
    referrers = gc.get_referrers(*classes, *Queue.__subclasses__(), *SimpleQueue.__subclasses__())
    gc.freeze()
    queues = [referrer for referrer in referrers if issubclass(type(referrer), classes)]
    values = (value for queue in queues for value in vars(queue).values())
    semaphores = [value for value in values if issubclass(type(value), SemLock)]
    for semaphore in semaphores:
        address = semaphore._semlock.handle
        replace_mapping(address, ctypes.string_at(address, mmap.PAGESIZE))
    return set(map(id, semaphores))


def _detach_descriptors(kept_descriptor: int) -> None:
    """Share no file offset, pipe or socket with the parent, other than the standard streams."""
    for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, kept_descriptor}:
        with suppress(OSError):  # The descriptor of listdir itself is closed.
            mode = os.fstat(descriptor).st_mode
            if stat.S_ISREG(mode):
                flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
                replacement = os.open(f"/proc/self/fd/{descriptor}", flags)
                os.lseek(replacement, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
            elif stat.S_ISFIFO(mode) or stat.S_ISSOCK(mode):
                replacement = os.open(os.devnull, os.O_RDWR)
            else:
                continue
            os.dup2(replacement, descriptor, inheritable=False)
            os.close(replacement)
