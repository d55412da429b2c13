"""Prints the CPU seconds, by kind of process, of a small job with frequent checkpoints and kills.

taskset -c 0,1 python journal/experiments/restart_cpu.py

It also runs with the Python of an earlier release. See journal/checkpoint-cpu.md.
"""

import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np

import stepmark

STEP_COUNT = 400
KILL_INTERVAL_STEPS = 47
OPTIONS = "--workers 4 --checkpoint-steps 5"


def train(worker):
    state = {"weights": np.random.default_rng(worker.rank).random(20_000)}
    loader = stepmark.Loader(stepmark.JsonlDataset("input.jsonl"), batch_size=1, seed=0)
    for batch in worker.steps(state, loader):
        step = batch.step
        marker_path = Path(f"killed-{step}")
        is_target = step % KILL_INTERVAL_STEPS == 40 and step % 4 == worker.rank
        if is_target and not marker_path.exists():
            marker_path.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        state["weights"] = np.sin(state["weights"] * 3 + worker.all_reduce(state["weights"][0]))


def read_process_tree(pid):
    """Yield the pid and the CPU seconds of each process. A worker's last 0.1 s may be missed."""
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        words = Path(f"/proc/{pid}/cmdline").read_text()
        kinds = ("worker.main", "storage", "coordinator", "agent", "")
        if words:
            kind = next(kind for kind in kinds if kind in words) or "launcher"
            yield pid, (kind, (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"))
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in path.read_text().split():
                yield from read_process_tree(child)


def main():
    target, processes, start_time = f"{Path(__file__).resolve()}:train", {}, time.monotonic()
    command = [sys.executable, "-m", "stepmark", "run", target, "--dir", "run", *OPTIONS.split()]
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "input.jsonl").write_text("{}\n" * 4 * STEP_COUNT)
        launcher = subprocess.Popen(command, cwd=directory, stdout=sys.stderr)
        while launcher.poll() is None:
            processes.update(read_process_tree(launcher.pid))
            time.sleep(0.1)
    assert launcher.returncode == 0
    seconds, counts = Counter(), Counter(kind for kind, _ in processes.values())
    for kind, cpu_seconds in processes.values():
        seconds[kind] += cpu_seconds
    total = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    kinds = ", ".join(f"{counts[kind]} x {kind} {seconds[kind]:.1f}" for kind in sorted(seconds))
    print(f"wall {time.monotonic() - start_time:.1f}, CPU {total:.1f}: {kinds}")


if __name__ == "__main__":
    main()
