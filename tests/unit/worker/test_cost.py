from stepmark.worker.cost import CostEstimator


def test_new_worker_reports_the_last_estimates_until_it_has_its_own():
    estimator = CostEstimator((1.0, 0.04))
    estimator.add_pause(0.3)
    assert (estimator.estimate_seconds(), estimator.estimate_local_seconds()) == (1.0, 0.04)
    estimator.add_pause(0.02)
    assert (estimator.estimate_seconds(), estimator.estimate_local_seconds()) == (1.0, 0.02)


def test_estimate_of_a_leader_is_reported_to_the_next_one():
    estimator = CostEstimator((1.0, 0.04))
    estimator.add_pause(0.05, checkpoint_seconds=16.0)
    estimator.add_pause(0.05, checkpoint_seconds=0.0)
    assert estimator.estimate_seconds() == 16.0
