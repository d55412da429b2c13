"""Alternates `stepmark bench` between source trees, and prints each fault's R beside its commit.

Usage: python recovery_overlap.py NAME=SOURCE_DIRECTORY... -- BENCH_FLAGS
Run it in a network namespace whose loopback tc limits. See journal/recovery-overlap.md.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

RUN_COUNT = 3


def run_bench(source_directory, seed, flags):
    """Return the faults of the report, and the leader's events."""
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "stepmark", "bench", "--dir", directory, "--keep-files"]
        output = subprocess.check_output(
            [*command, "--seed", str(seed), *flags],
            env=os.environ | {"PYTHONPATH": source_directory},
            stderr=subprocess.DEVNULL,
        )
        lines = next(Path(directory).rglob("events.jsonl")).read_text().splitlines()
    return json.loads(output)["faults"], list(map(json.loads, lines))


def describe_fault(fault, events):
    end_time = fault["time"] + fault["recovery_seconds"]
    events = [event for event in events if fault["time"] < event["time"] < end_time]
    commits = [event for event in events if event["event"] == "commit" and event.get("on_demand")]
    assignment_time = max(event["time"] for event in events if event["event"] == "assignment")
    kind = fault["kind"] + ("+adoption" if any(commit.get("adopted") for commit in commits) else "")
    return (
        f"{kind} of rank {fault['rank']}: R {fault['recovery_seconds']:.2f},"
        f" commit {sum(commit['commit_latency_seconds'] for commit in commits):.2f},"
        f" after the assignment {end_time - assignment_time:.2f}"
    )


def main():
    separator = sys.argv.index("--")
    for seed in range(RUN_COUNT):
        for name, source_directory in (text.split("=") for text in sys.argv[1:separator]):
            faults, events = run_bench(source_directory, seed, sys.argv[separator + 1 :])
            for fault in faults:
                print(name, seed, describe_fault(fault, events), flush=True)


if __name__ == "__main__":
    main()
