"""Delays the start of a test with many processes until a core is idle.

Such a test uses between none and four cores, so no fixed number of pytest processes suits all.
See journal/test-suite.md.
"""

import fcntl
import os
import time

import psutil

PROCESS_DIRECTORIES = {"audit", "cluster", "programs"}
SAMPLE_SECONDS = 0.2
MIN_IDLE_FRACTION = 0.05
MAX_DELAY_SECONDS = 60
MIN_UNDELAYED_WORKERS = 3


def is_delayed(item):
    """A third of the xdist workers never wait, so that other work cannot stop the suite.

    Nor does a group, whose tests already run one after another.
    """
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    return (
        worker_index >= max(MIN_UNDELAYED_WORKERS, worker_count // 3)
        and not PROCESS_DIRECTORIES.isdisjoint(item.path.relative_to(item.config.rootpath).parts)
        and not any(map(item.get_closest_marker, ("skip", "xdist_group")))
    )


def read_idle_seconds():
    """The mean of this process's cores, less steal time: a slow host runs fewer tests."""
    indexes = os.sched_getaffinity(0)
    cores = [core for index, core in enumerate(psutil.cpu_times(percpu=True)) if index in indexes]
    return sum(core.idle + core.iowait - core.steal for core in cores) / len(indexes)


def measure_idle_fraction():
    start_time, idle_seconds = time.monotonic(), read_idle_seconds()
    time.sleep(SAMPLE_SECONDS)
    return (read_idle_seconds() - idle_seconds) / (time.monotonic() - start_time)


def wait_for_idle_core():
    deadline = time.monotonic() + MAX_DELAY_SECONDS
    with open(__file__) as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)  # Each sample admits one test.
        while time.monotonic() < deadline and measure_idle_fraction() < MIN_IDLE_FRACTION:
            pass
