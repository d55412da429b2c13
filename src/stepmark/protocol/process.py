"""Lifetime of child processes."""

import ctypes
import os
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

PYTHON_COMMAND = (sys.executable, "-u", "-P", "-m", "stepmark.protocol.entry_point")
"""Takes the name of a module that has a main(), and its arguments."""
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_HAS_CHILDREN_FILES = os.path.exists("/proc/thread-self/children")
"""They need CONFIG_PROC_CHILDREN. Without them, a lookup reads every process of the machine."""


def bind_to_parent() -> None:
    """End this process with its parent, and leave SIGTERM to the launcher.

    A scheduler sends SIGTERM to every process of a job, and all are needed for the last checkpoint.
    """
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    signal.signal(signal.SIGTERM, lambda *_: None)
    forking_thread = threading.local()

    def block_sigterm() -> None:
        """Until the child has the default action, it would run this process's handler."""
        forking_thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])

    def restore_mask() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, forking_thread.mask)

    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    os.register_at_fork(
        before=block_sigterm, after_in_parent=restore_mask, after_in_child=restore_mask
    )


def restore_working_directory() -> str:
    """If it was deleted, enter the new one with its path. Return why that failed, if it did."""
    try:
        os.getcwd()
    except FileNotFoundError:
        path = os.readlink("/proc/self/cwd").removesuffix(" (deleted)")
        try:
            os.chdir(path)
        except OSError:
            return f"the working directory {path} was deleted"
    return ""


def call_at_parent_exit(clean_up: Callable[[], None]) -> None:
    """After bind_to_parent, call clean_up before this process ends with its parent."""
    parent_pid = os.getppid()

    def end_if_orphaned(*_: object) -> None:
        if os.getppid() != parent_pid:
            clean_up()
            signal.raise_signal(signal.SIGKILL)

    signal.signal(signal.SIGCONT, end_if_orphaned)  # No other signal reaches a stopped process.
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGCONT)


def close_in_forked_children(descriptor: int) -> None:
    """The number stays in use, because an object of the child may close it later."""
    original = os.fstat(descriptor)

    def replace_descriptor() -> None:
        with suppress(OSError), open(os.devnull, "rb") as replacement:
            if os.path.samestat(os.fstat(descriptor), original):
                os.dup2(replacement.fileno(), descriptor, inheritable=False)

    os.register_at_fork(after_in_child=replace_descriptor)


def adopt_orphans(is_enabled: bool = True) -> None:
    """Become the parent of each descendant whose parent exits."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, int(is_enabled))


def list_children(pid: int) -> list[int]:
    """Return the processes that pid has started or adopted, those of its main thread first."""
    children: list[int] = []
    for name in os.listdir(f"/proc/{pid}/task" if _HAS_CHILDREN_FILES else "/proc"):
        with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            if _HAS_CHILDREN_FILES:
                children += map(int, Path(f"/proc/{pid}/task/{name}/children").read_text().split())
            elif name.isdecimal() and int(read_stat_fields(int(name))[1]) == pid:
                children.append(int(name))
    return children


def read_stat_fields(pid: int) -> list[bytes]:
    """Return the fields of /proc/PID/stat from the state on. The name before it may hold spaces."""
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].split()


def read_private_bytes(pid: int) -> int:
    """Return the resident memory, without files and shared buffers."""
    try:
        fields = Path(f"/proc/{pid}/statm").read_bytes().split()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return (int(fields[1]) - int(fields[2])) * os.sysconf("SC_PAGE_SIZE")


def is_suspended(pid: int) -> bool:
    """Whether a signal has stopped the process."""
    try:
        return read_stat_fields(pid)[0] == b"T"
    except (FileNotFoundError, ProcessLookupError):
        return False
