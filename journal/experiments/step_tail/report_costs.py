"""Prints what sending costs a starved source, and where the last ranks' CPU time goes.

Usage: PYTHONPATH=../time_profile python report_costs.py RESULTS_DIRECTORY
"""

import sys
from pathlib import Path

import numpy as np
from report_time import Run

PART_MEGABYTES, SLOW_RANK_COUNT = 400, 40


def get_arrivals(periods):
    return np.array([[arrivals[rank] for rank in sorted(arrivals)] for *_, arrivals in periods])


def print_sending_costs(run, periods, kinds):
    """Slow machines receive no fragments of a paced upload, so their delay is that of sending."""
    for start in (i for i in range(6, len(periods)) if kinds[i] == "paced upload" != kinds[i - 1]):
        end = next((i for i in range(start, len(periods)) if kinds[i] != "paced upload"), len(periods))
        if end - start < 2:  # The job waited for this commit.
            continue
        end += periods[end][1] - periods[end][0] > 2 * (periods[start - 1][1] - periods[start - 1][0])
        quiet = get_arrivals(periods[start - 3 : start] + periods[end : end + 3]).mean(0)
        delays, rows = (get_arrivals(periods[start:end]) - quiet).sum(0), []
        for rank in np.argsort(-get_arrivals(periods[start - 6 : start - 3]).mean(0))[:SLOW_RANK_COUNT]:
            usage = run.measure_usage(periods[start][2][rank]["machine"], periods[start][0], periods[end - 1][1])
            if usage["received_kib"] / 976.6 < 100:
                rows.append((delays[rank], usage["sent_kib"] / 976.6, quiet[rank] / np.median(quiet)))
        delay, megabytes, slowness = np.mean(rows, 0)
        print(
            f"{len(rows)} ranks of slowness {slowness:.2f} lost {delay:.2f} s for {megabytes:.0f} MB:",
            f"send_seconds {delay / slowness * PART_MEGABYTES / megabytes:.2f}",
        )


def print_last_ranks(run, periods):
    rows = []
    for start_time, end_time, ranks, arrivals in periods:
        entry = ranks[max(arrivals, key=arrivals.get)]
        usage = run.measure_usage(entry["machine"], start_time, end_time)
        names = ("steal", "agent", "storage", "relay", "launcher", "coordinator")
        rows.append(
            {k: entry[k] for k in ("work_seconds", "work_cpu_seconds", "between_seconds")} | {k: usage[k] / 100 for k in names}
        )
    print("the last rank:", {name: round(float(np.mean([row[name] for row in rows])), 2) for name in rows[0]})
    lost = np.array([[r[k]["work_seconds"] - r[k]["work_cpu_seconds"] for k in sorted(r)] for _, _, r, _ in periods])
    arrivals, total = get_arrivals(periods), sum(end_time - start_time for start_time, end_time, *_ in periods)
    for share in (0.1, 0.2, 0.35, 1):
        saved = (arrivals.max(1) - (arrivals - share * lost).max(1)).sum()
        print(f"{share:.0%} less time without a core: steps are {saved / total:.1%} shorter")


if __name__ == "__main__":
    run = Run(Path(sys.argv[1]))
    periods = list(run.iterate_periods())
    kinds = [run.classify_period(*period[:2]) for period in periods]
    print_sending_costs(run, periods, kinds)
    print_last_ranks(run, [period for period, kind in zip(periods, kinds, strict=True) if kind not in ("paced upload", "repair")])
