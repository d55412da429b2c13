"""Standbys and deposed leaders, whose record or whose command's consent is outdated."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from stepmark.protocol.config import digest_join_list
from stepmark.protocol.control import Command
from stepmark.protocol.timeline import FAILOVER
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.moving_cluster import GROUP_NAME, MovingCluster, get_address
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    assert_no_commit,
    drop_writes_to,
    heal_network,
    start_cluster,
    stop_and_shut_down,
)


def list_standbys(cluster):
    return [node for node in cluster.list_nodes("coordinator") if node is not cluster.find_leader()]


def test_standby_elects_no_old_image_after_a_resume_with_a_bare_majority():
    cluster = start_cluster(has_witnesses=False, step_count=100, options={"data_fragments": 1})
    cluster.relaunch_job(accept_bare_majority=True)
    cluster.run_until_step(12)
    cluster.config = replace(cluster.config, accept_bare_majority=False)
    (standby,) = list_standbys(cluster)
    current, restored, lagging = cluster.list_hosts("storage")
    image = restored.disk.create_image()
    drop_writes_to(cluster, [lagging])
    cluster.run_until_step(20)
    lost = [host for host in cluster.hosts if host not in (standby.host, lagging)]
    cluster.cut_power(*lost)
    cluster.replace_disk(restored, image)
    heal_network(cluster)
    cluster.start(restored)
    assert_no_commit(cluster)
    assert f"missing: {current.name}-storage" in standby.get_status().message
    cluster.start(*lost)
    cluster.run_to_end()


def test_bare_majority_expires_in_a_leader_that_writes_no_further_record():
    cluster = start_cluster(has_witnesses=False)
    cluster.relaunch_job(accept_bare_majority=True)
    cluster.cut_power(cluster.list_hosts("storage")[0])
    cluster.send_command(Command("stop"))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader()
    assert not any(
        n.machine.proposer.accept_bare_majority for n in cluster.list_nodes("coordinator")
    )


def test_no_job_is_created_after_the_deadline():
    cluster = Cluster(Settings(options={"create_deadline": 2.0}))
    late = cluster.list_hosts("storage")[0]
    cluster.cut_power(late)
    cluster.run_for(2.0)
    cluster.start(late)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert not any(host.disk.state.job_id for host in cluster.hosts)
    for status in cluster.list_statuses():
        assert status.state == "failed" and "--create-deadline" in status.message


def test_job_from_before_the_deadline_runs_on():
    Cluster(Settings(options={"create_deadline": 2.0})).run_to_end()


def test_first_host_that_has_joined_as_a_standby_creates_no_job():
    cluster = start_cluster(step_count=1000)
    first, _ = cluster.list_hosts("coordinator")
    cluster.cut_power(first)
    cluster.run_until_step(8)
    cluster.config = replace(cluster.config, create=True)
    cluster.start(first)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.cut_power(*(host for host in cluster.hosts if host is not first))
    first.find_acceptor().kill()
    hosts = cluster.add_hosts([("storage",)] * 3)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert not any(host.disk.state.promised_generation for host in hosts)


def test_standby_of_the_first_launch_follows_no_other_job():
    cluster = start_cluster(step_count=1000)
    cluster.run_for(FAILURE_TIMEOUT)
    (standby,), job_id = list_standbys(cluster), cluster.checker.newest.job_id
    reports = list(cluster.find_leader().machine.registry.storage.values())
    cluster.partition_network([standby.host])
    cluster.run_for(LONG_WAIT_SECONDS)
    for index, report in enumerate(reports, 1):
        info = replace(report.info, process_id=index, launch_id=index)
        standby.receive(None, replace(report, info=info, node_id=index, job_id=7))
    cluster.run_for(FAILURE_TIMEOUT / 2)
    assert standby.get_status().job_id == job_id


def test_muted_standby_reports_no_loss():
    cluster = start_cluster(step_count=1000)
    cluster.relaunch_job()
    first = cluster.list_hosts("coordinator")[0].processes["coordinator"]
    cluster.run_until_step(12)
    partition = cluster.partition_network([first.host])
    cluster.run_until(lambda: cluster.find_leader() not in (None, first))
    cluster.network.partitions.remove(partition)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert first.machine.proposer.known and first.machine.registry.muted
    assert first.get_status().loss is None


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_deposed_leader_logs_no_event_of_its_generation(fault):
    cluster = start_cluster(step_count=1000, spares=2)
    first = cluster.find_leader()
    if fault == "pause":
        first.pause()
    else:
        cluster.partition_network([first.host])
    cluster.run_for(FAILURE_TIMEOUT / 2)
    event_count = len(cluster.events)
    cluster.run_for(LONG_WAIT_SECONDS)
    first.resume()
    heal_network(cluster)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert [e.name for e in cluster.events[event_count:] if e.source == first.info.name] == []
    cluster.crash_node(cluster.find_leader())
    cluster.run_until(lambda: len(cluster.list_events("failure")) >= 2)
    assert [event["cause"] for event in cluster.list_events("failure")] == [FAILOVER] * 2


def test_leader_logs_a_failure_once_its_quorum_returns():
    cluster = start_cluster(step_count=1000, coordinators=1)
    hosts = cluster.list_hosts("storage") + cluster.list_hosts("agent")[:1]
    cluster.cut_power(*hosts)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.start(*hosts)
    cluster.run_until_step(cluster.get_committed_step() + 4)
    assert [event["machines"] for event in cluster.list_events("failure")] == [[hosts[-1].name]]


def start_moving_cluster():
    settings = Settings(storage_nodes=5, coordinators=3, colocated=True, step_count=1000)
    cluster = MovingCluster(settings)
    cluster.run_until_step(4)
    return cluster


def move_stopped_job(cluster, join_count, has_target=True):
    """Start the disks at new addresses. With a join_count of 0, --join is the DNS name."""
    stop_and_shut_down(cluster)
    for host in cluster.hosts:
        host.name, host.join_addresses, host.has_target = f"new-{host.name}", None, has_target
    cluster.join_addresses = tuple(map(get_address, cluster.hosts[:join_count])) or (GROUP_NAME,)
    with patch.object(cluster, "_draw_other_entries", list):
        cluster.relaunch_job()


@pytest.mark.parametrize(("join_count", "has_target"), [(3, True), (0, True), (3, False)])
def test_moved_job_is_never_announced_to_its_previous_hosts(join_count, has_target):
    cluster = start_moving_cluster()
    previous_digest, digests = digest_join_list(cluster.join_addresses), set()
    move_stopped_job(cluster, join_count, has_target)
    for _ in range(100):
        cluster.run_for(LONG_WAIT_SECONDS / 100)
        digests.update(
            node.machine.create_report().job_join_digest
            for node in cluster.list_nodes("coordinator")
        )
    assert cluster.find_leader() and previous_digest not in digests
    cluster.run_for(LONG_WAIT_SECONDS)
    for node in cluster.list_nodes("coordinator"):
        assert all(name.startswith("new-") for name, _ in node.machine.list_report_addresses())


def test_job_that_is_served_at_new_addresses_replaces_its_coordinator():
    cluster = start_moving_cluster()
    move_stopped_job(cluster, join_count=1, has_target=False)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.destroy_host(cluster.hosts[0])
    cluster.run_until(lambda: any(status.has_quorum for status in cluster.list_statuses()))


def test_only_the_first_launch_has_created_the_job():
    cluster = start_cluster(step_count=1000)
    cluster.crash_node(cluster.find_leader())
    cluster.run_until_step(12)
    assert not cluster.checker.newest.launch.is_resume
    cluster.relaunch_job()
    cluster.run_until_step(20)
    assert cluster.checker.newest.launch.is_resume
