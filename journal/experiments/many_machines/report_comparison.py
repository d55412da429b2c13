"""Prints C, L, R and the projected lost time of runs of run_stepmark.py and run_peer.py.

Usage: python report_comparison.py DIRECTORY

DIRECTORY has the gathered results of each run in SYSTEM-NUMBER. Both systems' C is that of
`stepmark bench-report`. report_run.py has the effective L.
"""

import json
import math
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import fmean

import xxhash

from stepmark.bench import cost
from stepmark.bench.model import compute_expected_output
from stepmark.bench.recovery import describe_fault
from stepmark.bench.run_log import Period, RunLog, read_run_log
from stepmark.bench.timing import Fault

SECONDS_BETWEEN_FAILURES = 10_800
cost.WARM_UP_CHECKPOINTS = 2


def read_peer_run(directory):
    """Return the log, the periods, R by kind of fault, and a description of the output."""
    events = defaultdict(list)
    for path in directory.rglob("events.jsonl"):
        for event in map(json.loads, path.read_text().split("\n")[:-1]):
            events[event["name"]].append(event)

    def group_values(name, field):
        groups = defaultdict(list)
        for event in events[name]:
            groups[event["attempt"], event["step"]].append(event[field])
        return dict(sorted(groups.items()))

    boundaries, work = group_values("boundary", "time"), group_values("work", "cpu_seconds")
    periods = [
        Period(*key, fmean(ends) - fmean(times), fmean(ends), max(work[key]), [])
        for key, times in boundaries.items()
        if (ends := boundaries.get((key[0], key[1] + 1)))
    ]
    rates = group_values("commit", "rate")
    commits = [
        {"event": "commit", "generation": key[0], "step": key[1], "time": min(times), "held": False}
        | {"commit_latency_seconds": min(times) - min(boundaries[key])}
        | {"mode": f"{rates[key][0]:g} MB/s" if rates[key][0] else "unpaced"}
        for key, times in group_values("commit", "time").items()
    ]
    faults = [Fault("kill-worker", float(p.read_text())) for p in directory.rglob("fault-time")]
    resume_times = [max(times) for (attempt, _), times in boundaries.items() if attempt]
    recoveries = {f.kind: time - f.time for f, time in zip(faults, resume_times, strict=False)}
    digests = sorted((event["rank"], event["digest"]) for event in events["finished"])
    output = f"{xxhash.xxh3_64_hexdigest(json.dumps(digests).encode())} of {len(digests)} ranks"
    return RunLog([], [], [], faults, commits), periods, recoveries, output


def read_stepmark_run(directory):
    """Return the same as read_peer_run."""
    log = read_run_log(directory)
    periods = log.compute_periods()
    for commit in log.select_events("commit"):
        commit["mode"] = "gated" if commit.get("gated_bytes") else "ungated"
    recoveries = {f.kind: describe_fault(log, periods, f)["recovery_seconds"] for f in log.faults}
    for previous, commit in pairwise(log.select_events("commit")):
        if commit.get("on_demand"):  # Its snapshot ends the last cycle of the failed generation.
            commit["generation"] = previous["generation"]
    content = b"".join(path.read_bytes() for path in directory.rglob("output"))
    output = xxhash.xxh3_64_hexdigest(content) if content else "MISSING"
    if content and log.copies:  # Only the synthetic job times a copy, and only it has a model.
        expected = compute_expected_output(log.starts[0].spec, log.starts[0].world_size)
        output += ", equal to the model's" if content == expected else ", NOT THE MODEL'S"
    return log, periods, {kind: value for kind, value in recoveries.items() if value}, output


def print_figures(cycles, recovery_seconds):
    modes = sorted({cycle.commit["mode"] for cycle in cycles})
    for selection in [[mode] for mode in modes] + [modes] * (len(modes) > 1):
        selected = [cycle for cycle in cycles if cycle.commit["mode"] in selection]
        delays = [cycle.compute_delay("raw") for cycle in selected]
        latency = fmean(cycle.commit["commit_latency_seconds"] for cycle in selected)
        fraction = math.sqrt(2 * max(0, fmean(delays)) / SECONDS_BETWEEN_FAILURES)
        fraction += (latency + recovery_seconds) / SECONDS_BETWEEN_FAILURES
        print(
            f"  {' and '.join(selection)}: lost time at p = 1 {fraction:.2%}, L {latency:.1f},"
            f" R {recovery_seconds:.1f}, C of each",
            *(f"{delay:.2f}" for delay in delays),
        )
        figures = []
        for kind in cost.DURATIONS if selected[0].busy[0].ranks else ("raw", "drift_corrected"):
            mean, interval = cost.estimate_mean([cycle.compute_delay(kind) for cycle in selected])
            figures.append(
                f"{kind} {mean:.2f} ± {interval[1] - mean if interval else math.nan:.2f}"
            )
        print("    C:", ", ".join(figures))


def main(root):
    system_cycles, system_recoveries = defaultdict(list), defaultdict(list)
    for directory in sorted(root.iterdir()):
        system = directory.name.rpartition("-")[0]
        if not system.startswith("peer") and not any(directory.rglob("timing-*")):
            print(f"{directory.name}: no timing files")
            continue
        read_run = read_peer_run if system.startswith("peer") else read_stepmark_run
        log, periods, recoveries, output = read_run(directory)
        cycles = cost.find_cycles(log, periods)
        step_seconds = fmean([p.seconds for cycle in cycles for p in cycle.baseline] or [math.nan])
        print(
            f"{directory.name}: output {output}; quiet step {step_seconds:.2f};",
            f"{len({period.generation for period in periods})} generations;",
            f"{len(log.select_events('abort'))} aborts; R",
            *(f"{kind} {seconds:.1f}" for kind, seconds in recoveries.items()),
        )
        recovery = recoveries.get("lose-machine", recoveries.get("kill-worker"))
        print_figures(cycles, recovery or math.nan)
        system_cycles[system] += cycles
        system_recoveries[system] += [recovery] if recovery else []
    for system, cycles in system_cycles.items():
        print(f"{system}, all runs:")
        print_figures(cycles, fmean(system_recoveries[system] or [math.nan]))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
