"""Times resizes of a table that is sharded by rows, alternately with cold restores.

python -m journal.experiments.resize_time DIRECTORY --megabytes 400 --workers 16 --counts 16 12 20

Each run starts from the same checkpoint with an empty page cache, and is killed in its first step.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

ROW_WORDS = 1024
READ_ROWS = 4096
MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def compute_rows(start, stop):
    words = np.arange(start * ROW_WORDS, stop * ROW_WORDS, dtype=np.uint64) * MULTIPLIER
    return (words ^ words >> np.uint64(29)).reshape(-1, ROW_WORDS)


def train(worker):
    start_time, row_count = time.time(), int(worker.args[0])

    def get_start(rank, world_size):
        return rank * row_count // world_size

    first, end = (get_start(worker.rank + offset, worker.world_size) for offset in (0, 1))
    marks = [start_time, start_time]
    state = {"table": np.zeros((end - first, ROW_WORDS), np.uint64)}

    def read_table(old):
        table, marks[:] = state["table"], [time.time()]
        for rank in range(len(old)):
            offset, stop = get_start(rank, len(old)), min(end, get_start(rank + 1, len(old)))
            for start in range(max(first, offset), stop, READ_ROWS):
                rows = old.read_rows(rank, start - offset, min(stop, start + READ_ROWS) - offset)
                table[start - first : start - first + len(rows)] = rows
        marks.append(time.time())
        return table

    for step in worker.steps(
        state, range(2), reshard={"table": read_table}, process_local=["marks"]
    ):
        times = (
            start_time,
            time.time(),
            resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10,
            *marks,
        )
        for start in range(first, end, READ_ROWS):
            rows = state["table"][start - first : start - first + READ_ROWS]
            if step == 0:
                rows[:] = compute_rows(start, start + len(rows))
            elif not np.array_equal(rows, compute_rows(start, start + len(rows))):
                raise AssertionError(f"the rows from {start} on are wrong")
        if step == 0:
            worker.finish()
            continue
        gathered = worker.all_gather(times)
        if worker.rank == 0:
            (partial := Path(os.environ["RESULT_PATH"] + ".partial")).write_text(
                json.dumps(gathered)
            )
            partial.rename(os.environ["RESULT_PATH"])
        time.sleep(600)


def evict_fragments(run_directory):
    for path in run_directory.glob("storage-*/fragments/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    parser.add_argument("--megabytes", type=int, default=400, help="of each old rank")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--counts", type=int, nargs="+", default=[16, 12, 20])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    run_directory, result_path = options.directory / "run", options.directory / "result.json"
    row_count = options.workers * options.megabytes * 10**6 // (8 * ROW_WORDS)

    def start_job(count, *flags):
        command = [sys.executable, "-m", "stepmark", "run", f"{__file__}:train", "--workers", count]
        command += ["--dir", run_directory, "--failure-timeout", 20, *flags, "--", row_count]
        with (options.directory / "log").open("a") as log:
            environment = os.environ | {"RESULT_PATH": str(result_path)}
            return subprocess.Popen(list(map(str, command)), stderr=log, env=environment)

    options.directory.mkdir(exist_ok=True)
    if not run_directory.exists() and start_job(options.workers).wait():
        sys.exit(f"the first run has failed; see {options.directory}/log")
    for count in options.counts * options.repeats:
        evict_fragments(run_directory)
        result_path.unlink(missing_ok=True)
        launch_time = time.time()
        process = start_job(count, "--continue-after", 1, "--allow-change", "workers@1")
        while process.poll() is None and not result_path.exists():
            time.sleep(0.05)
        process.kill()
        process.wait()
        starts, ends, peaks, read_starts, read_ends = zip(
            *json.loads(result_path.read_text()), strict=True
        )
        print(
            f"{options.workers} to {count}: restore {max(ends) - min(starts):.2f} s, from the "
            f"launch {max(ends) - launch_time:.2f} s, largest worker {max(peaks) / 1e6:.0f} MB; "
            f"the function ran from {max(read_starts) - min(starts):.2f} to "
            f"{max(read_ends) - min(starts):.2f} s",
            flush=True,
        )
        time.sleep(3)  # The kernel frees the workers' memory.


if __name__ == "__main__":
    main()
