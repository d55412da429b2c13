"""Commands that meet a deposed leader, or whose messages arrive late."""

import pytest
from msgspec.structs import replace

from stepmark.protocol.control import Command
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    drop_writes_to,
    find_agent,
    heal_network,
    start_cluster,
)

STEP = 4


def start_cluster_with_pin():
    cluster = start_cluster(step_count=200)
    edit_record(cluster, "pin")
    return cluster


def create_edit(cluster, action):
    previous_id = cluster.checker.newest.get_last_edit_id()
    edit_id = 1 + cluster.rng.getrandbits(62)
    return Command(action, STEP, edit_id=edit_id, previous_edit_id=previous_id)


def edit_record(cluster, action):
    edit = create_edit(cluster, action)
    cluster.send_command(edit)
    cluster.run_until(lambda: edit.edit_id in cluster.checker.newest.index.edit_ids)


def list_pinned_steps(cluster):
    return [c.step for c in cluster.checker.newest.checkpoints if c.pinned]


def test_unpin_that_arrives_after_a_later_pin_has_no_effect():
    cluster = start_cluster_with_pin()
    delayed = create_edit(cluster, "unpin")
    edit_record(cluster, "pin")
    cluster.send_command(delayed)
    cluster.run_for(FAILURE_TIMEOUT)
    assert list_pinned_steps(cluster) == [STEP]


def test_last_of_the_edits_that_wait_for_a_quorum_is_applied():
    cluster = start_cluster_with_pin()
    drop_writes_to(cluster, cluster.hosts)
    cluster.run_until(lambda: cluster.find_leader().machine.proposer.pending)
    for action in ("pin", "unpin", "pin"):
        cluster.send_command(create_edit(cluster, action))
        cluster.run_for(0.1)
    heal_network(cluster)
    cluster.run_for(FAILURE_TIMEOUT)
    assert list_pinned_steps(cluster) == [STEP]


def test_uncommitted_unpin_ends_with_the_term_of_its_leader():
    cluster = start_cluster_with_pin()
    first = cluster.find_leader()
    cluster.run_until(lambda: first.machine.proposer.pending)
    cluster.partition_network([first.host])
    first.receive(None, create_edit(cluster, "unpin"))
    cluster.run_until(lambda: cluster.find_leader() not in (None, first))
    heal_network(cluster)
    cluster.run_until(lambda: not first.machine.leader)
    cluster.crash_node(cluster.find_leader())
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader() is first
    assert list_pinned_steps(cluster) == [STEP]


@pytest.mark.parametrize("is_deposed", [False, True])
def test_probe_confirms_a_quorum_only_if_no_successor_was_elected(is_deposed):
    """After a reset, the nodes elect a successor at once, while the leader sees only silence."""
    cluster = start_cluster()
    first = cluster.find_leader()
    if is_deposed:
        cluster.partition_network([first.host])
        for node in cluster.list_nodes("storage") + cluster.list_nodes("witness"):
            node.call_later(0.01, node.handle_disconnect, first)
        cluster.run_until(lambda: cluster.find_leader() not in (None, first))
    probe = first.machine.start_probe(first.read_clock())
    assert probe and not first.machine.is_probe_confirmed(probe)
    cluster.run_for(FAILURE_TIMEOUT / 2)
    assert first.machine.is_probe_confirmed(probe) != is_deposed


def create_request(cluster, action):
    machine = find_agent(cluster, 0).host.name if action == "drain" else ""
    return Command(action, machine=machine)


def has_applied_request(cluster):
    return bool(cluster.checker.newest.outcome or cluster.checker.newest.membership.drains)


@pytest.mark.parametrize("action", ["stop", "drain"])
def test_request_that_never_reached_the_leader_has_no_effect_after_a_failover(action):
    cluster = start_cluster(step_count=1000, spares=1)
    leader = cluster.find_leader()
    [standby] = (node for node in cluster.list_nodes("coordinator") if node is not leader)
    cluster.partition_network([standby.host])
    standby.receive(None, replace(create_request(cluster, action), generation=1))
    cluster.run_for(2 * FAILURE_TIMEOUT)
    heal_network(cluster)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.crash_node(leader)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader() is standby and not has_applied_request(cluster)


def test_undelivered_stop_has_no_effect_if_the_leader_fails_during_the_partition():
    cluster = start_cluster(step_count=1000, spares=1)
    leader = cluster.find_leader()
    [standby] = (node for node in cluster.list_nodes("coordinator") if node is not leader)
    cluster.partition_network([standby.host])
    standby.receive(None, replace(create_request(cluster, "stop"), generation=1))
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.crash_node(leader)
    heal_network(cluster)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert not has_applied_request(cluster)


@pytest.mark.parametrize("action", ["stop", "drain"])
def test_request_that_the_leader_has_long_kept_survives_a_failover(action):
    cluster = start_cluster(step_count=1000, spares=1)
    drop_writes_to(cluster, cluster.hosts)
    cluster.send_command(create_request(cluster, action))
    cluster.run_for(2 * FAILURE_TIMEOUT)
    assert not has_applied_request(cluster)
    cluster.crash_node(cluster.find_leader())
    heal_network(cluster)
    cluster.run_until(lambda: has_applied_request(cluster))


def test_commands_wait_for_a_leader_between_two_bursts_of_reports():
    cluster = start_cluster()
    leader = cluster.find_leader()
    standby = next(node for node in cluster.list_nodes("coordinator") if node is not leader)
    cluster.partition_network([leader.host])
    cluster.run_for(0.6 * FAILURE_TIMEOUT)
    assert not standby.machine.hears_leader(standby.read_clock())
    report = leader.machine.create_report()
    assert not report.has_quorum
    assert leader.machine.start_probe(leader.read_clock())
    standby.machine.handle_message(standby.read_clock(), report)
    assert standby.machine.hears_leader(standby.read_clock())
