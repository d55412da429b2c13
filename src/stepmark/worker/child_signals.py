"""Lets the job's multiprocessing children outlive a SIGTERM to all processes of the machine.

The steps before the last checkpoint need them. Each child blocks SIGTERM, and a thread delivers it
unless it came from outside the job and reached the agent too. The agent leads the process group.
"""

import _thread
import multiprocessing.util
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing import connection, forkserver, popen_fork, resource_tracker

from stepmark.protocol.process import get_sigterm_action

AGENT_SIGNAL_SECONDS = 2.0
"""A scheduler signals the agent and the child within this time of each other."""
DELIVERY_SECONDS = 0.5
"""The thread cannot deliver SIGTERM while native code holds the GIL."""
_EXECUTING_FUNCTIONS = (
    (subprocess.Popen, "__init__"),
    *((os, name) for name in ("system", "execv", "execve", "posix_spawn", "posix_spawnp")),
)
_filtering_pids: list[int] = []
"""This process and those from which it was forked, if they block SIGTERM."""


def protect_children() -> None:
    """Cover the start methods fork and forkserver. A spawned child calls filter_sigterm itself."""
    multiprocessing.util.register_after_fork(filter_sigterm, lambda function: function())
    start_server, terminate = forkserver.ForkServer.ensure_running, popen_fork.Popen.terminate

    def start_server_without_sigterm(server: forkserver.ForkServer) -> None:
        resource_tracker.ensure_running()  # Its start unblocks SIGTERM.
        with _change_mask(signal.SIG_BLOCK):
            start_server(server)

    def terminate_or_kill(child: popen_fork.Popen) -> None:
        terminate(child)
        is_fatal = child.returncode is None and get_sigterm_action(child.pid) == "default"
        if is_fatal and not connection.wait([child.sentinel], DELIVERY_SECONDS):
            child.kill()

    forkserver.ForkServer.ensure_running = start_server_without_sigterm  # type: ignore[assignment,method-assign]
    popen_fork.Popen.terminate = terminate_or_kill  # type: ignore[assignment,method-assign]


def filter_sigterm() -> None:
    """Call it in a child before it starts a thread, which inherits the signal mask."""
    if os.getpid() in _filtering_pids:
        return
    if not _filtering_pids:  # A further child would inherit the mask without the thread.
        os.register_at_fork(after_in_child=_unblock_sigterm)
        for owner, name in _EXECUTING_FUNCTIONS:
            setattr(owner, name, _change_mask(signal.SIG_UNBLOCK)(getattr(owner, name)))
    _filtering_pids.append(os.getpid())
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    if not callable(signal.getsignal(signal.SIGURG)):
        signal.signal(signal.SIGURG, lambda *_: None)
    with _change_mask(signal.SIG_BLOCK, signal.valid_signals()):  # The main thread gets the others.
        _thread.start_new_thread(_deliver_signals, (os.getpgrp(), _thread.get_ident()))


def _deliver_signals(agent_pid: int, main_thread_id: int) -> None:
    while True:
        sender_pid = signal.sigwaitinfo([signal.SIGTERM]).si_pid
        is_from_parent = sender_pid == os.getppid()
        is_from_job = is_from_parent or _is_in_group(sender_pid, agent_pid)
        if not is_from_job and _has_received_sigterm(agent_pid):
            continue
        is_default_in_python = signal.getsignal(signal.SIGTERM) == signal.SIG_DFL
        has_native_handler = is_default_in_python and get_sigterm_action(os.getpid()) == "caught"
        if is_from_parent and has_native_handler and "torch" in sys.modules:
            os._exit(0)  # So would the handler of a DataLoader's process, if it saw the sender.
        with _change_mask(signal.SIG_UNBLOCK):
            signal.raise_signal(signal.SIGTERM)
        # A Python handler runs in the main thread, which may be in a blocking system call.
        signal.pthread_kill(main_thread_id, signal.SIGURG)


def _is_in_group(pid: int, group_id: int) -> bool:
    """pid is 0 for a process in an outer PID namespace."""
    with suppress(ProcessLookupError):
        return pid > 0 and os.getpgid(pid) in (group_id, os.getpgrp())
    return False


def _has_received_sigterm(agent_pid: int) -> bool:
    """A node ignores SIGTERM once it has reported one to its launcher."""
    deadline = time.monotonic() + AGENT_SIGNAL_SECONDS
    while get_sigterm_action(agent_pid) != "ignored":
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def _unblock_sigterm() -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])


@contextmanager
def _change_mask(how: int, numbers: Iterable[int] = (signal.SIGTERM,)) -> Iterator[None]:
    previous = signal.pthread_sigmask(how, numbers)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous)
