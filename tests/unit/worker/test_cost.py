import pytest

from stepmark.worker.cost import CostEstimator


def test_new_worker_reports_the_last_estimates_until_it_has_its_own():
    estimator = CostEstimator((1.0, 0.04))
    estimator.add_pause(0.3)
    assert (estimator.estimate_seconds(), estimator.estimate_local_seconds()) == (1.0, 0.04)
    estimator.add_pause(0.02)
    assert (estimator.estimate_seconds(), estimator.estimate_local_seconds()) == (1.0, 0.02)


@pytest.mark.parametrize("local_steps", [(), (3,), (3, 6, 12)])
def test_local_snapshots_during_an_upload_do_not_add_to_its_cost(local_steps):
    """Each snapshot pauses for 0.05 s, and an upload delays 10 steps by 0.1 s each."""
    estimator = CostEstimator()
    for step in [*range(30)] * 6:
        is_uploading, pause_seconds = step < 10, 0.05 * (step in (0, *local_steps))
        if pause_seconds:
            estimator.add_pause(pause_seconds, overlaps_upload=is_uploading and step > 0)
        estimator.add_step(2.0 + 0.1 * is_uploading + pause_seconds, is_uploading)
    assert estimator.estimate_seconds() == pytest.approx(1.05)
    assert estimator.estimate_local_seconds() == 0.05


def test_skewed_step_times_do_not_count_as_a_delay():
    estimator = CostEstimator()
    for _ in range(8):
        estimator.add_pause(0.01)
        for index in range(45):
            is_busy = index >= 30
            estimator.add_step(2 + 0.5 * (index % 5 == 4) + 0.02 * is_busy, is_busy)
    assert estimator.estimate_seconds() == pytest.approx(15 * 0.02, abs=0.001)
