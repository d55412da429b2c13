"""A launcher whose reads of --dir block. A FIFO among its lease files has that effect."""

import os
from contextlib import suppress
from pathlib import Path

from stepmark.reader.lease import LEASE_DIRECTORY_NAME
from tests.cluster.harness import wait_until

STOP_TIMEOUT_SECONDS = 10.0
READER_THREAD_COUNT = 2
"""The threads that check and that renew the launcher's lease."""


def count_descriptors(pid, path):
    count = 0
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += link.readlink() == path
    return count


def test_sigterm_ends_a_launcher_whose_directory_hangs(scenario):
    scenario.launch_and_commit()
    os.mkfifo(path := scenario.run_dir.resolve() / LEASE_DIRECTORY_NAME / "1000")
    with path.open("r+b", buffering=0):
        wait_until(lambda: count_descriptors(scenario.process.pid, path) >= READER_THREAD_COUNT)
        scenario.process.terminate()
        try:
            scenario.process.wait(STOP_TIMEOUT_SECONDS)
        finally:
            path.unlink()
