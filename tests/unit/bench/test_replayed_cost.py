"""The estimators of C, on noisy steps whose true cost is known."""

import numpy as np
import pytest

from stepmark.bench.cost import find_cycles
from stepmark.bench.report import summarize_cost
from stepmark.bench.run_log import Period, RunLog
from stepmark.bench.timing import Step

RANK_COUNT, INTERVAL_STEPS, BUSY_STEPS, EXCHANGE_SECONDS = 12, 16, 8, 0.03


def measure_cost(times, delays, exchange_delay=0.0):
    """times has a row for each step. Busy steps add delays. Return the summary and the true C."""
    periods, events, now, lost_seconds = [], [], 0.0, 0.0
    for step, row in enumerate(times):
        offset = step % INTERVAL_STEPS
        own = row + delays * (offset < BUSY_STEPS)
        seconds = own.max() + EXCHANGE_SECONDS + exchange_delay * (offset < BUSY_STEPS)
        lost_seconds += seconds - row.max() - EXCHANGE_SECONDS
        if offset == BUSY_STEPS - 1:
            event = {"event": "commit", "generation": 1, "time": now + 0.1, "held": False}
            events.append(event | {"step": step - offset})
        now += seconds
        ranks = [
            Step(rank, 1, step, 0, now, now, 0, 0, seconds - value, 0, 0, 0)
            for rank, value in enumerate(own)
        ]
        periods.append(Period(1, step, seconds, now, 0.0, ranks))
    cycles = find_cycles(RunLog([], [], [], [], events), periods)
    return summarize_cost(cycles), lost_seconds * INTERVAL_STEPS / len(times), cycles


def test_a_linear_drift_cancels_and_no_quiet_step_counts_twice():
    times = np.linspace(2, 3, 12 * INTERVAL_STEPS)[:, None] + np.zeros(RANK_COUNT)
    cost, expected, cycles = measure_cost(times, 0.05)
    assert cost["raw"]["delays"][1:-1] == pytest.approx([expected] * 6)
    steps = [period.step for cycle in cycles for period in cycle.baseline]
    assert len(set(steps)) == len(steps) == 9 * (INTERVAL_STEPS - BUSY_STEPS)


@pytest.mark.parametrize(("delayed_rank", "expected"), [(0, 0.08), (RANK_COUNT - 1, 0.48)])
def test_only_the_delay_of_a_late_rank_counts(delayed_rank, expected):
    times = np.linspace(1, 2, RANK_COUNT) + np.zeros((8 * INTERVAL_STEPS, 1))
    cost, _, _ = measure_cost(times, 0.05 * (np.arange(RANK_COUNT) == delayed_rank), 0.01)
    assert cost["replayed"]["seconds"] == pytest.approx(expected)
    assert cost["unexplained"]["seconds"] == pytest.approx(0, abs=1e-9)


def test_both_intervals_cover_the_true_cost_and_the_replayed_one_is_narrower():
    generator, delays = np.random.default_rng(1), 0.08 * (np.arange(RANK_COUNT) % 2)
    errors, margins = ({"raw": [], "replayed": []} for _ in range(2))
    for _ in range(40):
        times = 1.5 + generator.exponential(0.1, (14 * INTERVAL_STEPS, RANK_COUNT))
        cost, expected, _ = measure_cost(times, delays)
        for name in errors:
            errors[name].append(cost[name]["seconds"] - expected)
            margins[name].append(cost[name]["interval_95"][1] - cost[name]["seconds"])
    for name in errors:
        assert np.mean(np.abs(errors[name]) <= margins[name]) >= 0.85
        assert abs(np.mean(errors[name])) < 3 * np.std(errors[name]) / np.sqrt(40)
    assert np.mean(margins["replayed"]) < 0.5 * np.mean(margins["raw"])
