"""Disks that fail reads, hang, fill up or move. The cluster checks every promise as it runs."""

import pytest
from msgspec.structs import replace

from stepmark.protocol.control import Command
from stepmark.quorum.messages import ConfirmFragments
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.network import Node
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    find_agent,
    has_full_redundancy,
    list_holders,
    list_voter_names,
    start_cluster,
    wait_until_repaired,
)


def get_status(cluster):
    return cluster.find_leader().get_status(include_nodes=True)


def list_holder_hosts(cluster):
    objects = cluster.checker.live_objects.values()
    return {host for stored in objects for _, host in list_holders(cluster, stored)}


def stop_job(cluster):
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.run_for(0.5)
    cluster.shut_down()


def start_idle_cluster(**settings):
    """Return a cluster whose ranks run one endless step, so that only repairs replace objects."""
    cluster = start_cluster(options={"step_timeout": 1000.0}, **settings)
    for rank in range(cluster.settings.workers):
        find_agent(cluster, rank).worker.hangs_in_next_step = True
    cluster.run_for(2.0)
    return cluster


def find_spare(cluster):
    ranks = [find_agent(cluster, rank) for rank in range(cluster.settings.workers)]
    return next(agent for agent in cluster.list_nodes("agent") if agent not in ranks)


def assign_racks(monkeypatch, rack_count):
    """Put the hosts of each process that starts from now on into racks, in turn."""
    initialize_node = Node.__init__

    def initialize_in_rack(node, cluster, host, role):
        initialize_node(node, cluster, host, role)
        rack = f"rack{cluster.hosts.index(host) % rack_count}"
        node.info = replace(node.info, failure_domain=rack)

    monkeypatch.setattr(Node, "__init__", initialize_in_rack)


def test_resume_waits_for_read_errors_on_all_disks_to_end():
    cluster = start_cluster(storage_nodes=5)
    stop_job(cluster)
    step = cluster.get_committed_step()
    for host in cluster.list_hosts("storage"):
        host.disk.unreadable = set(host.disk.fragments)
    cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)
    assert (cluster.get_committed_step(), cluster.checker.newest.outcome) == (step, None)
    assert get_status(cluster).redundancy < 0
    for host in cluster.list_hosts("storage"):
        host.disk.unreadable = set()
    cluster.run_to_end()


def test_checkpoints_wait_for_unreadable_output():
    cluster = start_cluster(segment_bytes=1)
    holders = list_holders(cluster, cluster.checker.newest.outputs[0][0].stored)
    for fragment, host in holders:
        host.disk.unreadable = {fragment}
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.get_committed_step() == 4
    assert "is on unavailable storage nodes: host0-storage" in get_status(cluster).message
    for _, host in holders:
        host.disk.unreadable = set()
    cluster.run_to_end()


def test_unreadable_fragments_are_rebuilt_and_deleted_only_afterwards():
    cluster = start_idle_cluster(storage_nodes=5)
    node = cluster.list_nodes("storage")[0]
    fragments = {f for f in node.disk.fragments if f.key in cluster.checker.live_objects}
    node.disk.unreadable = fragments
    node.discard_if_damaged(fragments)
    cluster.run_until(lambda: get_status(cluster).redundancy == 1)
    cluster.run_until(lambda: get_status(cluster).redundancy == 2)
    cluster.run_until(lambda: fragments.isdisjoint(node.disk.fragments))
    assert has_full_redundancy(cluster)


@pytest.mark.parametrize("fault", ["is_hung", "has_read_errors"])
@pytest.mark.parametrize("start", [start_cluster, start_idle_cluster])
def test_disk_without_progress_loses_its_vote_and_its_data_is_rebuilt(start, fault):
    cluster = start(storage_nodes=6, step_count=200, segment_bytes=1)
    host = cluster.list_hosts("storage")[0]
    setattr(host.disk, fault, True)
    cluster.run_until(lambda: host.name not in list_voter_names(cluster), 8 * FAILURE_TIMEOUT)
    assert [node.machine for node in get_status(cluster).nodes if node.disk_error] == [host.name]
    cluster.run_until(lambda: host not in list_holder_hosts(cluster))
    setattr(host.disk, fault, False)
    wait_until_repaired(cluster)


def test_pause_during_a_write_is_no_disk_error():
    cluster = start_cluster(storage_nodes=5)
    node, errors = cluster.list_nodes("storage")[0], set()
    node.disk.is_hung = True
    cluster.run_for(FAILURE_TIMEOUT)
    node.pause()
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.network.filters.append(lambda *sent: errors.add(getattr(sent[2], "disk_error", "")))
    node.resume()
    cluster.run_for(FAILURE_TIMEOUT)
    assert errors == {""}


@pytest.mark.parametrize("timeout_count", [1, 3, 6])
def test_job_finishes_although_every_sync_is_slow(timeout_count):
    cluster = start_cluster(storage_nodes=5, step_count=100)
    for node in (*cluster.list_nodes("storage"), *cluster.list_nodes("witness")):
        node.sync_delay_seconds = timeout_count * FAILURE_TIMEOUT
    cluster.run_to_end(timeout=600.0)
    assert len(cluster.checker.newest.voters) == 5


