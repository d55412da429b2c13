"""A rank that indexes its dataset during a slow download is evicted as if storage were unreachable.

The storage nodes are throttled with SIGSTOP and SIGCONT, far below the failure timeout.
--control leaves the dataset's modification time unchanged, so the resume scans nothing.
"""

import os
import signal
import subprocess
import time
from contextlib import suppress

import psutil
from harness import IS_CONTROL, STEPMARK, SetupError, kill_process_group, run_main

FAILURE_TIMEOUT = 3
SOURCE = """
import os
import numpy as np
import stepmark

def train(worker):
    state = {"weights": np.random.default_rng(0).random(50_000_000)}
    loader = stepmark.Loader(stepmark.JsonlDataset("data.jsonl"), batch_size=4)
    for batch in worker.steps(state, loader):
        state["weights"][0] += 1
"""


def list_storage_processes(launcher):
    children = psutil.Process(launcher.pid).children()
    return [child for child in children if "storage" in os.path.basename(child.cmdline()[-1])]


def throttle_processes(processes, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for number, duration in ((signal.SIGSTOP, 0.4), (signal.SIGCONT, 0.005)):
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
            time.sleep(duration)


def find_violation(directory):
    (directory / "job.py").write_text(SOURCE)
    (directory / "data.jsonl").write_text("1\n" * 16)
    command = [STEPMARK, "run", "job.py:train", "--workers", "1", "--spares", "1", "--dir", "run"]
    command += ["--storage-nodes", "3", "--failure-timeout", str(FAILURE_TIMEOUT)]
    subprocess.run(command, cwd=directory, check=True, capture_output=True, timeout=120)
    if not IS_CONTROL:
        (directory / "data.jsonl").touch()
    log_path = directory / "resume.log"
    with log_path.open("wb") as log:
        launcher = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log, start_new_session=True)
    try:
        while "generation" not in log_path.read_text() and launcher.poll() is None:
            time.sleep(0.005)
        if len(processes := list_storage_processes(launcher)) != 3:
            raise SetupError(f"expected 3 storage nodes, found {len(processes)}")
        throttle_processes(processes, 6 * FAILURE_TIMEOUT)
        launcher.wait(90)
    finally:
        kill_process_group(launcher)
    print(log_path.read_text().splitlines()[-1])
    for path in (directory / "run").rglob("*.jsonl"):
        print(*(line for line in path.read_text().splitlines() if "cannot reach" in line))
    lines = [line for line in log_path.read_text().splitlines() if "cannot reach" in line]
    return " | ".join(lines)


run_main(find_violation)
