"""Notices that leave few machines, or that meet a loss, with the launcher's own timeouts."""

import pytest

from stepmark.protocol.control import Command
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.notice_faults import create_notice, send_notice
from tests.simulation.reclaim_cluster import TIMEOUT_SECONDS
from tests.simulation.signalled_command import SignalledCommand
from tests.simulation.test_reclaim_scenarios import reclaim_hosts, start_fleet

KNOWN_LIMIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def serve_fleet(machine_count, **fields):
    cluster = start_fleet(machine_count, 2, step_count=12, **fields)
    cluster.run_until(lambda: cluster.checker.newest.outcome, TIMEOUT_SECONDS)
    cluster.serve_job()
    cluster.run_for(15.0)
    return cluster


def list_followers(cluster):
    return [host for host in cluster.hosts[::-1] if host is not cluster.find_leader().host]


@pytest.mark.parametrize("pause_seconds", [0.0, 3.0])
@pytest.mark.parametrize("machine_count", [5, 8])
def test_served_job_notices_a_loss_before_it_releases_machines(machine_count, pause_seconds):
    cluster = serve_fleet(machine_count)
    lost, *others = list_followers(cluster)
    if pause_seconds:
        cluster.overload_coordinator(cluster.find_leader(), pause_seconds)
    cluster.lose_host(lost)
    reclaim_hosts(cluster, others[: cluster.checker.newest.membership.parity_count])


@pytest.mark.parametrize("machine_count", [5, 8])
def test_served_job_moves_to_two_machines(machine_count):
    cluster = serve_fleet(machine_count)
    reclaim_hosts(cluster, cluster.hosts[2:])


def test_served_job_moves_to_two_machines_if_a_notice_overtakes_the_release_of_others():
    cluster = serve_fleet(5)
    *first, last = list_followers(cluster)[:3]
    for host in first:
        cluster.signal_host(host)
    cluster.run_until(lambda: cluster.find_leader().get_status().released_launchers)
    cluster.send_command(create_notice(last))
    reclaim_hosts(cluster, [last])


def test_stopping_job_moves_to_two_machines():
    cluster = start_fleet(5, 2)
    cluster.send_command(Command("stop"))
    reclaim_hosts(cluster, cluster.hosts[2:])


def test_stopping_job_moves_to_two_machines_for_a_single_notice():
    cluster = start_fleet(5, 2)
    *lost, signalled = cluster.hosts[2:]
    for host in lost:
        cluster.lose_host(host)
    cluster.run_for(1.1 * cluster.config.failure_timeout)
    cluster.send_command(Command("stop"))
    reclaim_hosts(cluster, [signalled])


def test_job_moves_to_two_machines_during_its_last_archive_copy():
    cluster = start_fleet(5, 2, step_count=12, options={"archive_destination": ARCHIVE_URL})
    cluster.run_until(lambda: cluster.checker.newest.outcome, TIMEOUT_SECONDS)
    assert not cluster.checker.newest.archive.is_final
    reclaim_hosts(cluster, cluster.hosts[2:])


def test_job_that_waits_for_workers_moves_to_two_machines():
    cluster = start_fleet(5, 5)
    for host in cluster.hosts:
        host.runs_workers = False
    cluster.restart_job()
    cluster.run_for(15.0)
    reclaim_hosts(cluster, cluster.hosts[2:])


def test_no_serving_command_gives_up_while_sigterm_reaches_the_other_machines():
    """Each notice within a failure timeout of the last makes the leader wait again."""
    cluster = serve_fleet(12)
    hosts = [*list_followers(cluster), cluster.find_leader().host]
    results = []
    for index, host in enumerate(hosts):
        SignalledCommand(cluster, host, 120.0, lambda _, result: results.append(result))
        cluster.run_for(0.0 if index < 8 else 4.5)
    cluster.run_until(lambda: len(results) == len(hosts), 60.0)
    assert {(result.state, result.message) for result in results} == {("finished", "")}


def test_new_coordinator_moves_nothing_while_serving_machines_are_ended_one_by_one():
    """It never got the notices of the two machines that have just exited."""
    cluster = serve_fleet(5, coordinators=1)
    first, *_, last = list_followers(cluster)
    for host in (first, cluster.find_leader().host, last):
        send_notice(cluster, host, 60.0, reclaim_host=cluster.cut_power)
        cluster.run_until(lambda host=host: not host.processes)
    record = cluster.checker.newest
    assert (len(record.voters), record.membership.parity_count) == (5, 2)


@KNOWN_LIMIT
def test_job_survives_a_notice_that_leaves_one_machine():
    cluster = start_fleet(5, 2)
    reclaim_hosts(cluster, cluster.hosts[1:])


@KNOWN_LIMIT
def test_job_survives_notices_that_arrive_while_its_commands_exit():
    cluster = start_fleet(8, 2, step_count=12)
    cluster.run_until(lambda: cluster.checker.newest.outcome, TIMEOUT_SECONDS)
    reclaim_hosts(cluster, cluster.hosts[3:])


@KNOWN_LIMIT
def test_job_survives_more_simultaneous_losses_than_its_parity():
    cluster = start_fleet(8, 2)
    for host in cluster.hosts[-1 - cluster.checker.newest.membership.parity_count :]:
        cluster.lose_host(host)
    assert cluster.notices.is_resumable()


@KNOWN_LIMIT
def test_late_sigterm_to_the_last_two_machines_costs_no_redundancy():
    cluster = start_fleet(5, 2)
    for hosts in (cluster.hosts[2:], cluster.hosts[:2]):
        for host in hosts:
            cluster.send_command(create_notice(host))
        cluster.run_for(4 * cluster.config.failure_timeout)
    assert cluster.checker.newest.membership.parity_count == 2
