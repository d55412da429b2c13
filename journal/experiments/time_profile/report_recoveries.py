"""Prints the timeline of each recovery of a many-machine run: python report_recoveries.py RESULTS_DIRECTORY

Times are seconds from the leader's `generation` event. Triples are the times of half of the ranks, 90% and the last one.
"""

import sys
from pathlib import Path

import numpy as np

from report_time import Run, format_tail

LEADER_EVENTS = ("failure", "drain", "move", "trial", "commit", "assignment", "running")


def print_recovery(run, generation, origin_time, starts):
    end_time = max(start["time"] for start in starts)
    entries = [(fault["time"], fault["kind"]) for fault in run.faults if origin_time - 8 < fault["time"] < origin_time]
    entries += [
        (event["time"], event["event"])
        for event in run.events
        if event["event"] in LEADER_EVENTS and origin_time - 3 < event["time"] < end_time + 1
    ]
    print(f"generation {generation}:", ", ".join(f"{name} {time - origin_time:.2f}" for time, name in sorted(entries)))
    machines = {start["machine"] for start in starts}
    for name in ("upload", "read_back", "restore"):
        spans = run.select_spans(name, origin_time - 1, end_time)
        if spans := [span for span in spans if name == "read_back" or span["machine"] in machines]:
            begins, ends = (format_tail([span[key] - origin_time for span in spans]) for key in ("start", "end"))
            print(f"  {len(spans)} x {name}: begin {begins}, end {ends}")
    print("  function called", format_tail([start["call_time"] - origin_time for start in starts]))
    for start in sorted(starts, key=lambda start: start["call_time"])[-2:]:
        print(f"    rank {start['rank']} on {start['machine']}: {start['call_time'] - origin_time:.2f}")
    print("  first step begins", format_tail([start["time"] - origin_time for start in starts]))
    for step in range(starts[0]["step"], starts[0]["step"] + 3):
        if ranks := run.steps.get((generation, step)):
            entries = list(ranks.values())
            print(
                f"  step {step}: work {format_tail([entry['work_seconds'] for entry in entries])},"
                f" time before it {format_tail([entry['between_seconds'] for entry in entries])},"
                f" exchange ends {np.median([entry['exchange_end_time'] for entry in entries]) - origin_time:.2f}"
            )


if __name__ == "__main__":
    run = Run(Path(sys.argv[1]))
    for event in (event for event in run.events if event["event"] == "generation"):
        if starts := [start for start in run.starts if start["generation"] == event["generation"]]:
            print_recovery(run, event["generation"], event["time"], starts)
