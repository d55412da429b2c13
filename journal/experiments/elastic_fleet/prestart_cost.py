"""What --prestart costs in step time and memory.

One rank is pinned to CORE with its standby. The set-up computes for 10 s and allocates the state.
Usage: python prestart_cost.py DIRECTORY CORE ROUNDS
"""

import hashlib
import os
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

SETUP_CPU_SECONDS, STATE_BYTES, STEP_COUNT = 10, 200_000_000, 200


def train(worker):
    core, log_path = worker.args
    os.sched_setaffinity(0, {int(core)})
    end_time = time.thread_time() + SETUP_CPU_SECONDS
    while time.thread_time() < end_time:
        hashlib.sha256(bytes(1 << 20))
    state = {"values": np.random.PCG64(0).random_raw(STATE_BYTES // 8)}
    for _ in worker.steps(state, range(STEP_COUNT)):
        state["values"] *= 6364136223846793005
        hashlib.sha256(state["values"])
        with open(log_path, "a") as log:
            log.write(f"{time.monotonic()} {time.thread_time()} {read_sibling_bytes()}\n")


def read_sibling_bytes():
    """Return the anonymous memory of the agent's other children, which is the standby."""
    paths = Path(f"/proc/{os.getppid()}/task").glob("*/children")
    pids = {int(pid) for path in paths for pid in path.read_text().split()} - {os.getpid()}
    sizes = (Path(f"/proc/{pid}/statm").read_text().split() for pid in pids)
    return sum(4096 * (int(size[1]) - int(size[2])) for size in sizes)


def main(directory, core, round_count):
    log_path = Path(directory, "steps")
    for options in [(), ("--prestart",)] * int(round_count):
        os.makedirs(directory)
        command = [sys.executable, "-m", "stepmark", "run", f"{__file__}:train", "--workers=1"]
        command += [f"--dir={directory}/run", "--no-trial-restore", "--checkpoint-steps=1000"]
        subprocess.run([*command, *options, "--", core, log_path], check=True, capture_output=True)
        times, cpu_times, sizes = np.loadtxt(log_path).T
        late_cpu_seconds = statistics.median(np.diff(cpu_times)[-50:])
        print(
            f"{options}: loop {times[-1] - times[0]:.1f} s, CPU time of a late step "
            f"{1000 * late_cpu_seconds:.1f} ms, standby {sizes[-1] / 1e6:.0f} MB, "
            f"load average {os.getloadavg()[0]:.0f}",
            flush=True,
        )
        shutil.rmtree(directory)


if __name__ == "__main__":
    main(*sys.argv[1:])
