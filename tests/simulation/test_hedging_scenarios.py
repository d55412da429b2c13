"""When a spare downloads the part of a rank that is not lost yet, and when it does not."""

import pytest

from stepmark.protocol.agent import AgentReport
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import find_agent, heal_network, start_cluster
from tests.simulation.test_recovery_scenarios import get_newest_part, start_cluster_with_spare


def test_spare_has_the_part_of_a_silent_machine_before_the_timeout():
    cluster, spare = start_cluster_with_spare()
    cluster.cut_power(find_agent(cluster, 1).host)
    cluster.run_until(lambda: spare.machine.buffers.restored, FAILURE_TIMEOUT)
    assert not cluster.list_events("failure")
    cluster.run_until(lambda: spare.machine.directive.assignment)
    assert get_newest_part(cluster, 1).digest in spare.machine.buffers.list_part_digests()
    cluster.run_to_end()
    assert len(cluster.list_events("download")) == 1


def test_false_suspicion_costs_one_download_of_one_spare_and_no_rollback():
    cluster = start_cluster(spares=3)
    agent = find_agent(cluster, 1)
    agent.pause()
    cluster.run_for(0.7 * FAILURE_TIMEOUT)
    agent.resume()
    cluster.run_for(FAILURE_TIMEOUT)
    assert all(node.machine.directive.restore is None for node in cluster.list_nodes("agent"))
    cluster.run_to_end()
    assert len(cluster.list_events("download")) == len(cluster.list_events("assignment")) == 1


@pytest.mark.parametrize("stall", ["process", "network"])
def test_stall_of_the_leader_starts_no_download(stall):
    """The spare's report is the first that arrives afterwards."""
    cluster, spare = start_cluster_with_spare(workers=4, coordinators=1)
    leader, heartbeat_seconds = cluster.find_leader(), FAILURE_TIMEOUT / 6
    muted = set(cluster.list_nodes("agent"))
    cluster.network.filters.append(
        lambda source, _, message: isinstance(message, AgentReport) and source in muted
    )
    if stall == "process":
        cluster.run_for(heartbeat_seconds)
        leader.pause()
        cluster.run_for(1.5 * heartbeat_seconds)
        leader.resume()
    else:
        cluster.run_for(2.5 * heartbeat_seconds)
    muted.remove(spare)
    cluster.run_for(1.1 * heartbeat_seconds)
    heal_network(cluster)
    cluster.run_to_end()
    assert len(cluster.list_events("assignment")) == 1
    assert not cluster.list_events("download")
