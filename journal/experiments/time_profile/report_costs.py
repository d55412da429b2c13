"""Prints what each upload of a many-machine run cost: python report_costs.py RESULTS_DIRECTORY [RECOVERY_SECONDS]

An upload's busy steps are those from its snapshot to its commit. Its baseline is the mean of the quiet steps on each side,
up to the neighbouring uploads, interpolated to its middle. Steps with a local snapshot, the steps after those, steps during
repairs and each generation's first two are not quiet. All costs include the snapshot's pause.

raw       The busy steps' time beyond the baseline. It is unbiased.
arrivals  The same without the lead of the last rank over the one at the 99th percentile, which is most of the noise.
          It omits a delay of only the last 1% of the ranks. It is the sum of `tail`, that percentile's, and `exchange`.
leader    The leader's estimate for that mode in the commit event, from earlier uploads.
+-        95% intervals. An upload's assumes independent steps, so it is too narrow. A mode's is from its uploads' spread.
"""

import math
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from report_time import Run

SECONDS_BETWEEN_FAILURES = 10_800
RECOVERY_SECONDS = 15.0
"""R of the projection, unless the second argument gives it."""
MAX_BASELINE_STEPS = 16
T_QUANTILES = (math.nan, 12.71, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26, 2.23)
COLUMNS = ("raw", "arrivals", "tail", "exchange", "mean rank")


def measure_steps(run):
    """Return each step's start time, end time and values of COLUMNS, by generation and step."""
    steps = defaultdict(dict)
    for start_time, end_time, ranks, arrivals in run.iterate_periods():
        entry, times = next(iter(ranks.values())), sorted(arrivals.values(), reverse=True)
        seconds, tail = end_time - start_time, times[min(len(times) - 1, math.ceil(len(times) / 100))]
        values = (seconds, seconds - times[0] + tail, tail, seconds - times[0], np.mean(times))
        steps[entry["generation"]][entry["step"]] = (start_time, end_time, np.array(values))
    return steps


def compare_steps(steps, busy, baselines):
    """Return the busy steps' values beyond their baseline, and the half-widths of their intervals."""
    sides = [side for side in baselines if side]
    if not busy or sum(map(len, sides)) < 3:
        return None
    tables = [np.array([steps[step][2] for step in side]) for side in sides]
    distances = np.array([abs(np.mean(side) - np.mean(busy)) for side in sides])
    weights = distances[::-1] / distances.sum()
    baseline = sum(weight * table.mean(0) for weight, table in zip(weights, tables, strict=True))
    variance = len(busy) + len(busy) ** 2 * sum(weight**2 / len(side) for weight, side in zip(weights, sides, strict=True))
    return sum(steps[step][2] - baseline for step in busy), 2 * np.concatenate(tables).std(0, ddof=1) * math.sqrt(variance)


def iterate_costs(run):
    """Yield the event, the mode, the busy step count and the result of compare_steps for each upload and local snapshot."""
    repairs = np.array([(span["start"], span["end"]) for span in run.spans if span["name"] == "repair"]).reshape(-1, 2)
    for generation, steps in measure_steps(run).items():
        events = [e for e in run.events if e["event"] in ("commit", "snapshot") and e["generation"] == generation]
        events.sort(key=lambda event: event["step"])
        uploads = [[s for s in steps if s >= e["step"] and steps[s][0] < e["time"]] for e in events if e["event"] == "commit"]
        uploading = {step for busy in uploads for step in busy}
        repairing = {s for s, (start, end, _) in steps.items() if ((repairs[:, 0] < end) & (repairs[:, 1] > start)).any()}
        sealing = {event["step"] + offset for event in events for offset in (0, 1)}
        quiet = sorted(steps.keys() - uploading - repairing - sealing - {min(steps)})
        for event in events:
            is_local, first = event["event"] == "snapshot", event["step"]
            busy = [s for s in steps if s >= first and (steps[s][0] < event["time"] or s <= first + 1)]
            is_complete = busy and not event.get("held") and event["time"] <= steps[max(steps)][1]
            if not is_complete or repairing & set(busy) or (is_local and uploading & set(busy)):
                continue
            start = max((step for step in uploading if step < first), default=-1)
            end = min((step for step in uploading if step > busy[-1]), default=math.inf)
            before, after = [s for s in quiet if start < s < first], [s for s in quiet if busy[-1] < s < end]
            mode = "local" if is_local else "gated" if event["gated_bytes"] or event["gated_seconds"] else "paced"
            yield event, mode, len(busy), compare_steps(steps, busy, (before[-MAX_BASELINE_STEPS:], after[:MAX_BASELINE_STEPS]))


