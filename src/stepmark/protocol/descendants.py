"""Finds an agent's descendants, also those that have another session or outlive the agent.

They inherit a tag in the soft RLIMIT_LOCKS, which Linux does not enforce. Unlike an environment
variable, it survives `env={}`. journal/bugs/session_child_survives_agent_kill.md has the options.
"""

import os
import resource
import signal
from collections.abc import Collection
from contextlib import suppress

_RLIMIT_LOCKS = 10  # The same on every architecture.


def compute_tag(launch_id: int, agent_pid: int) -> int:
    return 1 << 62 | (launch_id ^ agent_pid)


def tag_descendants(tag: int) -> None:
    """Tag this process and its future descendants, unless the hard limit is lower than tag."""
    with suppress(ValueError, OSError):
        resource.setrlimit(_RLIMIT_LOCKS, (tag, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def kill_tagged(tags: Collection[int]) -> None:
    """Send SIGKILL to each other process with one of tags, also to those that it just forked."""
    killed_pids, previous_count = {os.getpid()}, 0
    while tags and len(killed_pids) > previous_count:
        previous_count = len(killed_pids)
        for pid in {*map(int, filter(str.isdecimal, os.listdir("/proc")))} - killed_pids:
            with suppress(OSError):
                if resource.prlimit(pid, _RLIMIT_LOCKS)[0] in tags:
                    os.kill(pid, signal.SIGKILL)
                    killed_pids.add(pid)
