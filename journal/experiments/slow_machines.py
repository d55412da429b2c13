"""Prints C of one run with placement_variants, with and without slow machines avoided.

Usage, from the repository root: python -m journal.experiments.slow_machines LOG_DIRECTORY
"""

import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median

from stepmark.bench.cost import estimate_mean, find_cycles
from stepmark.bench.run_log import read_run_log


def compute_rank_delays(cycle):
    def collect(periods):
        seconds = defaultdict(list)
        for step in (step for period in periods for step in period.ranks):
            seconds[step.rank].append(step.work_seconds + step.end_time - step.exchange_end_time)
        return seconds

    busy, quiet = collect(cycle.busy), collect(cycle.baseline)
    return {rank: sum(busy[rank]) - len(busy[rank]) * fmean(quiet[rank]) for rank in busy}


def main():
    log = read_run_log(Path(sys.argv[1]))
    # A commit reports the placement of the next checkpoint.
    slow_counts = {
        commit["time"]: previous["slow_machine_count"]
        for previous, commit in pairwise(log.select_events("commit"))
        if previous["generation"] == commit["generation"]
    }
    cycles, groups = find_cycles(log, log.compute_periods()), defaultdict(list)
    work = defaultdict(list)
    for cycle in cycles:
        groups[slow_counts.get(cycle.commit["time"], 0)].append(cycle)
        for step in (step for period in cycle.quiet for step in period.ranks):
            work[step.rank].append(step.work_seconds)
    ranks = sorted(work, key=lambda rank: median(work[rank]))
    print("work of each rank", [round(median(work[rank]), 2) for rank in ranks])
    for slow_count, group in sorted(groups.items()):
        delays = [cycle.compute_delay("raw") for cycle in group]
        latency = median(cycle.commit["commit_latency_seconds"] for cycle in group)
        print(f"{slow_count} slow machines: L {latency:.1f}, C {estimate_mean(delays)}")
        print("  each checkpoint", [round(delay, 2) for delay in delays])
        rank_delays = [compute_rank_delays(cycle) for cycle in group]
        print("  each rank", [round(fmean(d[rank] for d in rank_delays), 2) for rank in ranks])


if __name__ == "__main__":
    main()
