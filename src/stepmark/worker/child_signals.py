"""Lets the job's multiprocessing children outlive a SIGTERM to all processes of the machine.

The steps before the last checkpoint need them. Each child blocks SIGTERM, and a thread delivers it
unless it came from outside the job and reached the agent too. The agent leads the process group.
The wrappers hide that from the job; see journal/bugs/sigterm_kills_job_children.md.
"""

import _thread
import functools
import multiprocessing.util
import os
import posix
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing import forkserver, resource_tracker
from os import kill
from pathlib import Path
from signal import SIG_BLOCK, SIG_SETMASK, SIG_UNBLOCK, SIGTERM, pthread_sigmask, raise_signal
from typing import Any

from stepmark.protocol.process import get_sigterm_action
from stepmark.system_calls import open_pidfd

AGENT_SIGNAL_SECONDS = 2.0
"""A scheduler signals the agent and the child within this time of each other."""
DELIVERY_SECONDS = 0.5
"""The thread cannot deliver SIGTERM while native code holds the GIL."""
THREAD_NAME = b"stepmark-signal\n"
"""It tells a sender that the process filters SIGTERM."""
_EXECUTING_FUNCTIONS = ("system", "execv", "execve", "posix_spawn", "posix_spawnp")


class _Filter:
    """Create it in a child's main thread before any other, which inherits the signal mask."""

    current: "_Filter | None" = None

    def __init__(self) -> None:
        self.is_active = True
        self._main_thread_id = _thread.get_ident()
        self._agent_pid = os.getpgrp()
        pthread_sigmask(SIG_BLOCK, [SIGTERM])
        started = _thread.allocate_lock()
        started.acquire()
        with _change_mask(SIG_BLOCK, signal.valid_signals()):  # The main thread gets the others.
            self._thread_id = _thread.start_new_thread(self._deliver_signals, (started.release,))
        started.acquire()

    def remove(self) -> None:
        """Give SIGTERM back to a child that manages signals itself."""
        if self.is_active and _thread.get_ident() == self._main_thread_id:
            self.is_active = False
            signal.pthread_kill(self._thread_id, signal.SIGURG)
            pthread_sigmask(SIG_UNBLOCK, [SIGTERM])

    def _deliver_signals(self, report_start: Callable[[], None]) -> None:
        with suppress(OSError):
            Path("/proc/thread-self/comm").write_bytes(THREAD_NAME.strip())
        report_start()
        while True:
            info = signal.sigwaitinfo([SIGTERM, signal.SIGURG])
            if info.si_signo == SIGTERM and not self._is_for_all_processes(info.si_pid):
                self._deliver_signal(info.si_pid)
            if info.si_signo != SIGTERM and not self.is_active:
                return

    def _deliver_signal(self, sender_pid: int) -> None:
        if not self.is_active:
            signal.pthread_kill(self._main_thread_id, SIGTERM)
            return
        has_native_handler = get_sigterm_action(os.getpid()) == "caught"
        if has_native_handler and sender_pid == os.getppid() and "torch" in sys.modules:
            os._exit(0)  # So would the handler of a DataLoader's process, if it saw the sender.
        with _change_mask(SIG_UNBLOCK):
            raise_signal(SIGTERM)

    def _is_for_all_processes(self, sender_pid: int) -> bool:
        """A node ignores SIGTERM once it has reported one. In an outer namespace, the pid is 0."""
        with suppress(ProcessLookupError):
            group_ids = (self._agent_pid, os.getpgrp())
            if sender_pid and (sender_pid == os.getppid() or os.getpgid(sender_pid) in group_ids):
                return False
        deadline = time.monotonic() + AGENT_SIGNAL_SECONDS
        while get_sigterm_action(self._agent_pid) != "ignored":
            if time.monotonic() > deadline:
                return False
            time.sleep(0.02)
        return True


def filter_sigterm() -> None:
    _Filter.current = _Filter.current or _Filter()


def protect_children() -> None:
    """Call it before the job is imported. A spawned child also calls filter_sigterm itself."""
    multiprocessing.util.register_after_fork(filter_sigterm, lambda function: function())
    os.register_at_fork(after_in_child=_forget_filter)
    _wrap_function([forkserver.ForkServer], "ensure_running", _start_server_with_mask)
    _wrap_function([subprocess.Popen], "__init__", _execute_without_mask)
    for name in _EXECUTING_FUNCTIONS:
        _wrap_function([os, posix], name, _execute_without_mask)
    for name in ("kill", "killpg"):
        _wrap_function([os, posix], name, _send_signal)
    _wrap_function([signal], "signal", _use_signal)
    _wrap_function([signal], "pthread_sigmask", _use_mask)
    _wrap_function([signal, sys.modules["_signal"]], "raise_signal", _use_signal)


def _wrap_function(owners: list[Any], name: str, call: Callable[..., Any]) -> None:
    """Replace the function under each of its names, because pickle finds it by one of them."""
    function = getattr(owners[0], name)

    @functools.wraps(function)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        return call(function, *args, **kwargs)

    for owner in owners:
        setattr(owner, name, wrapper)


def _forget_filter() -> None:
    """A forked process inherits the mask, but not the thread."""
    if _Filter.current:
        _Filter.current = None
        pthread_sigmask(SIG_UNBLOCK, [SIGTERM])


def _start_server_with_mask(start_server: Callable[..., None], server: object) -> None:
    resource_tracker.ensure_running()  # Its start unblocks SIGTERM.
    with _change_mask(SIG_BLOCK):
        start_server(server)


def _execute_without_mask(execute: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if _Filter.current is None:
        return execute(*args, **kwargs)
    with _change_mask(SIG_UNBLOCK):
        return execute(*args, **kwargs)


def _use_signal(function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if _Filter.current and SIGTERM in (*args[:1], kwargs.get("signalnum")):
        _Filter.current.remove()
    return function(*args, **kwargs)


def _use_mask(change_mask: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """The resource tracker, which shared memory starts, changes the mask only for a moment."""
    current = _Filter.current
    is_tracker = sys._getframe(2).f_globals is vars(resource_tracker)
    if current and not is_tracker:
        current.remove()
    previous = change_mask(*args, **kwargs)
    if current and current.is_active:
        pthread_sigmask(SIG_BLOCK, [SIGTERM])
    return previous


def _send_signal(send: Callable[[int, int], None], pid: int, number: int) -> None:
    if number == SIGTERM and pid == os.getpid() and _Filter.current:
        _Filter.current.remove()
    send(pid, number)
    if number != SIGTERM or not _would_die_without_filter(pid):
        return
    with suppress(OSError), open(open_pidfd(pid), "rb", buffering=0) as process:
        (poller := select.poll()).register(process)
        if not poller.poll(1000 * DELIVERY_SECONDS) and _would_die_without_filter(pid):
            kill(pid, signal.SIGKILL)


def _would_die_without_filter(pid: int) -> bool:
    with suppress(OSError):
        names = (path.read_bytes() for path in Path(f"/proc/{pid}/task").glob("*/comm"))
        return get_sigterm_action(pid) == "default" and THREAD_NAME in names
    return False


@contextmanager
def _change_mask(how: int, numbers: Iterable[int] = (SIGTERM,)) -> Iterator[None]:
    previous = pthread_sigmask(how, numbers)
    try:
        yield
    finally:
        pthread_sigmask(SIG_SETMASK, previous)
