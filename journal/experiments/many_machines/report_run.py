"""Prints C, the effective L, each interruption's cost and the lost time of run_stepmark.py's runs.

Usage: python report_run.py [--outside-faults] GATHERED_DIRECTORY...

It has the figures of `stepmark bench-report`, also for the jobs of fsdp_job.py. Those have no
model, so compare their output's digest with that of a run without faults.

With --outside-faults, each loss of a machine that no fault of the script explains is a fault of
the kind `outside`, such as a partition. It is dated at the machine's last report, which is up to
one heartbeat too early. The printed --fault options give `stepmark bench-report` the same faults.
The loss of the leader's machine is not inferred, because its successor cannot date it.
"""

import argparse
import json
from pathlib import Path

import xxhash

from stepmark.bench.model import compute_expected_output, describe_difference
from stepmark.bench.report import summarize_log
from stepmark.bench.run_log import read_run_log
from stepmark.bench.timing import Fault

SECONDS_BETWEEN_FAILURES = 10_800
MATCH_SECONDS = 3


def format_value(value):
    if isinstance(value, dict):
        items = (f"{key} {format_value(item)}" for key, item in value.items() if key != "delays")
        return f"({', '.join(items)})"
    if isinstance(value, list | tuple):
        return f"[{' '.join(map(format_value, value))}]"
    return f"{value:.4g}" if isinstance(value, float) else str(value)


def describe_output(directory, log):
    content = b"".join(path.read_bytes() for path in directory.rglob("output"))
    digest = xxhash.xxh3_64_hexdigest(content) if content else "MISSING"
    if not (content and any(step.peak_rss_bytes for step in log.steps)):  # Not the synthetic job.
        return digest
    expected = compute_expected_output(log.starts[0].spec, log.starts[0].world_size)
    difference = describe_difference(content, expected)
    return f"{digest}, " + (f"NOT THE MODEL'S: {difference}" if difference else "the model's")


def infer_outside_faults(log):
    faults = []
    for event in log.select_events("failure"):
        fault_time = event["time"] - event["detection_seconds"]
        start_time, known = fault_time - MATCH_SECONDS, [*log.faults, *faults]
        is_explained = any(start_time <= fault.time <= event["time"] for fault in known)
        if event["cause"] == "lost" and not is_explained:
            faults.append(Fault("outside", fault_time))
    return faults


def print_run(directory, has_outside_faults=False):
    log = read_run_log(directory)
    if has_outside_faults:
        faults = infer_outside_faults(log)
        print("inferred:", *(f"--fault {fault.kind}:{fault.time:.3f}" for fault in faults))
        log = read_run_log(directory, faults)
    report = summarize_log(log, SECONDS_BETWEEN_FAILURES)
    print(f"{directory}: {report['label']}; output {describe_output(directory, log)}")
    names = ("workers", "ranks_observed", "generations", "commits", "aborts")
    print("  run:", format_value({name: report[name] for name in names}), len(log.faults), "faults")
    peaks = [
        max(json.loads(path.read_text()).values(), default=0)
        for path in directory.rglob("memory.json")
    ]
    print("  peak MB of a machine:", max(peaks, default=None))
    for name in ("step", "pause", "commit_latency", "observed_lost_time"):
        print(f"  {name}:", format_value(report[name]))
    for name in (
        "checkpoint_cost",
        "snapshot_cost",
        "interruptions_by_kind",
        "projected_lost_time",
    ):
        for key, value in (report[name] or {}).items():
            print(f"  {name}.{key}:", format_value(value))
    if report["checkpoint_cost"]:
        print(
            "  first raw samples of C:",
            format_value(report["checkpoint_cost"]["raw"]["delays"][:60]),
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--outside-faults", action="store_true")
    arguments = parser.parse_args()
    for path in arguments.directories:
        print_run(path, arguments.outside_faults)
