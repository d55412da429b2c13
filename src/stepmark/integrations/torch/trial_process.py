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
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.queues import Queue, SimpleQueue
from multiprocessing.synchronize import SemLock
from typing import TypeVar

import torch

from stepmark.errors import ForkError
from stepmark.system_calls import replace_mapping

ReportProgress = Callable[[int, int], None]
ResultT = TypeVar("ResultT")
Check = Callable[[ReportProgress], ResultT]
"""Reports (done, total) as it runs. Its result is not a tuple."""

# A library's thread pool may deadlock after a fork.
_PROGRESS_TIMEOUT_SECONDS = 20.0
_POLL_SECONDS = 0.5


def run_trial(check: Check[ResultT], report_progress: ReportProgress) -> ResultT | str | None:
    """Return the result of `check`, the cause of its crash, or None if it cannot run in a fork."""
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=_run_check, args=(check, sender), name="stepmark-trial")
    with sender:
        process.start()
    try:
        progress, progress_time = (0, 1), time.monotonic()
        while time.monotonic() - progress_time < _PROGRESS_TIMEOUT_SECONDS:
            if receiver.poll(_POLL_SECONDS):
                if not isinstance(message := receiver.recv(), tuple):
                    result: ResultT | str | None = message
                    return result
                progress, progress_time = message, time.monotonic()
            report_progress(*progress)
        return None
    except EOFError:
        return "the process that tried it has crashed"
    finally:
        receiver.close()
        process.kill()
        process.join()


def _run_check(check: Check[object], sender: Connection) -> None:
    torch.set_num_threads(1)  # OpenMP's threads do not survive a fork.
    _detach_descriptors(sender.fileno())
    _detach_queue_semaphores()
    threading.excepthook = partial(_handle_thread_error, sender)
    try:
        result = check(lambda done, total: sender.send((done, total)))
    except ForkError:
        result = None
    except Exception as error:
        result = f"the loader raised {error!r}"
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # PyTorch's handler raises.
    _send_result(sender, result)


def _handle_thread_error(sender: Connection, error: threading.ExceptHookArgs) -> None:
    """A ProcessPoolExecutor's thread fails on its detached pipes, and no future then completes."""
    if type(error.thread).__module__ == "concurrent.futures.process":
        _send_result(sender, None)
    else:
        threading.__excepthook__(error)


def _send_result(sender: Connection, result: object) -> None:
    # A loader process that starts after its parent's death never exits.
    for child in multiprocessing.active_children():
        child.kill()
    sender.send(result)


def _detach_queue_semaphores() -> None:
    """Copy them, because a pool's process may be killed while it holds one.

    Other semaphores stay shared, like the memory and files that they protect.
    """
    classes = (Queue, SimpleQueue)
    gc.unfreeze()  # `get_referrers` omits frozen objects.
    referrers = gc.get_referrers(*classes, *Queue.__subclasses__(), *SimpleQueue.__subclasses__())
    gc.freeze()
    queues = [referrer for referrer in referrers if issubclass(type(referrer), classes)]
    for queue in queues:
        for value in vars(queue).values():
            if issubclass(type(value), SemLock):
                address = value._semlock.handle
                replace_mapping(address, ctypes.string_at(address, mmap.PAGESIZE))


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
