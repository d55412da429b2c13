"""A launcher whose reads of --dir block. A FIFO among its lease files has that effect."""

import os
import time
from contextlib import suppress
from pathlib import Path

import psutil

from stepmark.reader.lease import LEASE_DIRECTORY_NAME
from tests.cluster.faults.scenario import STOPPED_EXIT_CODE
from tests.cluster.harness import wait_until

MAX_IDLE_SECONDS = 10.0
"""From SIGTERM to the exit. The time of the last steps and commits depends on the host's load."""
MAX_SAMPLE_SECONDS = 0.5
"""A longer gap between two samples means that the test's own process was not scheduled."""
READER_THREAD_COUNT = 2
"""The threads that check and that renew the launcher's lease."""


def count_descriptors(pid, path):
    count = 0
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += link.readlink() == path
    return count


def are_all_threads_idle(pid):
    """Whether no thread of the process or of a descendant is runnable or waits for a disk."""
    with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
        root = psutil.Process(pid)
        return all(
            (task / "stat").read_text().rpartition(")")[2].split()[0] not in "RD"
            for process in (root, *root.children(recursive=True))
            for task in Path(f"/proc/{process.pid}/task").iterdir()
        )
    return False


def wait_for_exit(scenario):
    idle_seconds, sample_time = 0.0, time.monotonic()

    def has_exited():
        nonlocal idle_seconds, sample_time
        previous_time, sample_time = sample_time, time.monotonic()
        if are_all_threads_idle(scenario.process.pid):
            idle_seconds += min(sample_time - previous_time, MAX_SAMPLE_SECONDS)
        assert idle_seconds < MAX_IDLE_SECONDS, f"the launcher is blocked\n{scenario.read_log()}"
        return scenario.process.poll() is not None

    wait_until(has_exited, scenario.read_log)


def test_sigterm_ends_a_launcher_whose_directory_hangs(scenario):
    scenario.launch_and_commit()
    os.mkfifo(path := scenario.run_dir.resolve() / LEASE_DIRECTORY_NAME / "1000")
    with path.open("r+b", buffering=0):
        wait_until(lambda: count_descriptors(scenario.process.pid, path) >= READER_THREAD_COUNT)
        scenario.process.terminate()
        try:
            wait_for_exit(scenario)
        finally:
            path.unlink()
    assert scenario.process.returncode == STOPPED_EXIT_CODE, scenario.read_log()
    step = scenario.check_output()
    assert f"stopped: step {step}/{scenario.settings.step_count}," in scenario.read_log()
