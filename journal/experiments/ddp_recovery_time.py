"""Measures the time from a worker's SIGKILL until all 4 ranks of a DDP job step again.

python journal/experiments/ddp_recovery_time.py [--model small] [--repeats 3]
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from step_times import MODELS, run_steps

from stepmark.integrations.torch import init_process_group

RANK_COUNT = 4
STANDBY_START_SECONDS = 10


def train(worker):
    def iterate_steps(state, _steps):
        marker = Path(worker.args[0], f"{os.getpid()}.started")
        for step in worker.steps(state, range(10**6)):
            if not marker.exists():
                marker.touch()
            yield step

    init_process_group(worker)
    run_steps(iterate_steps)


def wait_for_ranks(launcher, directory, earlier_markers):
    """Return the markers of the next generation, once each rank has started a step."""
    while len(markers := set(Path(directory).glob("*.started")) - earlier_markers) < RANK_COUNT:
        assert launcher.poll() is None, f"the launcher exited with {launcher.returncode}"
        time.sleep(0.01)
    earlier_markers |= markers
    return list(markers)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=MODELS, default="small")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    environment = os.environ | {"STEP_TIMES_CASE": f"ddp:{arguments.model}:{RANK_COUNT}"}
    durations, earlier_markers = [], set()
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "stepmark", "run", f"{__file__}:train"]
        command += [f"--workers={RANK_COUNT}", f"--dir={directory}/run", "--no-trial-restore"]
        command += ["--restart-limit=100", "--", directory]
        launcher = subprocess.Popen(
            command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        try:
            markers = wait_for_ranks(launcher, directory, earlier_markers)
            for _ in range(arguments.repeats):
                time.sleep(STANDBY_START_SECONDS + random.random())
                start_time = time.monotonic()
                os.kill(int(random.choice(markers).stem), signal.SIGKILL)
                markers = wait_for_ranks(launcher, directory, earlier_markers)
                durations.append(f"{time.monotonic() - start_time:.2f}")
        finally:
            launcher.terminate()
            launcher.wait()
    print(f"{arguments.model}: seconds from SIGKILL to the next step:", ", ".join(durations))


if __name__ == "__main__":
    main()
