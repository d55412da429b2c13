"""Runs `stepmark bench --fault kill` alternately with each variant, and prints the phases of R.

python journal/experiments/recovery_time.py none cancel+preload+reserve+prefault+fence+recycle
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

BENCH_OPTIONS = (
    "--workers 4 --storage-nodes 8 --cores-per-worker 2 --fault kill --step-seconds 0.4 "
    "--checkpoint-steps 4 --checkpoint-count 0 --fault-count 3"
)


def measure_variant(variant, seed, spare_count):
    with tempfile.TemporaryDirectory() as directory:
        log_path = Path(directory) / "phases.jsonl"
        paths = [str(Path(__file__).with_name("recovery_variants")), *sys.path[1:]]
        environment = os.environ | {
            "PYTHONPATH": os.pathsep.join(paths),
            "RECOVERY_VARIANT": variant,
            "RECOVERY_LOG": str(log_path),
        }
        command = [sys.executable, "-m", "stepmark", "bench", *BENCH_OPTIONS.split()]
        command += ["--seed", str(seed), "--spares", str(spare_count), "--dir", directory]
        report = json.loads(subprocess.check_output(command, env=environment))
        phases = [json.loads(line) for line in log_path.read_text().splitlines()]
    for fault in report["faults"]:
        start_time, seconds = fault["time"], fault["recovery_seconds"]
        own = [entry for entry in phases if start_time < entry[2] < start_time + seconds]
        row = {"variant": variant, "seed": seed, "correct": report["correct"], "R": seconds}
        row["detection"] = fault["detection_seconds"]
        row["function_call"] = fault["function_call_seconds"]
        for name in ("download", "copy"):
            row[name] = max(end - start for phase, start, end in own if phase == name)
        print(json.dumps(row), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--spares", type=int, default=1)
    options = parser.parse_args()
    for seed in options.seeds:
        for variant in options.variants:
            measure_variant(variant, seed, options.spares)


if __name__ == "__main__":
    main()
