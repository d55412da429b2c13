"""Prints each checkpoint's cost and latency. Usage: python report_cycles.py GATHERED_DIRECTORY"""

import statistics
import sys
from pathlib import Path

from stepmark.bench import cost
from stepmark.bench.run_log import read_run_log

cost.WARM_UP_CHECKPOINTS = 0
log = read_run_log(Path(sys.argv[1]))
periods = log.compute_periods()
quiet = cost.select_quiet_periods(log, periods)
means = {name: statistics.fmean(map(measure, quiet)) for name, measure in cost.DURATIONS.items()}
print("quiet step:", *(f"{name} {seconds:.3f}" for name, seconds in means.items()))
for cycle in cost.find_cycles(log, periods) + cost.find_local_cycles(log, periods):
    event = cycle.commit
    print(
        f"{event['event']} {event['generation']}/{event['step']}:",
        f"L {event.get('commit_latency_seconds', 0):.1f}",
        f"gated {event.get('gated_bytes', 0) / event.get('stored_bytes', 1):.0%}",
        *(f"{name} {cycle.compute_delay(name):.2f}" for name in cost.DURATIONS),
    )