@pytest.mark.parametrize("damage", ["delete_fragments", "corrupt_fragments"])
@pytest.mark.parametrize("pause_timeouts", [(1.8,), (1.4, 1.8), (1.4, 3.0, 6.0)])
def test_damage_during_a_pause_of_the_leader_is_not_committed(pause_timeouts, damage):
    """Each pause starts when the holders have answered a check of presence."""
    cluster = start_cluster(coordinators=1, storage_nodes=5, step_count=100)
    leader, requests = cluster.find_leader(), []

    def observe_message(_source, _target, message):
        if isinstance(message, ConfirmFragments) and message.presence_only:
            requests.append(message)

    cluster.network.filters.append(observe_message)
    for timeout_count in pause_timeouts:
        leader.resume()
        requests.clear()
        cluster.run_until(lambda: requests)
        leader.pause()
        cluster.run_for(timeout_count * FAILURE_TIMEOUT)
    attempt = (requests[0].generation, requests[0].attempt)
    for host in cluster.list_hosts("storage"):
        fragments = [f for f in host.disk.fragments if f.key[:2] == attempt]
        getattr(cluster, damage)(host.disk, fragments)
    leader.resume()
    cluster.run_until_step(cluster.get_committed_step() + 1)
    newest = cluster.checker.newest.checkpoints[-1]
    assert (newest.generation, newest.attempt) != attempt


def test_late_disks_are_not_lost_when_the_others_have_changed_hosts():
    cluster = start_cluster(storage_nodes=8, workers=1, step_count=40)
    stop_job(cluster)
    hosts = cluster.list_hosts("storage")
    disks = [host.disk for host in hosts]
    for host, disk in zip(hosts, disks[4:] + disks[:4], strict=True):
        host.disk = disk
    cluster.relaunch_job()
    cluster.cut_power(*hosts[5:])
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.checker.newest.outcome is None
    cluster.start(*hosts[5:])
    cluster.run_to_end()


def test_object_is_lost_once_its_holders_were_wiped():
    cluster = start_idle_cluster(storage_nodes=7, segment_bytes=1)
    stored = cluster.checker.newest.checkpoints[-1].parts[0].base
    hosts = [host for _, host in list_holders(cluster, stored)][:3]
    cluster.cut_power(*hosts)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    assert not cluster.find_leader().machine.leader.storage.is_lost(stored)
    for host in hosts:
        cluster.replace_disk(host)
    cluster.start(*hosts)
    cluster.run_until(lambda: cluster.find_leader().machine.leader.storage.is_lost(stored))


def test_objects_are_placed_again_when_the_failure_domains_change(monkeypatch):
    cluster = start_cluster(storage_nodes=10, segment_bytes=1, step_count=100)
    stop_job(cluster)
    assign_racks(monkeypatch, 5)
    cluster.relaunch_job()
    cluster.run_until(lambda: cluster.find_leader() and get_status(cluster).redundancy is not None)
    cluster.run_until(lambda: get_status(cluster).redundancy == 2)
    for stored in cluster.checker.live_objects.values():
        racks = {cluster.hosts.index(host) % 5 for _, host in list_holders(cluster, stored)}
        assert len(racks) == len(stored.holders) == stored.data_count + 2


def test_fragments_go_to_the_other_nodes_in_the_racks_of_full_disks(monkeypatch):
    assign_racks(monkeypatch, 3)
    cluster = start_cluster(storage_nodes=9)
    for host in cluster.list_hosts("storage")[:2]:
        host.disk.is_full = True
    cluster.run_to_end()


@pytest.mark.parametrize("fault", ["fails", "hangs"])
@pytest.mark.parametrize("spare_count", [1, 2])
def test_repair_moves_away_from_a_spare_that_cannot_do_it(spare_count, fault):
    cluster = start_idle_cluster(storage_nodes=6, spares=spare_count)
    host = find_spare(cluster).host
    cluster.crash_node(host.processes["witness"])  # A disk_error would exclude the spare at once.
    disk = host.disk
    disk.is_full, disk.is_hung = fault == "fails", fault == "hangs"
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    wait_until_repaired(cluster)
    assert len(cluster.list_events("rewrite_failed")) == 1


def test_status_names_the_error_of_a_repair_that_no_agent_can_do():
    cluster = start_idle_cluster(storage_nodes=6)
    for host in cluster.list_hosts("agent"):
        host.disk.is_full = True
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "No space left on device" in get_status(cluster).message


def test_repair_that_takes_longer_than_its_timeout_on_every_agent_ends():
    cluster = start_idle_cluster(storage_nodes=6, spares=2, workers=1, segment_bytes=1000)
    for agent in cluster.list_nodes("agent"):
        agent.transfers.upload_seconds = 20 * FAILURE_TIMEOUT
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.run_until(lambda: has_full_redundancy(cluster), timeout=600.0)


def test_agent_of_another_job_is_no_spare():
    cluster = start_idle_cluster(storage_nodes=6, spares=1)
    spare = find_spare(cluster)
    spare.machine.directive = replace(spare.machine.directive, job_id=1)
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    wait_until_repaired(cluster)
    assert not cluster.list_events("rewrite_failed")
    assert sum(node.role == "agent" for node in get_status(cluster).nodes) == 2


@pytest.mark.parametrize(
    ("fault", "is_readable"), [("is_failing", True), ("is_hung", False), ("has_read_errors", False)]
)
def test_redundancy_is_negative_only_if_disks_cannot_be_read(fault, is_readable):
    cluster = start_cluster()
    for host in cluster.list_hosts("storage"):
        setattr(host.disk, fault, True)
    cluster.run_for(LONG_WAIT_SECONDS)
    redundancy = get_status(cluster).redundancy
    assert redundancy == 0 if is_readable else redundancy < 0
