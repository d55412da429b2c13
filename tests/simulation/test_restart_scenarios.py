"""Restarts of every node with a minority of the disks lost. The cluster checks every promise."""

import pytest

from stepmark.quorum.acceptor import AcceptorState
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.event_loop import Disk
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    assert_no_commit,
    drop_writes_to,
    heal_network,
    start_cluster,
    stop_and_shut_down,
)

each_size = pytest.mark.parametrize("node_count", [3, 5])


def wipe_minority(cluster):
    hosts = cluster.list_hosts("storage")
    cluster.cut_power(*cluster.hosts)
    for host in hosts[: len(hosts) // 2]:
        cluster.replace_disk(host)


def erase_commits_from_every_voter(cluster, lagging_witnesses=()):
    """Let only a bare majority accept records. Then wipe all of it but one old image."""
    hosts = cluster.list_hosts("storage")
    damaged_host, *lagging = hosts[len(hosts) // 2 :]
    image = damaged_host.disk.create_image()
    drop_writes_to(cluster, [*lagging, *lagging_witnesses])
    cluster.run_for(2 * FAILURE_TIMEOUT)
    wipe_minority(cluster)
    image.fragments |= damaged_host.disk.fragments  # Only the record is to be lost.
    cluster.replace_disk(damaged_host, image)
    heal_network(cluster)


def assert_operator_is_needed(cluster):
    assert_no_commit(cluster)
    assert all("--accept-bare-majority" in status.message for status in cluster.list_statuses())


@each_size
def test_witnesses_allow_a_restart_without_a_minority(node_count):
    cluster = start_cluster(storage_nodes=node_count)
    wipe_minority(cluster)
    cluster.relaunch_job()
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == 4


@each_size
def test_orderly_shutdown_allows_a_restart_without_a_minority(node_count):
    cluster = start_cluster(storage_nodes=node_count, colocated=True)
    stop_and_shut_down(cluster)
    step = cluster.get_committed_step()
    wipe_minority(cluster)
    cluster.relaunch_job()
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == step


@each_size
def test_commit_that_only_one_witness_holds_is_waited_for(node_count):
    cluster = start_cluster(storage_nodes=node_count)
    named = cluster.checker.newest.membership.witnesses
    late = next(h for h in cluster.list_hosts("agent") if h.disk.state.node_id in named)
    erase_commits_from_every_voter(cluster, set(cluster.list_hosts("witness")) - {late})
    assert (step := cluster.get_committed_step()) > 4
    cluster.start(*(host for host in cluster.hosts if host is not late))
    assert_no_commit(cluster)
    assert all(f"{late.name}-witness" in status.message for status in cluster.list_statuses())
    cluster.start(late)
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == step


def test_bare_majority_reports_no_commit_that_every_witness_lacks():
    cluster = start_cluster()
    erase_commits_from_every_voter(cluster, cluster.list_hosts("witness"))
    cluster.relaunch_job()
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == 4


def test_wiped_witness_is_no_evidence():
    cluster = start_cluster()
    erase_commits_from_every_voter(cluster)
    for host in cluster.list_hosts("witness"):
        cluster.replace_disk(host)
    cluster.relaunch_job()
    assert_operator_is_needed(cluster)


@each_size
def test_crash_without_a_witness_needs_an_operator_also_after_a_later_shutdown(node_count):
    cluster = start_cluster(storage_nodes=node_count, colocated=True)
    cluster.run_for(0.1)  # Every voter holds the same record, as after a plain crash.
    erase_commits_from_every_voter(cluster)
    for _ in range(2):
        cluster.relaunch_job()
        assert_operator_is_needed(cluster)
        cluster.shut_down()


def test_image_of_a_shutdown_cannot_hide_a_later_run():
    cluster = start_cluster(has_witnesses=False, options={"data_fragments": 1}, step_count=90)
    a, b, c = cluster.list_hosts("storage")
    stop_and_shut_down(cluster)
    image = b.disk.create_image()
    cluster.launch_id += 1
    cluster.start(*(host for host in cluster.hosts if host is not c))
    cluster.run_for(LONG_WAIT_SECONDS)  # C is not known to be wiped, so A and B must wait.
    cluster.cut_power(*cluster.hosts)
    cluster.replace_disk(a)
    cluster.replace_disk(b, image)
    cluster.relaunch_job()
    cluster.run_to_end()


def test_orderly_shutdown_allows_a_restart_with_one_of_five_absent_and_one_wiped():
    cluster = start_cluster(storage_nodes=5, has_witnesses=False, step_count=60)
    dead, wiped, *_ = cluster.list_hosts("storage")
    cluster.destroy_host(dead)
    cluster.run_for(LONG_WAIT_SECONDS)
    stop_and_shut_down(cluster)
    cluster.replace_disk(wiped)
    cluster.relaunch_job()
    cluster.run_to_end()


@pytest.mark.parametrize("absent_count", [1, 2])
def test_absent_voters_and_an_image_of_a_shutdown_cannot_hide_a_later_run(absent_count):
    cluster = start_cluster(storage_nodes=5, has_witnesses=False, step_count=120)
    hosts = cluster.list_hosts("storage")
    absent, (rolled_back, *others) = hosts[:absent_count], hosts[2:]
    stop_and_shut_down(cluster)
    image = rolled_back.disk.create_image()
    for host in hosts[absent_count:2]:
        cluster.replace_disk(host)
    cluster.relaunch_job()
    cluster.cut_power(*absent)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.replace_disk(rolled_back, image)
    cluster.relaunch_job()
    cluster.cut_power(*others)
    assert_no_commit(cluster)
    cluster.start(*others)
    cluster.run_to_end()


def test_witness_on_an_image_from_before_the_job_takes_part():
    cluster = start_cluster(workers=4)
    named = cluster.checker.newest.membership.witnesses
    late = next(h for h in cluster.list_hosts("agent") if h.disk.state.node_id in named)
    wipe_minority(cluster)
    cluster.replace_disk(late, Disk(AcceptorState(late.disk.state.node_id)))
    cluster.start(*(host for host in cluster.hosts if host is not late))
    assert_no_commit(cluster)
    cluster.start(late)
    cluster.run_to_end()


def test_job_replaces_witnesses_that_are_all_lost():
    cluster = start_cluster()
    lost = set(cluster.checker.newest.membership.witnesses)
    for host in cluster.list_hosts("witness"):
        cluster.replace_disk(host)
        cluster.start(host)
    cluster.run_to_end()
    assert len(set(cluster.checker.newest.membership.witnesses) - lost) == len(lost) == 3
    assert cluster.checker.start_steps == {1: 0}


def lose_minority_and_witnesses(cluster, wiped_role):
    """One of the lost hosts returns with an empty disk. Return the lost hosts and the old disk."""
    voters = cluster.list_hosts("storage")
    named = cluster.checker.newest.membership.witnesses
    lost = voters[: len(voters) // 2]
    lost += [host for host in cluster.list_hosts("witness") if host.disk.state.node_id in named]
    lost.sort(key=lambda host: wiped_role not in host.roles)
    for host in lost:
        host.find_acceptor().kill()
    disk = lost[0].disk.create_image()
    cluster.replace_disk(lost[0])
    cluster.start(lost[0])
    return lost, disk


@each_size
@pytest.mark.parametrize("wiped_role", ["storage", "witness"])
def test_running_bare_majority_needs_no_witness_once_a_member_is_wiped(node_count, wiped_role):
    cluster = start_cluster(storage_nodes=node_count)
    lose_minority_and_witnesses(cluster, wiped_role)
    cluster.run_to_end()


@each_size
@pytest.mark.parametrize("wiped_role", ["storage", "witness"])
def test_replaced_disk_that_returns_cannot_hide_a_commit_without_a_witness(node_count, wiped_role):
    cluster = start_cluster(storage_nodes=node_count)
    version = cluster.checker.newest.version
    lost, disk = lose_minority_and_witnesses(cluster, wiped_role)
    cluster.run_until(lambda: cluster.checker.newest.version > version)
    cluster.cut_power(*cluster.hosts)
    cluster.replace_disk(lost[0], disk)
    _, *absent = (host for host in cluster.list_hosts("storage") if host not in lost)
    version = cluster.checker.newest.version
    cluster.start(*(host for host in cluster.hosts if host not in absent))
    cluster.run_until(lambda: cluster.checker.newest.version > version)
    assert cluster.checker.newest.version.sequence >= version.sequence
    cluster.start(*absent)
    cluster.run_to_end()
