"""Prints what each fault, awaited commit and repair cost: python report_faults.py RESULTS_DIRECTORY...

Each directory is one run, as for report_time.py. It also checks the answers that watch_job.py logged.
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np
import xxhash
from stepmark.bench.model import compute_expected_output
from stepmark.bench.spec import JobSpec

from report_time import Run, format_tail, read_entries

GROUP_SECONDS = 3
"""Faults of one kind within this time are one event."""


def group_faults(faults):
    groups = []
    for fault in (fault for fault in faults if fault["kind"] != "notice-expired"):
        if groups and groups[-1][0]["kind"] == fault["kind"] and fault["time"] - groups[-1][0]["time"] < GROUP_SECONDS:
            groups[-1].append(fault)
        else:
            groups.append([fault])
    return groups


def describe_recovery(run, fault_time, end_time):
    """R ends when the last rank begins a step. A repeated step had ended on all ranks before."""
    texts, previous_time = [], fault_time
    for generation in sorted({start["generation"] for start in run.starts if fault_time < start["time"] < end_time}):
        starts = [start for start in run.starts if start["generation"] == generation]
        step, begin_time = starts[0]["step"], max(start["time"] for start in starts)
        earlier = [(s, ranks) for (g, s), ranks in run.steps.items() if g < generation]
        repeated_count = max(0, earlier[-1][0] + 1 - step) if earlier else 0
        last_end_time = max(entry["end_time"] for entry in earlier[-1][1].values()) if earlier else previous_time
        first = run.steps.get((generation, step))
        first_seconds = max(entry["end_time"] for entry in first.values()) - begin_time if first else np.nan
        texts.append(
            f"R {begin_time - fault_time:.1f} s, no step for {begin_time - last_end_time:.1f} s,"
            f" {repeated_count} repeated, first step {first_seconds:.1f} s"
        )
    return "; then ".join(texts) or "no new generation"


def print_faults(run, directory, periods):
    groups, notices = group_faults(run.faults), list(read_entries(directory, "notices.jsonl"))
    quiet_seconds = np.mean([end - start for kind, start, end in periods if kind == "quiet"])
    print(f"quiet step {quiet_seconds:.2f} s")
    for group, end_time in zip(groups, [group[0]["time"] for group in groups[1:]] + [np.inf], strict=False):
        time = group[0]["time"]
        print(f"{time - run.origin:.0f} s, {len(group)} x {group[0]['kind']}: {describe_recovery(run, time, end_time)}")
        if served := [notice for notice in notices if abs(notice["start"] - time) < GROUP_SECONDS]:
            codes = dict(Counter(notice["exit_code"] for notice in served))
            print("  commands exit after", format_tail([notice["end"] - time for notice in served]), "with", codes)
        if repairs := run.select_spans("repair", time, end_time):
            steps = [end - start for kind, start, end in periods if kind == "repair" and time < start < end_time]
            print(
                f"  {len(repairs)} repairs of {sum(span['bytes'] for span in repairs) / 1e9:.1f} GB end after"
                f" {max(span['end'] for span in repairs) - time:.0f} s; {len(steps)} steps lose"
                f" {sum(steps) - len(steps) * quiet_seconds:.1f} s"
            )
        window = [end - start for _, start, end in periods if time < start and end < min(end_time, time + 75)]
        traffic = sum(run.measure_usage(machine, time, min(end_time, time + 75))["sent_kib"] for machine in run.samples)
        print(f"  in the next 75 s or less: {len(window)} steps of {np.mean(window or np.nan):.2f} s, {traffic / 976_562:.0f} GB sent")


def print_awaited_commits(run):
    for event in run.events:
        if event["event"] == "commit" and (event["held"] or event.get("on_demand")):
            kind = "in a recovery" if event.get("on_demand") else "held"
            print(
                f"{event['time'] - run.origin:.0f} s, commit of step {event['step']}, {kind}: {event['commit_latency_seconds']:.1f} s"
            )


def print_answers(run, directory):
    start = run.starts[0]
    expected = compute_expected_output(JobSpec(**start["spec"]), start["world_size"])
    print("the output equals the model's:", [path.read_bytes() == expected for path in directory.rglob("output")])
    lines, calls = expected.splitlines(True), list(read_entries(directory, "calls.jsonl"))
    rank_line_count = len(lines) // start["world_size"]
    for name in sorted({call["name"] for call in calls}):
        group = [call for call in calls if call["name"] == name]
        print(f"{len(group)} x {name}:", format_tail([call["end"] - call["start"] for call in group]))
        for call in (call for call in group if call["exit_code"]):
            print(f"  {call['start'] - run.origin:.0f} s: exit {call['exit_code']}, {call['error']!r}")
    for call in (call for call in calls if "digest" in call):
        step_count = call["line_count"] // start["world_size"]
        prefix = b"".join(line for index, line in enumerate(lines) if index % rank_line_count < step_count)
        if xxhash.xxh3_64_hexdigest(prefix) != call["digest"]:
            print(f"  {call['start'] - run.origin:.0f} s: THE OUTPUT OF {step_count} STEPS IS NOT THE MODEL'S")
    previous = None
    for call in (call for call in calls if "state" in call):
        if (current := (call["state"], call["redundancy"], call["newest_redundancy"])) != previous:
            print(f"  {call['end'] - run.origin:.0f} s: %s, redundancy %s, of the newest %s" % current)
        previous = current


if __name__ == "__main__":
    for directory in map(Path, sys.argv[1:]):
        run = Run(directory)
        print(f"== {directory.name}")
        print_faults(run, directory, [(run.classify_period(start, end), start, end) for start, end, *_ in run.iterate_periods()])
        print_awaited_commits(run)
        print_answers(run, directory)
