"""Estimates C from each rank's own delay, which has less noise than the slowest rank's.

A step waits for its slowest rank, so a rank's delay costs the job only in the steps in which that
rank is late. Each rank's mean delay is therefore added to its times in the quiet steps, and the
steps' maxima are compared. A mean hides the delays that come in bursts, so the result can be too
low. See journal/cost-estimator.md.
"""

from collections.abc import Sequence
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from stepmark.bench.cost import SNAPSHOT_PERIODS, Cycle
from stepmark.bench.run_log import Period

Matrix = NDArray[np.float64]
"""Seconds outside the exchange, with a row for each step and a column for each rank."""
PHASES = (*(slice(i, i + 1) for i in range(SNAPSHOT_PERIODS)), slice(SNAPSHOT_PERIODS, None))
"""The snapshot's steps delay a rank more than the upload's, so each has its own mean."""


def replay_delays(busy: Sequence[Matrix], baselines: Sequence[Matrix]) -> list[float]:
    """Return a jackknife pseudo-value for each checkpoint. Their mean is the estimate.

    The noise of the ranks' means raises the maxima, and the jackknife removes that bias.
    """
    count, quiet = len(busy), np.concatenate(baselines)
    owners = np.repeat(np.arange(count), [len(baseline) for baseline in baselines])
    delays = [steps - baseline.mean(0) for steps, baseline in zip(busy, baselines, strict=True)]
    sums = np.array([[delay[phase].sum(0) for phase in PHASES] for delay in delays])
    step_counts = np.array([[len(delay[phase]) for phase in PHASES] for delay in delays])

    def estimate_total(omitted: int) -> float:
        is_used, steps = np.arange(count) != omitted, quiet[owners != omitted]
        phases = zip(sums[is_used].sum(0), step_counts[is_used].sum(0), strict=True)
        return sum(
            float(step_count * ((steps + total / step_count).max(1) - steps.max(1)).mean())
            for total, step_count in phases
            if step_count
        )

    total = estimate_total(-1)
    return [total - estimate_total(index) for index in range(count)] if count > 1 else [total]


def compute_replayed_delays(cycles: Sequence[Cycle]) -> list[float]:
    """Return a sample of C for each cycle. A new generation may put ranks on other machines."""
    samples = []
    for _, group in groupby(cycles, key=lambda cycle: cycle.commit["generation"]):
        members = list(group)
        periods = (period for cycle in members for period in cycle.busy + cycle.baseline)
        ranks = set.intersection(*({step.rank for step in period.ranks} for period in periods))
        if not ranks:  # The timing files are too incomplete.
            samples += [cycle.compute_delay("raw") for cycle in members]
            continue
        delays = replay_delays(
            [_create_matrix(cycle.busy, ranks) for cycle in members],
            [_create_matrix(cycle.baseline, ranks) for cycle in members],
        )
        for cycle, delay in zip(members, delays, strict=True):
            local_seconds = cycle.compute_local_delay("mean_rank")
            samples.append(delay + cycle.compute_delay("exchange") - local_seconds)
    return samples


def _create_matrix(periods: list[Period], ranks: set[int]) -> Matrix:
    rows = ({step.rank: p.seconds - step.exchange_seconds for step in p.ranks} for p in periods)
    return np.array([[row[rank] for rank in sorted(ranks)] for row in rows])
