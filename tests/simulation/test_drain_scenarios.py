"""When a machine counts as drained, and that it stays so. The cluster checks every promise."""

import pytest

from stepmark.coordinator import membership
from stepmark.protocol.agent import AgentDirective, AgentReport
from stepmark.protocol.control import Command
from stepmark.quorum.messages import ConfirmFragments
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    block_rewrites,
    count_prepared_ranks,
    find_agent,
    heal_network,
    list_holders,
    list_voter_names,
    start_cluster,
)


def is_drained(cluster, host):
    return any(host.name in status.drained for status in cluster.list_statuses())


def drain_host(cluster, host):
    cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until(lambda: is_drained(cluster, host))


def is_needed(cluster, host):
    record, node_id = cluster.checker.newest, host.disk.state.node_id
    return node_id in record.get_members() or any(
        node_id in stored.holders for stored in record.iterate_objects()
    )


def assert_never_needed(cluster, host):
    assert not cluster.loop.run_until(lambda: is_needed(cluster, host), LONG_WAIT_SECONDS)


def test_drain_waits_for_the_fragments_of_a_silent_storage_node():
    cluster = start_cluster(storage_nodes=6, spares=4, colocated=True, step_count=90)
    busy = {find_agent(cluster, rank).host for rank in range(2)}
    host = next(host for host in reversed(cluster.hosts) if host not in busy)
    host.processes["storage"].pause()
    cluster.run_for(1.5 * FAILURE_TIMEOUT)
    assert is_needed(cluster, host)
    drain_host(cluster, host)
    assert not is_needed(cluster, host)


def start_cluster_with_empty_storage_node():
    options = {"checkpoint_steps": 20, "local_snapshots": False}
    cluster = start_cluster(storage_nodes=5, step_count=120, options=options)
    (host,) = cluster.add_hosts([("storage",)])
    cluster.run_until(lambda: host.name in list_voter_names(cluster))
    return cluster, host


def test_drain_waits_for_the_upload_that_has_fragments_on_the_machine():
    cluster, host = start_cluster_with_empty_storage_node()
    cluster.run_until(lambda: host.disk.fragments)
    cluster.network.filters.append(lambda _, __, message: isinstance(message, AgentReport))
    cluster.loop.schedule(FAILURE_TIMEOUT / 2, None, heal_network, cluster)
    drain_host(cluster, host)
    assert_never_needed(cluster, host)


def test_attempt_that_missed_the_drain_commits_nothing_on_the_machine():
    cluster, host = start_cluster_with_empty_storage_node()
    leader = cluster.find_leader().machine.leader
    cluster.run_until(lambda: leader.group.checkpoints.permit and leader.group.step == 38)
    cluster.network.filters.append(lambda _, __, message: isinstance(message, AgentDirective))
    drain_host(cluster, host)
    cluster.run_until(lambda: count_prepared_ranks(cluster))
    heal_network(cluster)
    assert host.disk.fragments
    assert_never_needed(cluster, host)


def test_drain_outlasts_every_coordinator_and_ends_with_the_launcher():
    cluster = start_cluster(storage_nodes=6, step_count=150)
    host = cluster.list_hosts("storage")[0]
    drain_host(cluster, host)
    for node in cluster.list_nodes("coordinator"):
        cluster.crash_node(node)
        cluster.start(node.host)
    assert_never_needed(cluster, host)
    assert is_drained(cluster, host)
    cluster.cut_power(host)
    cluster.launch_id += 1
    cluster.start(host)
    cluster.run_until(lambda: host.name in list_voter_names(cluster))
    assert not is_drained(cluster, host)


def test_complete_drain_is_not_suspended_when_other_machines_fail():
    cluster = start_cluster(storage_nodes=4, step_count=150, options={"data_fragments": 1})
    host, failed, *_ = cluster.list_hosts("storage")
    drain_host(cluster, host)
    cluster.cut_power(failed)
    assert_never_needed(cluster, host)


def test_third_storage_node_is_not_drained():
    cluster = start_cluster(step_count=90)
    host = cluster.list_hosts("storage")[0]
    cluster.send_command(Command("drain", machine=host.name))
    assert not cluster.loop.run_until(lambda: is_drained(cluster, host), LONG_WAIT_SECONDS)
    cluster.add_hosts([("storage",)])
    cluster.run_until(lambda: is_drained(cluster, host))
    assert not is_needed(cluster, host)


