"""Measures what a local snapshot adds to the steps of one rank of 400 MB.

Usage: taskset -c TWO_CORES python snapshot_delay.py "PYTHON [RUN_FLAGS]"...
It alternates the variants. See journal/arrival-costs.md.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

RUN_COUNT = 3
FLAGS = (
    "--workers 1 --spares 0 --checkpoint-steps 1000 --snapshot-seconds 2.4 --no-trial-restore"
    " -- --steps 45 --hash-rounds 1500"
)
PARTS = {
    "pauses": lambda step: step["between_seconds"],
    "blocked": lambda step: step["work_seconds"] - step["work_cpu_seconds"],
    "update": lambda step: step["end_time"] - step["exchange_end_time"],
}


def measure_run(python, *flags):
    """Return the milliseconds that the two steps after the median snapshot add to each part."""
    with tempfile.TemporaryDirectory() as directory:
        command = [python, "-m", "stepmark", "run", "stepmark.bench.job:train", *flags]
        command += ["--dir", f"{directory}/run", *FLAGS.split()]
        environment = os.environ | {"STEPMARK_BENCH_DIRECTORY": directory}
        subprocess.run(command, env=environment, check=True, capture_output=True)
        paths = [*Path(directory).glob("timing-*.jsonl"), Path(directory, "run", "events.jsonl")]
        entries = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    steps = {entry["step"]: entry for entry in entries if entry.get("type") == "step"}
    snapshots = [entry["step"] for entry in entries if entry.get("event") == "snapshot"][2:-1]
    result = {}
    for name, read in PARTS.items():
        added = (read(steps[s]) + read(steps[s + 1]) - 2 * read(steps[s - 1]) for s in snapshots)
        result[name] = round(1000 * statistics.median(added))
    return result


if __name__ == "__main__":
    for _ in range(RUN_COUNT):
        for variant in sys.argv[1:]:
            result = measure_run(*variant.split())
            print(variant, result, "sum", sum(result.values()), flush=True)
