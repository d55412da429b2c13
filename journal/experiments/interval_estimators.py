"""Simulates the time that each estimator of the failure rate loses. See journal/hedged-restores.md.

choose_intervals is the product's. Failures are a Poisson process, and between two of them the
expected loss is integrated: the costs of the snapshots, and half an interval and the commit's
latency for each failure. Recoveries and notices cost every estimator the same, and are left out.
"""

import math
import random
import statistics
from unittest.mock import Mock

from stepmark.coordinator.checkpoint import intervals
from stepmark.protocol.config import JobConfig

CONFIG = JobConfig()
FLEETS = {  # Seconds between failures, the share that lose a machine, and the costs.
    "brief": (10_800, 1.0, intervals.CheckpointCosts(0.3, 0.1, 15)),
    "preemptible": (2400, 2 / 3, intervals.CheckpointCosts(1.1, 0.3, 54)),
    "every 5 minutes": (300, 2 / 3, intervals.CheckpointCosts(1.1, 0.3, 54)),
}
STEP_SECONDS = 120
estimate_from_bursts = intervals.estimate_seconds_between_failures


def estimate_with_prior(log, weight):
    """The mean of the rate's posterior, if the configured rate counts as weight failures."""
    seconds = weight * CONFIG.seconds_between_failures + log.running_seconds - log.start_seconds
    return seconds / (weight + len(log.interruption_times))


ESTIMATORS = {
    "configured": lambda log: math.inf,
    "bursts": estimate_from_bursts,
    "prior 1": lambda log: estimate_with_prior(log, 1),
    "prior 1/4": lambda log: estimate_with_prior(log, 0.25),
    "prior 1, bursts": lambda log: min(estimate_with_prior(log, 1), estimate_from_bursts(log)),
    "prior 1/4, bursts": lambda log: min(estimate_with_prior(log, 0.25), estimate_from_bursts(log)),
}


class Log:
    def __init__(self, now, times):
        self.running_seconds, self.interruption_times = now, times[-16:]
        self.start_seconds = times[-17] if len(times) > 16 else 0


def compute_loss(fleet, estimate, share, log):
    seconds, true_share, costs = fleet
    intervals.estimate_mean_gap = lambda config, log: min(
        estimate(log), config.seconds_between_failures
    )
    intervals.estimate_seconds_between_failures = estimate
    intervals.estimate_machine_loss_share = lambda _: share
    RECORD.diagnostics.failure_log = log
    durable, local = intervals.choose_intervals(CONFIG, RECORD, costs)
    rollback = durable / 2 + costs.latency_seconds
    if local is None:
        return costs.checkpoint_seconds / durable + rollback / seconds
    rollback = true_share * rollback + (1 - true_share) * local / 2
    return costs.checkpoint_seconds / durable + costs.snapshot_seconds / local + rollback / seconds


def simulate_job(fleet, estimate, duration, seed):
    rng, times, loss_count, losses = random.Random(seed), [], 0, []
    next_time = rng.expovariate(1 / fleet[0])
    for now in range(STEP_SECONDS // 2, duration, STEP_SECONDS):
        while next_time < now:
            times.append(next_time)
            loss_count += rng.random() < fleet[1]
            next_time += rng.expovariate(1 / fleet[0])
        share = (loss_count + 1) / (len(times) + 2)
        losses.append(compute_loss(fleet, estimate, share, Log(now, times)))
    return statistics.mean(losses)


RECORD = Mock()
for name, fleet in FLEETS.items():
    oracle = compute_loss(fleet, lambda _, seconds=fleet[0]: seconds, min(fleet[1], 0.999), None)
    print(f"{name}: oracle {oracle:.3%}; jobs of 2, 8 and 48 hours:")
    for label, estimate in ESTIMATORS.items():
        means = (
            statistics.mean(simulate_job(fleet, estimate, hours * 3600, s) for s in range(count))
            for hours, count in ((2, 300), (8, 100), (48, 20))
        )
        print(f"  {label:20}", *(f"{mean:.3%}" for mean in means))
