"""The attempts at a failing step are spaced, so a short outage does not use them all."""

import pytest

from stepmark.protocol.control import Command
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings, StepError
from tests.simulation.scenario_steps import start_cluster


def start_outage(cluster, cause="exception"):
    cluster.step_errors.append(StepError(cause, lambda *_: True))


def has_message(cluster, text):
    return any(text in status.message for status in cluster.list_statuses())


@pytest.mark.parametrize("cause", ["exception", "input", "exit"])
@pytest.mark.parametrize("restart_limit", [2, 3, 10])
def test_job_outlasts_an_outage_of_one_failure_timeout_for_each_attempt(restart_limit, cause):
    cluster = start_cluster(step_seconds=0.02, options={"restart_limit": restart_limit})
    start_outage(cluster, cause)
    cluster.run_for(0.9 * restart_limit * FAILURE_TIMEOUT)
    cluster.step_errors.clear()
    cluster.run_to_end()


def test_lasting_error_is_shown_during_the_delay_and_then_fails_the_job():
    cluster = start_cluster(step_seconds=0.02)
    start_outage(cluster)
    cluster.run_until(lambda: has_message(cluster, "exception; retrying within"))
    cluster.run_until(lambda: cluster.checker.newest.outcome, timeout=5 * FAILURE_TIMEOUT)
    assert "3 failures at the same step" in cluster.checker.newest.outcome.message


def test_stop_ends_the_delay():
    cluster = start_cluster(step_seconds=0.02, options={"restart_limit": 2})
    start_outage(cluster)
    cluster.run_until(lambda: has_message(cluster, "retrying within"))
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome, timeout=FAILURE_TIMEOUT / 2)
    assert cluster.checker.newest.outcome.state == "stopped"


def test_job_that_cannot_run_its_first_step_fails_without_a_delay():
    cluster = Cluster(Settings(step_seconds=0.02))
    start_outage(cluster)
    cluster.run_until(lambda: has_message(cluster, "retrying") or has_message(cluster, "same step"))
    assert has_message(cluster, "3 failures at the same step")
