"""Prints the figures of one run of run_peer.py, by the method of `stepmark bench-report`.

Usage: python report_peer.py GATHERED_RESULTS GATHERED_RESULTS_OF_A_FAILURE_FREE_RUN
"""

import json
import sys
from pathlib import Path
from statistics import fmean, median

from stepmark.bench import cost
from stepmark.bench.report import round_metrics
from stepmark.bench.run_log import Period, RunLog
from stepmark.bench.timing import Fault

cost.WARM_UP_CHECKPOINTS = 2  # The baseline reuses its one buffer and two files from then on.


def read_events(directory, name):
    paths = directory.rglob("events.jsonl")
    events = (json.loads(line) for path in paths for line in path.read_text().splitlines())
    return [event for event in events if event["name"] == name]


def group_values(directory, name, field):
    """Return the ranks' values by (attempt, step)."""
    groups = {}
    for event in read_events(directory, name):
        groups.setdefault((event["attempt"], event["step"]), []).append(event[field])
    return dict(sorted(groups.items()))


def read_digests(directory):
    return {event["rank"]: event["digest"] for event in read_events(directory, "finished")}


def main(directory, reference):
    boundaries = group_values(directory, "boundary", "time")
    work = group_values(directory, "work", "cpu_seconds")
    periods = [
        Period(*key, fmean(ends) - fmean(times), fmean(ends), max(work[key]), [])
        for key, times in boundaries.items()
        if (ends := boundaries.get((key[0], key[1] + 1)))
    ]
    commits = [
        {"event": "commit", "generation": attempt, "step": step, "time": min(times), "held": False}
        for (attempt, step), times in group_values(directory, "commit", "time").items()
    ]
    [fault] = [Fault("kill", float(path.read_text())) for path in directory.rglob("fault-time")]
    cycles = cost.find_cycles(RunLog([], [], [], [fault], commits), periods)
    commit_times = {(c.commit["generation"], c.commit["step"]): c.commit["time"] for c in cycles}
    quiet = [period for cycle in cycles for period in cycle.quiet]
    pauses, digests = group_values(directory, "pause", "seconds"), read_digests(directory)
    resume_times = next(times for (attempt, _), times in boundaries.items() if attempt)
    report = {
        "correct": len(digests) == len(resume_times) and digests == read_digests(reference),
        "step_seconds": median(period.seconds for period in quiet),
        "work_seconds": median(median(work[p.generation, p.step]) for p in quiet),
        "pause_seconds": median(median(pauses[key]) for key in commit_times),
        "commit_latency": median(t - min(boundaries[key]) for key, t in commit_times.items()),
        "recovery_seconds": max(resume_times) - fault.time,
        "import_seconds": max(e["time"] for e in read_events(directory, "imported")) - fault.time,
    }
    for kind in ("raw", "drift_corrected"):
        delays = [cycle.compute_delay(kind) for cycle in cycles]
        report[kind] = {"mean_and_interval_95": cost.estimate_mean(delays), "delays": delays}
    print(json.dumps(round_metrics(report)))
    return 0 if report["correct"] else 1


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])))
