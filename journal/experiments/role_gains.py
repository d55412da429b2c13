"""Summarizes a run with role_variants: step times by generation, and C by placement.

Usage: python journal/experiments/role_gains.py LOG_DIRECTORY
"""

import json
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median, stdev


def read_lines(pattern):
    paths = Path(sys.argv[1]).rglob(pattern)
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def read_steps():
    """Return each step's generation, number, start time, duration, and the work of its ranks."""
    entries = defaultdict(list)
    for entry in read_lines("timing-*.jsonl"):
        if entry["type"] == "step":
            entries[entry["generation"], entry["step"]].append(entry)
    for (generation, number), ranks in sorted(entries.items()):
        seconds = [e["end_time"] - e["begin_time"] + e["between_seconds"] for e in ranks]
        yield {
            "generation": generation,
            "number": number,
            "time": median(e["begin_time"] for e in ranks),
            "seconds": median(seconds),
            "work": [s - e["exchange_seconds"] for s, e in zip(seconds, ranks, strict=True)],
        }


def main():
    steps, commits, spare_count = list(read_steps()), [], 0
    for event in read_lines("events.jsonl"):
        spare_count = event.get("spare_count", spare_count)
        if event["event"] == "commit":
            commits.append(event | {"spare_count": spare_count})
    costs, quiet_steps = defaultdict(list), defaultdict(list)
    quiet_steps[1] = steps[1 : commits[0]["step"]]
    for commit, following in pairwise(commits):
        numbers = range(commit["step"], 0 if commit["held"] else following["step"])
        own = [
            s for s in steps if s["generation"] == commit["generation"] and s["number"] in numbers
        ]
        busy = [s for s in own if s["time"] < commit["time"]]
        if quiet := own[len(busy) :]:
            quiet_steps[commit["generation"]] += quiet
            cost = fmean(s["seconds"] for s in busy) - fmean(s["seconds"] for s in quiet)
            delay = fmean(fmean(s["work"]) for s in busy) - fmean(fmean(s["work"]) for s in quiet)
            costs[commit["spare_count"]].append((cost * len(busy), delay * len(busy)))
    for generation, quiet in quiet_steps.items():
        seconds, work = fmean(s["seconds"] for s in quiet), fmean(median(s["work"]) for s in quiet)
        print(f"generation {generation}: quiet step {seconds:.3f} s, median work {work:.3f} s")
    for count, samples in costs.items():
        for name, values in zip(
            ("C", "mean rank's delay"), zip(*samples, strict=True), strict=True
        ):
            error = stdev(values) / len(values) ** 0.5
            print(f"{count} spares, n={len(values)}: {name} {fmean(values):.2f} s, SE {error:.2f}")


if __name__ == "__main__":
    main()
