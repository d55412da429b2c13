"""A free choice among machines avoids those whose hypervisor withholds CPU time."""

import pytest

from stepmark.coordinator.scheduling.steal_times import REFRESH_SECONDS
from stepmark.protocol.control import Command
from stepmark.quorum.messages import ConfirmFragments
from tests.simulation import test_adoption_scenarios as adoptions
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import find_agent
from tests.simulation.test_speed_scenarios import (
    list_moved_ranks,
    list_spare_hosts,
    run_until_restart,
    slow_down_rank,
    start_job,
)


def start_job_with_starved_spares():
    """Return the cluster, and the only spare without steal time, whose name is the last."""
    cluster = start_job(spares=3, step_count=120)
    cluster.run_until_step(25)
    cluster.run_for(2 * FAILURE_TIMEOUT)  # The standby coordinators get no reports after that.
    *starved, unaffected = list_spare_hosts(cluster)
    for host in starved:
        host.steal_fraction = 0.2
    cluster.run_for(2)
    return cluster, unaffected


def test_starved_machines_are_the_spares_of_a_launch():
    cluster = Cluster(Settings(workers=4, spares=2, step_count=20), seed=0)
    starved = cluster.list_hosts("agent")[:2]
    for host in starved:
        host.steal_fraction = 0.2
    cluster.run_until(lambda: cluster.list_events("running"))
    assert list_spare_hosts(cluster) == starved


@pytest.mark.parametrize("fault", ["crash", "silence", "drain", "crash with the leader"])
def test_rank_goes_to_the_spare_with_the_least_steal_time(fault):
    cluster, expected = start_job_with_starved_spares()
    agent = find_agent(cluster, 1)
    if fault == "crash with the leader":
        cluster.crash_node(cluster.find_leader())
    if fault == "drain":
        cluster.send_command(Command("drain", machine=agent.host.name))
    elif fault == "silence":
        cluster.cut_power(agent.host)
    else:
        cluster.crash_node(agent)
    run_until_restart(cluster)
    assert find_agent(cluster, 1).host is expected
    assert len(cluster.list_events("download")) == 1


@pytest.mark.parametrize("fault", ["crash", "silence", "drain"])
def test_steal_time_of_a_download_does_not_cancel_it(fault):
    cluster, expected = start_job_with_starved_spares()
    agent = find_agent(cluster, 1)
    if fault == "drain":
        cluster.send_command(Command("drain", machine=agent.host.name))
    elif fault == "silence":
        cluster.cut_power(agent.host)
    else:
        cluster.crash_node(agent)
    cluster.run_until(lambda: cluster.list_events("download"))
    expected.steal_fraction = 0.6
    run_until_restart(cluster)
    assert find_agent(cluster, 1).host is expected
    assert len(cluster.list_events("download")) == 1


def test_download_of_an_uncommitted_part_stays_on_its_spare():
    """Until the commit, no report shows that the spare holds the part of a checkpoint."""
    cluster = adoptions.start_cluster(spares=3)
    spares = list_spare_hosts(cluster)
    cluster.network.filters.append(lambda _, __, message: isinstance(message, ConfirmFragments))
    adoptions.lose_machines(cluster, 2)
    cluster.run_until(lambda: cluster.list_events("adoption") and cluster.list_events("download"))
    (expected,) = [host for host in spares if host.processes["agent"].machine.directive.restore]
    expected.steal_fraction = 0.6
    cluster.run_for(1.5 * REFRESH_SECONDS)
    cluster.network.filters.clear()
    run_until_restart(cluster)
    assert find_agent(cluster, 2).host is expected


def test_slow_rank_moves_to_the_spare_with_the_least_steal_time():
    cluster, expected = start_job_with_starved_spares()
    slow_down_rank(cluster, 2, 3.0)
    run_until_restart(cluster)
    assert list_moved_ranks(cluster) == [[2]]
    assert find_agent(cluster, 2).host is expected
