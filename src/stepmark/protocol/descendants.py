"""Finds an agent's descendants, also those that have another session or outlive the agent.

They inherit a tag in the soft RLIMIT_LOCKS, which Linux does not enforce. Unlike an environment
variable, it survives `env={}`. journal/bugs/session_child_survives_agent_kill.md has the options.
"""

import os
import resource
import signal
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress

from stepmark.protocol.process import read_stat_fields

CLEANUP_SECONDS = 2.0
_PID_LIMIT = 1 << 22
_RLIMIT_LOCKS = 10  # The same on every architecture.


def compute_tag(launch_id: int, agent_pid: int) -> int:
    return 1 << 62 | (launch_id ^ agent_pid)


def list_launch_tags(launch_id: int) -> range:
    """Return the tags of all agents that the launcher may have started."""
    first = compute_tag(launch_id, 0) // _PID_LIMIT * _PID_LIMIT
    return range(first, first + _PID_LIMIT)


def tag_descendants(tag: int) -> None:
    """Tag this process and its future descendants, unless the hard limit is lower than tag."""
    with suppress(ValueError, OSError):
        resource.setrlimit(_RLIMIT_LOCKS, (tag, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def kill_tagged(tags: Collection[int]) -> None:
    """Kill each other process with one of tags."""

    def has_tag(pid: int) -> bool:
        with suppress(OSError):
            return pid != os.getpid() and resource.prlimit(pid, _RLIMIT_LOCKS)[0] in tags
        return False

    if tags:
        kill_processes(
            lambda: filter(has_tag, map(int, filter(str.isdecimal, os.listdir("/proc"))))
        )


def kill_processes(list_pids: Callable[[], Iterable[int]]) -> None:
    """Send SIGKILL to the processes of list_pids, also to those that appear meanwhile.

    One that ignores SIGTERM first gets CLEANUP_SECONDS to exit. Python's resource tracker is such a
    process: it frees the shared memory and semaphores of the others once they have ended.
    """
    deadline, killed_pids = time.monotonic() + CLEANUP_SECONDS, set[int]()
    while pids := set(list_pids()) - killed_pids:
        due_pids = [pid for pid in pids if time.monotonic() > deadline or not _ignores_sigterm(pid)]
        for pid in due_pids:
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        killed_pids.update(due_pids)
        if not due_pids:
            time.sleep(0.005)


def _ignores_sigterm(pid: int) -> bool:
    """A resource tracker that is still starting blocks the signal instead."""
    with suppress(OSError):
        fields = read_stat_fields(pid)
        mask = int(fields[29]) | int(fields[30])
        return fields[0] not in (b"Z", b"T") and bool(mask >> (signal.SIGTERM - 1) & 1)
    return False
