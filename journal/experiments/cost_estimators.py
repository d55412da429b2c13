"""Simulates the bias, the interval and the coverage of estimators of C, with a known cost.

Usage: python cost_estimators.py NOISE RANK_COUNT BUSY_STEPS QUIET_STEPS CHECKPOINT_COUNT

NOISE is a CSV file with a row for each quiet step and a column for each machine, in percent of the
median, or the gathered directory of a run. Blocks of its rows are resampled. See
journal/cost-estimator.md.
"""

import sys
from pathlib import Path

import numpy as np

from stepmark.bench.cost import TARGET_MARGIN_SECONDS, estimate_mean, select_quiet_periods
from stepmark.bench.replay import replay_delays
from stepmark.bench.run_log import read_run_log

WORK_SECONDS = 1.67
COST_SECONDS = 0.3
BLOCK_STEPS = 8
TRIAL_COUNT = 300
PAUSE_SECONDS = 0.03


def read_noise(path):
    if path.is_file():
        return np.loadtxt(path, delimiter=",") * WORK_SECONDS / 100
    log = read_run_log(path)
    rows = [
        [period.seconds - s.exchange_seconds for s in sorted(period.ranks, key=lambda s: s.rank)]
        for period in select_quiet_periods(log, log.compute_periods())
    ]
    return np.array([row for row in rows if len(row) == len(rows[-1])])


def create_effects(noise):
    """Each function returns the ranks' added seconds in some steps, before scaling."""
    means = noise.mean(0)
    is_slow = means >= np.quantile(means, 0.75)
    return {
        "all ranks": lambda times, generator: np.ones_like(times),
        "slowest quarter": lambda times, generator: is_slow * np.ones_like(times),
        "faster ranks": lambda times, generator: ~is_slow * np.ones_like(times),
        "CPU time": lambda times, generator: times,
        "bursts": lambda times, generator: generator.random(times.shape) < 0.1,
        "amplified noise": lambda times, generator: np.maximum(0, times - means),
    }


def calibrate_effect(noise, effect, busy_count):
    """Return the factor at which a checkpoint costs COST_SECONDS."""
    times = np.tile(noise, (100, 1))
    added, low, high = effect(times, np.random.default_rng(0)), 0.0, 2.0
    for _ in range(20):
        factor = (low + high) / 2
        cost = PAUSE_SECONDS + busy_count * ((times + factor * added).max(1) - times.max(1)).mean()
        low, high = (factor, high) if cost < COST_SECONDS else (low, factor)
    return factor


def compute_independent_maximum(times):
    """Return the expected maximum if ranks are independent, from each rank's distribution."""
    order = np.argsort(times, axis=None)
    ranks_in_column = times.argsort(0).argsort(0).ravel()[order]
    log_factors = np.log1p(1 / np.maximum(ranks_in_column, 1e-30))
    probabilities = np.exp(np.cumsum(log_factors) - log_factors.sum())
    return np.diff(probabilities, prepend=0) @ times.ravel()[order]


def simulate_run(noise, effect, factor, shape, generator):
    """Return each estimator's samples. A cycle is half a gap, the busy steps and half a gap."""
    busy_count, quiet_count, count = shape
    length, half = busy_count + quiet_count, quiet_count // 2
    starts = generator.integers(len(noise), size=(count + 1) * length // BLOCK_STEPS + 1)
    rows = (starts[:, None] + np.arange(BLOCK_STEPS)).ravel()[: (count + 1) * length] % len(noise)
    cycles = noise[rows].reshape(count + 1, length, -1)
    busy = cycles[:-1, half : half + busy_count]
    busy = busy + factor * effect(busy, generator)
    busy[:, 0] += PAUSE_SECONDS
    after = cycles[:-1, half + busy_count :]
    baselines = np.concatenate([cycles[:-1, :half], after], 1)
    following = np.concatenate([after, cycles[1:, :half]], 1)

    def compare_steps(measure, quiet):
        return measure(busy).sum(1) - busy_count * measure(quiet).mean(1)

    return {
        "raw, following steps": compare_steps(lambda times: times.max(2), following),
        "raw, both sides": compare_steps(lambda times: times.max(2), baselines),
        "independent ranks": [
            busy_count * (compute_independent_maximum(steps) - compute_independent_maximum(quiet))
            for steps, quiet in zip(busy, baselines, strict=True)
        ],
        "mean rank": compare_steps(lambda times: times.mean(2), baselines),
        "replayed": replay_delays(list(busy), list(baselines)),
    }


def main(path, rank_count, *shape):
    noise = read_noise(path)[:, :rank_count]
    print(f"{noise.shape} quiet steps and ranks; a step varies by {noise.max(1).std():.3f} s")
    print("effect | estimator | bias | margin | coverage | checkpoints for the target margin")
    for effect_name, effect in create_effects(noise).items():
        factor, generator = calibrate_effect(noise, effect, shape[0]), np.random.default_rng(1)
        runs = [simulate_run(noise, effect, factor, shape, generator) for _ in range(TRIAL_COUNT)]
        for name in runs[0]:
            estimates = [estimate_mean(list(map(float, run[name]))) for run in runs]
            means = np.array([mean for mean, _ in estimates])
            margins = np.array([interval[1] - mean for mean, interval in estimates])
            needed_count = shape[2] * (1.96 * means.std() / TARGET_MARGIN_SECONDS) ** 2
            print(
                f"{effect_name} | {name} | {means.mean() - COST_SECONDS:+.2f} |",
                f"{margins.mean():.2f} | {(abs(means - COST_SECONDS) <= margins).mean():.0%} |",
                f"{needed_count:.0f}",
            )


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
