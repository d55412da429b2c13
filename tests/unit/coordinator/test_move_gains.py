"""Moves repay their cost among hundreds of machines whose speeds vary from step to step."""

import numpy as np
import pytest

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.expected_maximum import compute_expected_maximum
from stepmark.coordinator.scheduling.speeds import measure_ranks, plan_moves
from stepmark.quorum.speeds import Speeds
from tests.unit.coordinator import move_replay
from tests.unit.coordinator.move_replay import (
    create_report,
    generate_trace,
    replay_job,
    summarize_window,
)


def plan_from_window(window, spare_count):
    rank_count = window.shape[1] - spare_count
    measured = measure_ranks(summarize_window(window[:, :rank_count], range(rank_count)))
    spares = [create_report(rank_count + index).info for index in range(spare_count)]
    return plan_moves(Speeds(), measured, spares, len(window))


@pytest.mark.parametrize("rank_count", [1, 4, 512])
@pytest.mark.parametrize("max_deviation", [0.0, 0.08, 0.5])
def test_expected_maximum_matches_sampling(rank_count, max_deviation):
    rng = np.random.default_rng(0)
    medians = rng.lognormal(0, 0.1, rank_count)
    deviations = rng.uniform(0, max_deviation, rank_count)
    samples = medians * rng.lognormal(0, deviations, (4000, rank_count))
    actual = compute_expected_maximum(zip(medians, deviations, strict=True))
    assert actual == pytest.approx(samples.max(axis=1).mean(), rel=0.01)


@pytest.mark.parametrize("spare_count", [10, 24])
def test_estimated_gain_matches_later_steps(spare_count):
    estimates, gains = [], []
    for seed in range(8):
        trace = generate_trace(seed, step_count=1000)
        moves, estimate = plan_from_window(trace[:10], spare_count)
        sources = [move.rank for move in moves]
        before = trace[10:, :-spare_count]
        after = before.copy()
        after[:, sources] = trace[10:, [int(move.target) for move in moves]]
        estimates.append(estimate)
        gains.append(1 - after.max(axis=1).mean() / before.max(axis=1).mean())
    assert np.mean(gains) > 0.01
    assert np.mean(estimates) == pytest.approx(np.mean(gains), rel=0.3)


@pytest.mark.parametrize("seed", range(3))
def test_noise_among_hundreds_of_equal_machines_moves_nothing(seed):
    assert replay_job(generate_trace(seed, machine_deviation=0), 24, 420).move_steps == []


@pytest.mark.parametrize("seed", range(3))
def test_short_job_gains_more_than_its_moves_cost(seed):
    assert replay_job(generate_trace(seed), 24, 420).net_gain_seconds > 0


def test_long_job_does_not_keep_returning_to_slow_machines(monkeypatch):
    monkeypatch.setattr(move_replay, "SPARSE_PLAN_STEPS", 503)
    result = replay_job(generate_trace(0), 24, 44_600)
    assert len(result.move_steps) <= 3
    assert result.net_gain_seconds > 0.015 * 30 * 3600


@pytest.mark.parametrize("slowness", [1.5, 2.0])
def test_rank_leaves_a_slow_machine_at_the_first_measurement(slowness):
    trace = generate_trace(0)
    trace[:, 0] *= slowness / trace[:, 0].mean()
    result = replay_job(trace, 10, 420)
    assert result.move_steps[0] == 10
    assert 0 not in result.machines


def test_measured_cost_of_a_held_commit_prevents_a_move(monkeypatch):
    def create_context(*arguments):
        context = CoordinatorContext(*arguments)
        context.measurements.held_commit_seconds = 60.0
        return context

    monkeypatch.setattr(move_replay, "CoordinatorContext", create_context)
    assert replay_job(generate_trace(0), 24, 420).move_steps == []


def test_work_times_of_zero_are_accepted():
    window = np.tile([0.0, 1.0, 1.0, 3.0, 1.0], (10, 1))
    assert [move.rank for move in plan_from_window(window, 1)[0]] == [3]
