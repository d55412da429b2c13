"""The leader's samples of an upload's delay, from the logs of the workers' timers."""

import random
from types import SimpleNamespace

import pytest

from stepmark.coordinator.checkpoint.upload_samples import (
    SAMPLE_COUNT,
    StepParts,
    UploadSamples,
    create_cycle,
)
from stepmark.worker import step_timer
from stepmark.worker.step_logger import MAX_BLOCK_COUNT, StepLogger


def measure_steps(monkeypatch, steps):
    """Each step has the pause before it, its duration, and whether it overlaps the upload."""
    timer, clock = step_timer.StepTimer(), SimpleNamespace(now=0.0, perf_counter=lambda: clock.now)
    monkeypatch.setattr(step_timer, "time", clock)
    assert timer.restart_log(0, rank=0) is None
    for pause_seconds, seconds, is_busy in steps:
        clock.now += pause_seconds
        timer.begin_step()
        clock.now += seconds
        timer.end_step(is_busy)
    return sum(create_cycle([timer.restart_log(len(steps), rank=0)]).compute_delay(None))


def create_logs(work, busy_counts, first_step=0, exchange_seconds=0.0):
    """work has a row for each step and a column for each rank. Only busy steps have an exchange."""
    loggers = [StepLogger(first_step) for _ in work[0]]
    for index, row in enumerate(work):
        step_seconds = max(row) + exchange_seconds * (index < max(busy_counts))
        for logger, seconds, busy_count in zip(loggers, row, busy_counts, strict=True):
            logger.add_step(seconds, step_seconds - seconds, index < busy_count)
    return [logger.create_log(rank == 0) for rank, logger in enumerate(loggers)]


def estimate_delay(create_row, rank_count, exchange_seconds=0.0):
    """create_row returns the ranks' work in a step, of which 10 of every 30 are busy."""
    samples, previous = UploadSamples(), None
    for start in range(0, 30 * 20, 30):
        work = [create_row(start + index, index < 10) for index in range(30)]
        cycle = create_cycle(create_logs(work, [10] * rank_count, start, exchange_seconds))
        samples.delays.append(cycle.compute_delay(previous))
        previous = cycle
    return samples.estimate_delay(prior_seconds=3.0)


@pytest.mark.parametrize("local_steps", [(), (3,), (3, 6, 12)])
def test_local_snapshots_during_an_upload_do_not_add_to_its_delay(monkeypatch, local_steps):
    steps = [(0.05 * (i in (0, *local_steps)), 2.0 + 0.1 * (i < 10), i < 10) for i in range(30)]
    assert measure_steps(monkeypatch, steps) == pytest.approx(1.0, abs=1e-5)


def test_skewed_step_times_do_not_count_as_a_delay(monkeypatch):
    steps = [(0.0, 2 + 0.5 * (i % 5 == 4) + 0.02 * (i < 15), i < 15) for i in range(45)]
    assert measure_steps(monkeypatch, steps) == pytest.approx(15 * 0.02, abs=1e-5)


@pytest.mark.parametrize("busy_count", [1, 32, 33, 64, 65, 5000])
@pytest.mark.parametrize("quiet_ratio", [1, 20])
def test_log_is_bounded_and_keeps_the_whole_delay(busy_count, quiet_ratio):
    work = [[0.01 + (i < busy_count) / busy_count] for i in range(busy_count * (1 + quiet_ratio))]
    [log] = create_logs(work, [busy_count])
    assert len(log.work_seconds) <= 4 * MAX_BLOCK_COUNT
    assert sum(create_cycle([log]).compute_delay(None)) == pytest.approx(1.0, abs=1e-4)


def test_step_is_busy_if_any_rank_has_not_heard_of_the_commit():
    work = [[2.0 + (i < 4)] * 2 for i in range(10)]
    assert sum(create_cycle(create_logs(work, [3, 4])).compute_delay(None)) == pytest.approx(4.0)


@pytest.mark.parametrize(
    ("step_count", "busy_counts"),
    [(10, [10, 10]), (10, [0, 0]), (60, [32, 33])],
    ids=["no_quiet_step", "no_busy_step", "different_blocks"],
)
def test_steps_that_cannot_be_compared_give_no_sample(step_count, busy_counts):
    assert create_cycle(create_logs([[2.0, 2.0]] * step_count, busy_counts)) is None


def test_stragglers_add_little_noise_to_a_delay_of_all_ranks():
    """The mean of whole steps would have a standard error of 1.7 s."""
    rng = random.Random(0)

    def create_row(_step, is_busy):
        row = [2.0 + 0.05 * is_busy] * 100
        row[rng.randrange(100)] += rng.expovariate(0.5)
        return row

    assert estimate_delay(create_row, 100) == pytest.approx(0.5, abs=0.25)


@pytest.mark.parametrize("rank_count", [2, 10, 200])
@pytest.mark.parametrize(("is_last_delayed", "expected_seconds"), [(True, 2.0), (False, 0.0)])
def test_only_the_delay_of_a_rank_that_is_always_last_counts(
    rank_count, is_last_delayed, expected_seconds
):
    rng = random.Random(0)

    def create_row(_step, is_busy):
        others = [2.0 + 0.2 * (is_busy and not is_last_delayed)] * (rank_count - 1)
        return [*others, rng.gauss(3.0, 0.05) + 0.2 * (is_busy and is_last_delayed)]

    assert estimate_delay(create_row, rank_count) == pytest.approx(expected_seconds, abs=0.15)


def test_delay_of_the_exchange_counts():
    assert estimate_delay(lambda *_: [1.0, 2.0, 3.0], 3, 0.2) == pytest.approx(2.0, abs=1e-4)


@pytest.mark.parametrize("drift_seconds", [-0.002, 0.002])
def test_drift_of_the_step_time_does_not_count(drift_seconds):
    def create_row(step, is_busy):
        return [2.0 + drift_seconds * step + 0.05 * is_busy] * 3

    assert estimate_delay(create_row, 3) == pytest.approx(0.5, abs=1e-4)


@pytest.mark.parametrize("outlier", [StepParts(300.0, 0.0), StepParts(0.5, 300.0)])
@pytest.mark.parametrize("count", [1, 2, 3, SAMPLE_COUNT - 1])
def test_one_outlier_does_not_raise_the_estimate(outlier, count):
    samples = UploadSamples()
    samples.delays.extend([outlier, *[StepParts(0.5, 0.0)] * count])
    assert samples.estimate_delay(prior_seconds=3.0) == pytest.approx(0.5)
