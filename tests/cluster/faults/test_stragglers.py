import os
import signal
import time
from pathlib import Path

import pytest

from tests.cluster.faults.scenario import SHORT_TIMEOUT_SECONDS, get_worker_pid
from tests.cluster.harness import signal_node


def list_failures(scenario):
    return [(event["cause"], event["ranks"]) for event in scenario.read_events("failure")]


def launch_with_spare(scenario, **options):
    scenario.launch_and_commit(spares=1, storage_nodes=3, **options)
    scenario.find_node(role="agent", rank=None)
    return scenario.find_node(rank=1)


def test_stopped_agent_is_replaced_and_returns_as_a_spare(scenario):
    agent = launch_with_spare(scenario, failure_timeout=SHORT_TIMEOUT_SECONDS)
    signal_node(agent, signal.SIGSTOP)
    scenario.wait_for_event("failure", cause="lost", ranks=[1])
    scenario.wait_for_commits()
    signal_node(agent, signal.SIGCONT)
    scenario.find_node(pid=agent.pid, rank=None)
    scenario.wait_for_commits()
    assert list_failures(scenario) == [("lost", [1])]
    scenario.stop_and_check()


def test_stopped_agent_is_waited_for_if_a_rollback_costs_more(scenario):
    scenario.launch(
        storage_nodes=3, spares=1, checkpoint_steps=10**6, failure_timeout=SHORT_TIMEOUT_SECONDS
    )
    scenario.wait_for_event("running")
    time.sleep(7.5 * SHORT_TIMEOUT_SECONDS)
    agent = scenario.find_node(rank=1)
    signal_node(agent, signal.SIGSTOP)
    time.sleep(2 * SHORT_TIMEOUT_SECONDS)
    assert scenario.get_status().waiting_for_ranks == (1,)
    signal_node(agent, signal.SIGCONT)
    scenario.wait_for_status(lambda status: not status.waiting_for_ranks)
    scenario.stop_and_check()
    assert list_failures(scenario) == []


def test_rank_that_computes_alone_is_not_evicted(cluster):
    target = f"{Path(__file__).with_name('evaluating_job.py')}:train"
    options = {"workers": 2, "storage_nodes": 3, "failure_timeout": SHORT_TIMEOUT_SECONDS}
    assert list_failures(cluster.run(target, 3 * SHORT_TIMEOUT_SECONDS, **options)) == []


@pytest.mark.parametrize("stall", ["stopped", "hung"])
def test_worker_that_never_returns_is_replaced(scenario, stall):
    agent = launch_with_spare(scenario, failure_timeout=SHORT_TIMEOUT_SECONDS)
    if stall == "stopped":
        os.kill(get_worker_pid(agent), signal.SIGSTOP)
    else:
        scenario.request_hang(1)
        scenario.wait_for_status(lambda s: s.waiting_for_ranks == (1,) or s.generation > 1)
    scenario.wait_for_event("failure")
    scenario.wait_for_commits()
    assert list_failures(scenario) == [("straggler", [1])]
    assert scenario.find_node(rank=1).pid != agent.pid
    scenario.stop_and_check()


@pytest.mark.parametrize("workers", [1, 2])
def test_step_timeout_restarts_a_hung_worker_without_a_spare(scenario, workers):
    scenario.launch_and_commit(
        workers=workers, storage_nodes=3, step_timeout=1, failure_timeout=600
    )
    scenario.request_hang(0)
    scenario.wait_for_event("failure", cause="straggler", ranks=[0])
    scenario.wait_for_commits()
    scenario.stop_and_check()


def test_step_that_is_slow_on_all_ranks_is_no_straggler(scenario):
    scenario.configure_job(step_count=10, slow_ranks=(0, 1), slow_steps=(7,), slow_seconds=2.5)
    scenario.launch(storage_nodes=3, step_timeout=1).wait()
    assert list_failures(scenario) == []
    assert scenario.check_output() == 10


def test_rank_that_is_slow_at_certain_steps_is_evicted_only_once(scenario):
    scenario.configure_job(step_count=20, slow_ranks=(1,), slow_steps=(7, 17), slow_seconds=2.0)
    scenario.launch(storage_nodes=3, step_timeout=1).wait()
    assert list_failures(scenario) == [("straggler", [1])]
    assert scenario.check_output() == 20
