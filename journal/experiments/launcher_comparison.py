"""Runs a script under torchrun and under Stepmark, alternately. Neither takes a checkpoint."""

import os
import re
import statistics
import subprocess
import sys
import tempfile

BLOCK_UPDATES = 4
"""A loader saves its position in every fourth batch, which a median of updates would omit."""


def print_update_time(start_times):
    """The first third is omitted, because the standbys import the framework meanwhile."""
    times = start_times[len(start_times) // 3 :: BLOCK_UPDATES]
    seconds = statistics.median(b - a for a, b in zip(times, times[1:], strict=False))  # noqa: RUF007
    print(f"median update: {1000 * seconds / BLOCK_UPDATES:.2f} ms")


def compare_launchers(script, repeat_count, workers, *sizes):
    for _ in range(int(repeat_count)):
        with tempfile.TemporaryDirectory() as directory:
            launchers = (
                "torch.distributed.run --standalone --local-addr 127.0.0.1 "
                f"--nproc-per-node {workers} {script}",
                f"stepmark run {script}:train --workers {workers} --dir {directory}/run --spares 0 "
                "--storage-nodes 3 --checkpoint-seconds 3600 --no-trial-restore --",
            )
            plain, own = (measure_update([*launcher.split(), *sizes]) for launcher in launchers)
        print(
            f"{os.path.basename(script)} {workers} {' '.join(sizes)}: torchrun {plain:.2f} ms, "
            f"Stepmark {own:.2f} ms, {own - plain:+.2f} ms, {own / plain - 1:+.1%}",
            flush=True,
        )


def measure_update(arguments):
    environment = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
    command = [sys.executable, "-m", *arguments]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    output = result.stdout + result.stderr
    if not (match := re.search(r"median update: ([\d.]+)", output)):
        sys.exit(output[-1000:])
    return float(match[1])