def compute_interval(values):
    """Return the mean, and the half-width of its 95% interval."""
    count = len(values)
    quantile = T_QUANTILES[count - 1] if count <= len(T_QUANTILES) else 1.96 + 2.7 / (count - 1)
    return np.mean(values), quantile * np.std(values, ddof=min(1, count - 1)) / math.sqrt(count)


def project_lost_percent(cost, latency, recovery_seconds):
    return 100 * (math.sqrt(2 * max(0.0, cost) / SECONDS_BETWEEN_FAILURES) + (latency + recovery_seconds) / SECONDS_BETWEEN_FAILURES)


def print_mode(mode, rows, recovery_seconds):
    latency, latency_error = compute_interval([event["commit_latency_seconds"] for event, _ in rows])
    print(f"\n{mode}: {len(rows)} samples, L {latency:.1f} +- {latency_error:.1f} s")
    for index, name in enumerate(COLUMNS):
        mean, error = compute_interval([values[index] for _, values in rows])
        line = f"  {name:10}{mean:6.2f} +- {error:.2f} s"
        if mode != "local" and name in ("raw", "arrivals"):
            low, middle, high = (project_lost_percent(mean + sign * error, latency, recovery_seconds) for sign in (-1, 0, 1))
            line += f"; lost time {middle:.2f}%" + (f" ({low:.2f} to {high:.2f}%)" if len(rows) > 1 else "")
        print(line)
    if mode != "local":
        cost = rows[-1][0]["checkpoint_cost_seconds"]
        print(
            f"  {'leader':10}{cost:6.2f} s at its last commit; lost time {project_lost_percent(cost, latency, recovery_seconds):.2f}%"
        )


def main():
    run, samples = Run(Path(sys.argv[1])), defaultdict(list)
    recovery_seconds = float(sys.argv[2]) if len(sys.argv) > 2 else RECOVERY_SECONDS
    print("generation  step  mode  allowed     L  steps          raw     arrivals  leader")
    for event, mode, step_count, result in iterate_costs(run):
        costs = "".join(f"{result[0][i]:6.2f} +-{result[1][i]:4.1f}" for i in (0, 1)) if result else f"{'no baseline':>26}"
        print(
            f"{event['generation']:10}{event['step']:6}  {mode}{event.get('gated_seconds', 0):8.0f}"
            f"{event['commit_latency_seconds']:6.1f}{step_count:7}{costs}{event['checkpoint_cost_seconds']:8.2f}"
        )
        if result:
            samples[mode].append((event, result[0]))
    for mode, rows in sorted(samples.items()):
        print_mode(mode, rows, recovery_seconds)
    print(f"\nThe lost time is projected for p = 1, M = {SECONDS_BETWEEN_FAILURES} s and R = {recovery_seconds:g} s.")
    for span in sorted((span for span in run.spans if span["name"] == "estimate"), key=lambda span: span["start"]):
        gated, paced = ("none" if span[mode] is None else f"{span['pause'] + span[mode]:.2f} s" for mode in ("gated", "paced"))
        print(f"At {span['start'] - run.origin:.0f} s the leader preferred {span['preferred']}; its C: gated {gated}, paced {paced}")


if __name__ == "__main__":
    main()