@pytest.mark.parametrize("node_count", [3, 5])
def test_machine_that_leaves_with_a_vote_is_needed_until_it_is_replaced(node_count):
    cluster = start_cluster(storage_nodes=node_count, step_count=90)
    host, leader = cluster.list_hosts("storage")[0], cluster.find_leader()
    cluster.send_command(Command("drain", machine=host.name, is_forced=True))
    cluster.run_until(lambda: leader.get_status().needed_machines)
    assert not is_drained(cluster, host)
    cluster.cut_power(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert leader.get_status().needed_machines == (host.name,)
    cluster.add_hosts([("storage",)])
    cluster.run_until(lambda: not leader.get_status().needed_machines)
    assert not is_needed(cluster, host)


def test_restart_of_an_agent_during_a_forced_drain_does_not_stop_the_job():
    cluster = start_cluster(workers=3, spares=1, storage_nodes=4, colocated=True, segment_bytes=1)
    cluster.run_until_step(12)
    host = cluster.find_leader().host
    block_rewrites(cluster)
    cluster.send_command(Command("drain", machine=host.name, is_forced=True))
    cluster.run_until(lambda: cluster.list_events("drain"))
    cluster.network.filters.append(lambda _, __, message: isinstance(message, ConfirmFragments))
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    assert host.name in cluster.find_leader().get_status().draining
    node = next(node for node in cluster.list_nodes("agent") if node.host is not host)
    cluster.crash_node(node)
    cluster.run_for(FAILURE_TIMEOUT / 2)
    cluster.start(node.host)
    heal_network(cluster)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.outcome.state == "finished"


def test_drain_does_not_wait_for_an_object_that_is_lost():
    cluster = start_cluster(storage_nodes=5, step_count=90, segment_bytes=1)
    cluster.checker.accepts_lost_output = True
    *lost, _, (_, host) = list_holders(cluster, cluster.checker.newest.outputs[0][0].stored)
    for fragment, holder in lost:
        cluster.delete_fragments(holder.disk, [fragment])
        holder.processes["storage"].discard_if_damaged([fragment])
    cluster.relaunch_job(accept_lost_output=True)
    cluster.run_until_step(6)
    drain_host(cluster, host)
    assert not cluster.checker.newest.outcome
    assert cluster.find_leader().get_status().redundancy == 1
    cluster.run_to_end()
    assert len(cluster.checker.newest.outputs[0]) < 20  # The other segments are still merged.


def test_drain_of_the_old_launcher_does_not_complete_after_a_reboot():
    cluster = start_cluster(storage_nodes=6, spares=4, colocated=True, step_count=150)
    busy = {find_agent(cluster, rank).host for rank in range(2)}
    host = next(host for host in reversed(cluster.hosts) if host not in busy)
    cluster.crash_node(host.processes["storage"])  # The old agent looks live for longer.
    cluster.cut_power(host)
    cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until(lambda: cluster.checker.newest.membership.drains)
    cluster.launch_id += 1
    cluster.start(host)
    cluster.run_until(
        lambda: all(drain.is_complete for drain in cluster.checker.newest.membership.drains)
    )
    assert not cluster.checker.newest.membership.drains
    drain_host(cluster, host)
    assert_never_needed(cluster, host)


def test_drain_moves_objects_with_more_parity_than_the_record(monkeypatch):
    cluster = start_cluster(storage_nodes=5, step_count=300)
    cluster.send_command(Command("pin", 4, edit_id=1))
    cluster.run_until(lambda: cluster.checker.newest.index.edit_ids)
    first, second, *_ = cluster.list_hosts("storage")
    drain_host(cluster, first)
    update_record = membership.Membership.update_record

    def reset_parity(self, record, *arguments):
        """As at the first launch with a record that is older than format 4."""
        record = (
            record.replace_membership(parity_count=1)
            if record.membership.parity_count == 2
            else record
        )
        return update_record(self, record, *arguments)

    monkeypatch.setattr(membership.Membership, "update_record", reset_parity)
    cluster.run_until(lambda: cluster.checker.newest.membership.parity_count == 1)
    drain_host(cluster, second)
    assert not is_needed(cluster, second)


@pytest.mark.parametrize("role", ["agent", "storage", "coordinator"])
def test_one_of_two_concurrent_drains_takes_the_only_spare(role):
    cluster = start_cluster(storage_nodes=4, spares=1, step_count=300)
    hosts = cluster.list_hosts(role)[:2]
    for host in hosts:
        cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until_step(60)
    assert sum(is_drained(cluster, host) for host in hosts) == 1
    cluster.add_hosts([(role,)])
    cluster.run_until(lambda: all(is_drained(cluster, host) for host in hosts))


def test_machine_that_left_after_sigterm_does_not_allow_another_drain():
    cluster = start_cluster(spares=1, step_count=300)
    terminated, host, _ = cluster.list_hosts("agent")
    cluster.send_command(Command("drain", machine=terminated.name, is_forced=True))
    cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until(lambda: is_drained(cluster, terminated))
    for node in list(terminated.processes.values()):
        cluster.crash_node(node)
    cluster.run_until_step(60)
    assert not is_drained(cluster, host)


def test_restarted_leader_does_not_complete_a_suspended_drain():
    cluster = start_cluster(spares=1, coordinators=1, has_witnesses=False, step_count=300)
    host, lost = (find_agent(cluster, rank).host for rank in range(2))
    cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until(lambda: cluster.checker.newest.membership.drains)
    cluster.cut_power(lost)
    cluster.crash_node(leader := cluster.find_leader())
    cluster.start(leader.host)
    cluster.run_until_step(60)
    assert not is_drained(cluster, host)
