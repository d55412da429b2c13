"""Launches in which the storage nodes that are up hold no job."""

import pytest
from msgspec.structs import replace

from tests.simulation.checker import Violation
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    assert_no_commit,
    drop_writes_to,
    heal_network,
    start_cluster,
    stop_and_shut_down,
)


def test_disk_that_cannot_be_written_does_not_block_the_creation():
    cluster = Cluster(Settings(step_count=4))
    (host,) = cluster.add_hosts([("storage",)])
    host.disk.is_failing = True
    cluster.run_to_end()
    assert host.disk.state.node_id not in cluster.checker.newest.voters


def test_empty_machines_wait_for_the_other_hosts_of_join():
    cluster = start_cluster(has_witnesses=False)
    stop_and_shut_down(cluster)
    late = [host for host in cluster.hosts if host is not cluster.list_hosts("coordinator")[0]]
    cluster.add_hosts([("storage",)] * 3)
    cluster.relaunch_job()
    cluster.cut_power(*late)
    cluster.run_for(LONG_WAIT_SECONDS)
    (status,) = cluster.list_statuses()
    assert status.state != "failed"
    assert "1 of 2 coordinators are up" in status.message
    cluster.start(*late)
    cluster.run_to_end()


def list_states(cluster):
    return {status.state for status in cluster.list_statuses()}


def restart_on_empty_disks(cluster):
    """Repeat --create. The agents run on, so that they alone know the job."""
    hosts = cluster.list_hosts("storage") + cluster.list_hosts("coordinator")
    cluster.cut_power(*hosts)
    for host in hosts:
        host.disk = cluster.create_disk()
    cluster.config = replace(cluster.config, create=True)
    cluster.start(*hosts)


def test_refused_creation_stays_refused_once_the_workers_have_exited():
    cluster = start_cluster()
    restart_on_empty_disks(cluster)
    cluster.run_until(lambda: "failed" in list_states(cluster))
    cluster.cut_power(*cluster.list_hosts("agent"))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert not any(host.disk.state.job_id for host in cluster.list_hosts("storage"))
    assert "failed" in list_states(cluster)


def test_no_coordinator_reports_lost_data_while_the_first_may_create_the_job():
    cluster = Cluster(Settings(step_count=4))
    first, second = cluster.list_hosts("coordinator")
    second.processes["coordinator"].kill()
    cluster.config = replace(cluster.config, create=False)
    cluster.start(second)
    cluster.network.filters.append(
        lambda source, target, _: source.role == "storage" and target.host is first
    )
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "failed" not in list_states(cluster)
    heal_network(cluster)
    cluster.run_to_end()


def test_lost_quorum_is_reported_to_the_last_machine_but_not_to_the_next_launch():
    cluster = start_cluster()
    storage_hosts = cluster.list_hosts("storage")
    for host in storage_hosts[:2]:
        cluster.replace_disk(host)
    cluster.relaunch_job()
    cluster.run_until(lambda: list_states(cluster) == {"failed"})
    cluster.cut_power(*storage_hosts)
    cluster.run_for(LONG_WAIT_SECONDS)
    for status in cluster.list_statuses():
        assert (status.state, status.superseded_launch_ids) == ("failed", (cluster.launch_id,))
    cluster.start(storage_hosts[2])
    cluster.run_until(lambda: "failed" not in list_states(cluster))


def test_empty_machines_with_every_coordinator_wait_for_the_workers():
    cluster = start_cluster(colocated=True, workers=5, coordinators=1)
    stop_and_shut_down(cluster)
    late = list(cluster.hosts)
    late[0].roles = ("storage", "agent")
    cluster.add_hosts([("storage", "coordinator", "agent"), *[("storage", "agent")] * 2])
    cluster.relaunch_job()
    cluster.cut_power(*late)
    cluster.run_for(LONG_WAIT_SECONDS)
    (status,) = cluster.list_statuses()
    assert status.state != "failed"
    assert "3 agents are up for 5 workers" in status.message
    cluster.start(*late)
    cluster.run_to_end()


def test_creation_waits_for_a_slow_sync():
    cluster = Cluster(Settings(step_count=4))
    cluster.list_nodes("storage")[0].sync_delay_seconds = 3 * FAILURE_TIMEOUT
    cluster.run_until_step(2)


@pytest.mark.parametrize("has_create", [False, True])
def test_replaced_rack_with_every_coordinator_waits_for_the_other_racks(has_create):
    cluster = start_cluster(colocated=True, storage_nodes=3, coordinators=1, step_count=60)
    rack, others = list(cluster.hosts), cluster.add_hosts([("storage",)] * 4)
    for host, domain in zip(cluster.hosts, "aaabbcc", strict=True):
        host.failure_domain = domain
    cluster.relaunch_job()
    cluster.run_until_step(30)
    cluster.cut_power(*rack)
    for host in rack:
        cluster.replace_disk(host)
    cluster.partition_network(others)
    cluster.config = replace(cluster.config, create=has_create)
    cluster.start(*rack)
    cluster.run_for(LONG_WAIT_SECONDS)
    (status,) = cluster.list_statuses()
    assert status.state == "starting" and "a second failure domain" in status.message
    heal_network(cluster)
    cluster.run_to_end()


