"""Moves repay their cost among hundreds of machines whose speeds vary from step to step."""

import numpy as np
import pytest

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.speeds import measure_ranks, plan_moves
from stepmark.quorum.speeds import Speeds
from tests.unit.coordinator import move_replay
from tests.unit.coordinator.move_replay import (
    create_report,
    generate_trace,
    replay_job,
    summarize_window,
)


def plan_from_window(window, steal_slowness):
    """steal_slowness has a value for each spare."""
    rank_count = window.shape[1] - len(steal_slowness)
    measured = measure_ranks(summarize_window(window[:, :rank_count], range(rank_count)))
    spares = [(create_report(m).info, value) for m, value in enumerate(steal_slowness, rank_count)]
    return plan_moves(Speeds(), measured, spares, len(window), measured.peak_work)


@pytest.mark.parametrize("slowness", [1.6, 2.0, 3.0])
def test_estimated_gain_is_a_lower_bound_of_later_steps(slowness):
    estimates, gains = [], []
    for seed in range(8):
        trace = generate_trace(seed, step_count=1000)
        trace[:, 0] *= slowness / trace[:, 0].mean()
        moves, estimate = plan_from_window(trace[:30], [1.0] * 10)
        before = trace[30:, :-10]
        after = before.copy()
        after[:, [move.rank for move in moves]] = trace[30:, [int(move.target) for move in moves]]
        estimates.append(estimate)
        gains.append(1 - after.max(axis=1).mean() / before.max(axis=1).mean())
    assert np.mean(gains) - 0.06 < np.mean(estimates) < np.mean(gains) + 0.01


def test_rank_does_not_move_to_a_spare_with_much_steal_time():
    window = np.tile([1.0, 1.0, 1.5, 1.4, 1.0, 1.0, 1.0], (10, 1))
    moves, _ = plan_from_window(window, [1.6, 1.0])
    assert [(move.rank, move.target) for move in moves] == [(2, "6")]


@pytest.mark.parametrize("seed", range(3))
def test_noise_among_hundreds_of_equal_machines_moves_nothing(seed):
    assert replay_job(generate_trace(seed, machine_deviation=0), 24, 4000).move_steps == []


@pytest.mark.parametrize("seed", range(3))
def test_short_job_among_ordinary_machines_moves_nothing(seed):
    assert replay_job(generate_trace(seed), 24, 420).move_steps == []


def test_long_job_does_not_keep_returning_to_slow_machines(monkeypatch):
    monkeypatch.setattr(move_replay, "SPARSE_PLAN_STEPS", 503)
    result = replay_job(generate_trace(0), 24, 44_600)
    assert result.move_steps == [30]
    assert result.net_gain_seconds > 0.015 * 30 * 3600


@pytest.mark.parametrize(("slowness", "latest_step"), [(1.5, 115), (2.0, 10)])
def test_rank_of_a_short_job_leaves_a_slow_machine(slowness, latest_step, monkeypatch):
    monkeypatch.setattr(move_replay, "SPARSE_PLAN_STEPS", 5)
    trace = generate_trace(0)
    trace[:, 0] *= slowness / trace[:, 0].mean()
    result = replay_job(trace, 10, 420)
    assert result.move_steps[0] <= latest_step
    assert 0 not in result.machines


def test_measured_cost_of_a_held_commit_prevents_a_move(monkeypatch):
    def create_context(*arguments):
        context = CoordinatorContext(*arguments)
        context.measurements.held_commit_seconds = 60.0
        return context

    monkeypatch.setattr(move_replay, "CoordinatorContext", create_context)
    assert replay_job(generate_trace(0), 24, 4000).move_steps == []


def test_work_times_of_zero_are_accepted():
    window = np.tile([0.0, 1.0, 1.0, 3.0, 1.0], (10, 1))
    assert [move.rank for move in plan_from_window(window, [1.0])[0]] == [3]
