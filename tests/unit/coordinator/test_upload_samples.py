"""The leader's sample of an upload's delay, from the totals of a worker's timer."""

from types import SimpleNamespace

import pytest

from stepmark.coordinator.checkpoint.upload_samples import create_sample
from stepmark.worker import step_timer


def measure_steps(monkeypatch, steps):
    """Each step has the pause before it, its duration, and whether it overlaps the upload."""
    timer, clock = step_timer.StepTimer(), SimpleNamespace(now=0.0, perf_counter=lambda: clock.now)
    monkeypatch.setattr(step_timer, "time", clock)
    for pause_seconds, seconds, is_busy in steps:
        clock.now += pause_seconds
        timer.begin_step()
        clock.now += seconds
        timer.end_step(is_busy)
    return create_sample(timer.totals, timer.totals, rank_count=1)


@pytest.mark.parametrize("local_steps", [(), (3,), (3, 6, 12)])
def test_local_snapshots_during_an_upload_do_not_add_to_its_delay(monkeypatch, local_steps):
    steps = [(0.05 * (i in (0, *local_steps)), 2.0 + 0.1 * (i < 10), i < 10) for i in range(30)]
    assert measure_steps(monkeypatch, steps) == pytest.approx((1.0, 1.0))


def test_skewed_step_times_do_not_count_as_a_delay(monkeypatch):
    steps = [(0.0, 2 + 0.5 * (i % 5 == 4) + 0.02 * (i >= 30), i >= 30) for i in range(45)]
    assert measure_steps(monkeypatch, steps) == pytest.approx((15 * 0.02, 15 * 0.02))
