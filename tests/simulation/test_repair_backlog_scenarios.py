"""Repairs of many small objects, whose agents do not wait for each commit."""

import pytest

from stepmark.protocol.control import Command
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.notice_checker import count_spare_fragments
from tests.simulation.scenario_steps import find_agent

MILESTONE_COUNT = 40
TIMEOUT_SECONDS = 200.0


def start_backlog():
    """Return a cluster that has begun to repair its milestones, and the lost node's id."""
    options = {"checkpoint_steps": 10_000, "milestone_steps": 1}
    cluster = Cluster(Settings(storage_nodes=6, step_count=3000, has_deltas=False, options=options))
    cluster.run_until_step(MILESTONE_COUNT)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.shut_down()
    cluster.relaunch_job(milestone_steps=None)
    count = len(cluster.list_events("running"))
    cluster.run_until(lambda: len(cluster.list_events("running")) > count)
    host = cluster.list_hosts("storage")[-1]
    node_id = host.disk.state.node_id
    cluster.destroy_host(host)
    cluster.run_until(lambda: len(cluster.list_events("rewrite")) > 10)
    return cluster, node_id


def wait_for_repairs(cluster, node_id):
    def is_repaired():
        return all(node_id not in s.holders for s in cluster.checker.newest.iterate_objects())

    cluster.run_until(is_repaired, TIMEOUT_SECONDS)
    record = cluster.checker.newest
    assert count_spare_fragments(record.iterate_objects(), []) == record.membership.parity_count


def test_one_write_records_several_repairs_of_each_agent():
    cluster, node_id = start_backlog()
    wait_for_repairs(cluster, node_id)
    times = [event.time for event in cluster.events if event.name == "rewrite"]
    assert max(map(times.count, times)) > 2 * len(cluster.list_nodes("agent"))


@pytest.mark.parametrize("fault", ["worker", "agent", "leader", "holder"])
def test_detached_repairs_survive_a_fault(fault):
    cluster, node_id = start_backlog()
    leader = cluster.find_leader()
    rewrites = leader.machine.leader.rewrites
    cluster.run_until(lambda: len(rewrites.list_open_attempts()) > len(rewrites.tasks) + 2)
    agent, holder = find_agent(cluster, 0), cluster.list_nodes("storage")[0]
    if fault == "worker":
        agent.kill_worker()
    else:
        cluster.crash_node(node := {"agent": agent, "leader": leader, "holder": holder}[fault])
        cluster.loop.schedule(0.5, None, cluster.start, node.host)
    wait_for_repairs(cluster, node_id)