@pytest.mark.xfail(strict=True, raises=Violation, reason="a known issue")
def test_two_replaced_racks_with_every_coordinator_create_no_job():
    cluster = start_cluster(colocated=True, coordinators=1, step_count=60)
    racks, others = list(cluster.hosts), cluster.add_hosts([("storage",)] * 6)
    for host, domain in zip(cluster.hosts, "aabccddee", strict=True):
        host.failure_domain = domain
    cluster.relaunch_job()
    cluster.run_until_step(30)
    cluster.cut_power(*racks)
    for host in racks:
        cluster.replace_disk(host)
    cluster.partition_network(others)
    cluster.config = replace(cluster.config, create=True)
    cluster.start(*racks)
    cluster.run_for(LONG_WAIT_SECONDS)


def test_added_storage_machines_wait_for_those_that_the_witnesses_name():
    cluster = start_cluster()
    stop_and_shut_down(cluster)
    late = cluster.list_hosts("storage")
    cluster.add_hosts([("storage",)] * 3)
    cluster.relaunch_job()
    cluster.cut_power(*late)
    cluster.run_for(LONG_WAIT_SECONDS)
    for status in cluster.list_statuses():
        assert status.state == "waiting" and f"{late[0].name}-storage" in status.message
    cluster.start(*late)
    cluster.run_to_end()


@pytest.mark.parametrize("lost_index", [0, 2])
@pytest.mark.parametrize("unwritten_indexes", [(), (1,)])
def test_founder_that_dies_during_the_first_write_is_not_needed(lost_index, unwritten_indexes):
    """The first host has the coordinator that creates the job."""
    cluster = Cluster(Settings(colocated=True, coordinators=3, spares=1, step_count=8))
    unwritten = [cluster.hosts[index] for index in (lost_index, *unwritten_indexes)]
    drop_writes_to(cluster, unwritten)
    written = [host for host in cluster.hosts if host not in unwritten]
    cluster.run_until(lambda: all(host.disk.state.job_id for host in written))
    cluster.destroy_host(unwritten[0])
    heal_network(cluster)
    cluster.run_to_end()


def test_founder_that_has_restarted_may_be_an_old_image():
    cluster = Cluster(Settings(has_witnesses=False))
    first, rolled_back, lagging = cluster.list_hosts("storage")
    image = rolled_back.disk.create_image()
    cluster.run_until(lambda: lagging.disk.state.job_id)
    drop_writes_to(cluster, [lagging])
    cluster.run_until_step(4)
    cluster.cut_power(*(host for host in cluster.hosts if host is not lagging))
    image.fragments |= rolled_back.disk.fragments
    cluster.replace_disk(rolled_back, image)
    heal_network(cluster)
    cluster.start(*(host for host in cluster.hosts if host is not first))
    assert_no_commit(cluster)
    cluster.start(first)
    cluster.run_to_end()


def test_empty_machines_with_one_of_three_coordinators_create_no_job():
    cluster = start_cluster(colocated=True, storage_nodes=5, coordinators=3, workers=1)
    first, *late = cluster.hosts
    cluster.cut_power(*cluster.hosts)
    cluster.replace_disk(first)
    cluster.config = replace(cluster.config, create=True, storage_nodes=3)
    cluster.add_hosts([("storage",)] * 2)
    cluster.start(first)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "1 of 3 coordinators are up" in cluster.list_statuses()[0].message
    cluster.start(*late)
    cluster.run_to_end()


@pytest.mark.parametrize(
    "is_emptied",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=Violation, reason="a known issue")
        ),
    ],
)
def test_only_holder_of_an_interrupted_creation_joins_the_next_one(is_emptied):
    cluster = Cluster(Settings(step_count=200, has_witnesses=False))
    host = cluster.list_hosts("storage")[0]
    drop_writes_to(cluster, [other for other in cluster.hosts if other is not host])
    cluster.run_until(lambda: host.disk.state.job_id)
    cluster.add_hosts([("storage",)])
    cluster.relaunch_job()
    cluster.cut_power(host)
    heal_network(cluster)
    cluster.checker.synced.clear()  # The second job reuses the first version.
    cluster.run_until_step(4)
    if is_emptied:
        cluster.replace_disk(host)
    cluster.start(host)
    cluster.run_until(
        lambda: host.disk.state.node_id in cluster.checker.newest.voters, LONG_WAIT_SECONDS
    )
