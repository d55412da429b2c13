"""Prints the time of one large commit beside the limit of the disk, measured in the same run.

Usage: python large_commit.py DIRECTORY RANKSxGB PYTHON... [-- RUN_FLAGS]

Each PYTHON has a version of Stepmark, and they alternate. The commit is the job's only one, so its
files are new and nothing paces it. The limit writes as many bytes to new files with direct I/O,
syncs them, and reads them back, as the holders must. See journal/short-commits.md.
"""

import json
import mmap
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

RUN_COUNT = int(os.environ.get("RUN_COUNT", "3"))
IO_BYTES = 4 << 20
FILE_COUNT = 8


def train(worker):
    block = np.random.default_rng(worker.rank).integers(0, 1 << 63, 1 << 17)
    state = {"data": np.empty((int(float(worker.args[0]) * 1e9) // block.nbytes, len(block)), int)}
    for _ in worker.steps(state, range(1)):
        np.add(block, np.arange(len(state["data"]))[:, None], out=state["data"])


def run_commit(directory, python, rank_count, gigabytes, flags):
    with tempfile.TemporaryDirectory(dir=directory) as name:
        command = [python, "-m", "stepmark", "run", "large_commit:train", "--dir", f"{name}/run"]
        command += ["--workers", rank_count, "--checkpoint-steps", "100", "--no-trial-restore"]
        command += ["--spares", "0", *flags, "--", gigabytes]
        result = subprocess.run(command, cwd=Path(__file__).parent, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        paths = Path(name).rglob("events.jsonl")
        events = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    os.sync()
    return next(event for event in events if event["event"] == "commit")


def transfer_file(path, size, is_write):
    buffer = mmap.mmap(-1, IO_BYTES, mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer[:] = os.urandom(IO_BYTES)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    for offset in range(0, size, IO_BYTES):
        (os.pwritev if is_write else os.preadv)(descriptor, [buffer], offset)
    os.fsync(descriptor)
    os.close(descriptor)


def measure_disk(directory, size):
    """Return the seconds to write size bytes, and to read them."""
    seconds = []
    with tempfile.TemporaryDirectory(dir=directory) as name, ThreadPoolExecutor(FILE_COUNT) as pool:
        for is_write in (True, False):
            start_time = time.monotonic()
            arguments = [(f"{name}/{i}", size // FILE_COUNT, is_write) for i in range(FILE_COUNT)]
            list(pool.map(lambda entry: transfer_file(*entry), arguments))
            seconds.append(time.monotonic() - start_time)
    os.sync()
    return seconds


def main():
    end = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    name, shape, *pythons = sys.argv[1:end]
    directory = Path(name).absolute()
    print("python | stored GB | commit | mean part durable | write | read | commit / limit")
    for python in pythons * RUN_COUNT:
        commit = run_commit(directory, python, *shape.split("x"), sys.argv[end + 1 :])
        seconds, size = commit["commit_latency_seconds"], commit["stored_bytes"]
        limits = measure_disk(directory, size)
        durable_seconds = commit.get("mean_part_durable_seconds", float("nan"))
        figures = size / 1e9, seconds, durable_seconds, *limits, seconds / sum(limits)
        print(python, *(f"{figure:.2f}" for figure in figures), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
