"""Prints when each phase of a recovery ended, in median seconds after the fault.

Usage: python report_phases.py RESULTS...
Each RESULTS is from random_faults.py or run_stepmark.py. See journal/projection-check.md.
"""

import statistics
import sys
from collections import defaultdict
from pathlib import Path

from stepmark.bench.recovery import group_starts
from stepmark.bench.run_log import read_run_log

PHASES = ("failure", "drain", "generation", "commit", "assignment", "step")


def collect_recoveries(log, recoveries):
    """A commit before the first step, and the loss of the leader, make a kind of their own."""
    for fault in log.faults:
        groups = (group for group in group_starts(log) if min(s.time for s in group) > fault.time)
        if not (starts := next(groups, None)):
            continue
        end_time = max(start.time for start in starts)
        events = [event for event in log.events if fault.time < event["time"] <= end_time]
        seconds = {event["event"]: event["time"] - fault.time for event in events}
        kind = fault.kind + "+commit" * ("commit" in seconds)
        kind += "+leader" * any(event.get("cause") == "coordinator" for event in events)
        recoveries[kind].append(seconds | {"step": end_time - fault.time})


def main():
    recoveries = defaultdict(list)
    for argument in sys.argv[1:]:
        collect_recoveries(read_run_log(Path(argument)), recoveries)
    for kind, rows in sorted(recoveries.items()):
        samples = {name: [row[name] for row in rows if name in row] for name in PHASES}
        medians = (f"{name} {statistics.median(v):.3f}" for name, v in samples.items() if v)
        print(f"{kind} ({len(rows)}):", *medians, f"mean {statistics.fmean(samples['step']):.3f}")


if __name__ == "__main__":
    main()
