"""What a stalled rank costs. With the default failure timeout, 8 timeouts are 40 s."""

import pytest

from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import find_agent


def start_cluster(age_timeouts, spares=1, **options):
    """Return a cluster whose rollback point has this age, and the agent of rank 1."""
    options |= {"checkpoint_steps": 1000, "trial_restore_seconds": None}
    cluster = Cluster(Settings(spares=spares, step_count=900, options=options))
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.run_for(age_timeouts * FAILURE_TIMEOUT)
    return cluster, find_agent(cluster, 1)


def get_step(cluster):
    return max(node.worker.read_progress().step for node in cluster.list_nodes("agent"))


@pytest.mark.parametrize("spares", [0, 1])
@pytest.mark.parametrize("age_timeouts", [0.5, 3, 6, 6.5, 7, 7.5, 9, 30])
def test_pause_of_8_timeouts_costs_at_most_9_at_any_age(age_timeouts, spares):
    cluster, agent = start_cluster(age_timeouts, spares)
    step = get_step(cluster)
    for process in (agent, agent.worker):
        process.pause()
    cluster.loop.schedule(8 * FAILURE_TIMEOUT, None, agent.resume)
    cluster.loop.schedule(8.2 * FAILURE_TIMEOUT, None, agent.worker.resume)
    cluster.run_until(lambda: get_step(cluster) > step + 1, 9 * FAILURE_TIMEOUT)
    if not spares or age_timeouts > 7:
        assert not cluster.list_events("failure")


@pytest.mark.parametrize("fault", ["power_loss", "partition", "one_way_partition"])
@pytest.mark.parametrize("is_stopped_first", [False, True])
def test_silent_machine_is_replaced_after_one_timeout(fault, is_stopped_first):
    cluster, agent = start_cluster(20)
    if is_stopped_first:
        agent.pause()
        cluster.run_for(3 * FAILURE_TIMEOUT)
        assert cluster.find_leader().get_status().waiting_for_ranks == (1,)
    if fault == "power_loss":
        cluster.cut_power(agent.host)
    else:
        cluster.partition_network([agent.host], one_way=fault == "one_way_partition")
    cluster.run_until(lambda: cluster.list_events("failure"), 1.3 * FAILURE_TIMEOUT)


@pytest.mark.parametrize(("age_timeouts", "expected_timeouts"), [(3, 1), (8, 9), (20, 20)])
@pytest.mark.parametrize("step_timeout", [None, 3600])
def test_agent_that_never_resumes_is_replaced(age_timeouts, expected_timeouts, step_timeout):
    cluster, agent = start_cluster(age_timeouts, step_timeout=step_timeout)
    agent.pause()
    start_time = cluster.loop.now
    cluster.run_until(lambda: cluster.list_events("failure"))
    assert cluster.list_events("failure")[0]["cause"] == "lost"
    timeouts = (cluster.loop.now - start_time) / FAILURE_TIMEOUT
    assert timeouts == pytest.approx(expected_timeouts, rel=0.1, abs=0.3)
