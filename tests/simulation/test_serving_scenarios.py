"""Machines without a target. The cluster checks every promise as it runs."""

import pytest

from stepmark.protocol.control import Command
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    has_full_redundancy,
    list_voter_names,
    serve_job,
    start_cluster,
    wait_until_repaired,
)


def add_serving_host(cluster, roles):
    [host] = cluster.add_hosts([roles])
    cluster.cut_power(host)
    host.has_target = False
    cluster.start(host)
    return host


def test_disks_are_rebuilt_while_a_finished_job_is_served():
    cluster = start_cluster(storage_nodes=5, workers=5, colocated=True, step_count=10)
    cluster.run_to_end()
    serve_job(cluster)
    for host in cluster.hosts[2:]:
        cluster.replace_disk(host)
        cluster.start(host)
        assert not has_full_redundancy(cluster)
        wait_until_repaired(cluster)
    assert cluster.checker.newest.outcome.state == "finished"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="served_job_keeps_lost_vote")
def test_lost_machines_of_a_served_job_lose_their_votes_while_five_voters_remain():
    cluster = start_cluster(storage_nodes=6, workers=6, colocated=True, step_count=10)
    cluster.run_to_end()
    serve_job(cluster)
    expected_voters = {host.disk.state.node_id for host in cluster.hosts[:5]}
    for host in cluster.hosts[:3:-1]:
        cluster.destroy_host(host)
        cluster.run_for(LONG_WAIT_SECONDS)
        assert set(cluster.checker.newest.voters) == expected_voters


def serve_finished_job(machine_count):
    cluster = start_cluster(storage_nodes=machine_count, workers=2, colocated=True, step_count=10)
    cluster.run_to_end()
    serve_job(cluster)
    return cluster


def exit_command(cluster, host):
    """The kernel closes the connections, as after SIGINT or SIGKILL to the command."""
    for process in (host.relay, *host.processes.values()):
        cluster.crash_node(process)


@pytest.mark.parametrize("is_powered_off", [False, True])
@pytest.mark.parametrize("includes_leader", [False, True])
def test_serving_machines_that_end_without_a_notice_keep_their_votes(
    includes_leader, is_powered_off
):
    cluster = serve_finished_job(7)
    hosts = [cluster.find_leader().host] if includes_leader else []
    hosts += [host for host in cluster.hosts if host not in cluster.list_hosts("coordinator")]
    for host in hosts[:3]:
        if is_powered_off:
            cluster.cut_power(host)
        else:
            exit_command(cluster, host)
        cluster.run_for(LONG_WAIT_SECONDS)
    assert len(cluster.checker.newest.voters) == 7


@pytest.mark.parametrize("roles", [("storage",), ("witness",)])
@pytest.mark.parametrize("is_running", [False, True])
def test_new_disk_without_a_target_gets_no_vote_and_no_fragment(is_running, roles):
    cluster = start_cluster(workers=3, colocated=True, step_count=100)
    members = cluster.checker.newest.get_members()
    if not is_running:
        cluster.send_command(Command("stop"))
        cluster.run_until(lambda: cluster.checker.newest.outcome)
        cluster.shut_down()
    host = add_serving_host(cluster, roles)
    if not is_running:
        serve_job(cluster)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.checker.newest.get_members() == members
    assert (host.disk.state.job_id, host.disk.fragments) == (0, {})


def test_wiped_disk_without_a_target_replaces_its_predecessor():
    cluster = start_cluster(step_count=100)
    host = cluster.list_hosts("storage")[0]
    cluster.replace_disk(host)
    host.has_target = False
    cluster.start(host)
    wait_until_repaired(cluster)
    assert host.name in list_voter_names(cluster)


def test_wiped_disk_without_a_target_joins_after_the_record_has_dropped_its_name():
    cluster = start_cluster(storage_nodes=6, step_count=1000)
    host = cluster.list_hosts("storage")[-1]
    node_id = host.disk.state.node_id
    cluster.run_until(lambda: node_id in cluster.checker.newest.membership.node_names)
    cluster.replace_disk(host)
    cluster.run_until(lambda: node_id not in cluster.checker.newest.membership.node_names)
    cluster.run_for(1.0)
    for coordinator in cluster.list_nodes("coordinator"):
        cluster.crash_node(coordinator)
        cluster.start(coordinator.host)
    host.has_target = False
    cluster.start(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert host.disk.state.job_id != 0


def test_coordinator_without_a_target_leads_the_running_job_to_its_last_archive_copy():
    cluster = start_cluster(options={"archive_destination": ARCHIVE_URL})
    leader = cluster.find_leader()
    [standby] = [host for host in cluster.list_hosts("coordinator") if host is not leader.host]
    cluster.cut_power(standby)
    standby.has_target = False
    cluster.start(standby)
    cluster.run_for(1.0)
    cluster.destroy_host(leader.host)
    cluster.run_to_end()
    assert cluster.checker.newest.archive.step == cluster.settings.step_count


def test_interrupted_job_is_served_as_stopped():
    cluster = start_cluster(step_count=100)
    serve_job(cluster)
    assert cluster.find_leader().get_status().state == "stopped"


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("coordinator_count", [2, 1])
@pytest.mark.parametrize("are_agents_late", [False, True])
@pytest.mark.parametrize("is_new_launch", [False, True])
@pytest.mark.parametrize("options", [{}, {"snapshot_seconds": 0.1}], ids=["default", "snapshots"])
def test_restarted_leader_with_a_target_does_not_reopen_a_served_job(
    options, is_new_launch, are_agents_late, coordinator_count, seed
):
    layout = {"workers": 3, "colocated": True, "coordinators": coordinator_count}
    cluster = start_cluster(seed=seed, **layout, step_count=10, options=options)
    cluster.run_to_end()
    serve_job(cluster)
    host = cluster.find_leader().host
    cluster.cut_power(host)
    for agent in cluster.list_nodes("agent") if are_agents_late else ():
        cluster.crash_node(agent)
    serving_launch_id = cluster.launch_id
    cluster.launch_id += is_new_launch
    host.has_target = True
    cluster.start(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    if are_agents_late:
        cluster.launch_id = serving_launch_id
        cluster.start(*cluster.hosts)
        cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().get_status().state == "finished"
    cluster.cut_power(cluster.hosts[2])
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().get_status().state == "finished"


def test_minority_of_serving_machines_does_not_block_a_resume():
    cluster = start_cluster(workers=2, spares=1, colocated=True, coordinators=1, step_count=100)
    serve_job(cluster)
    cluster.cut_power(*cluster.hosts[:2])
    cluster.launch_id += 1
    for host in cluster.hosts[:2]:
        host.has_target = True
        cluster.start(host)
    cluster.run_until_step(100)
    assert cluster.find_leader().machine.registry.repair_agents


def test_restored_outcome_of_a_served_job_needs_no_archive_copy():
    layout = {"workers": 3, "colocated": True, "coordinators": 1}
    cluster = start_cluster(**layout, step_count=10, options={"archive_destination": ARCHIVE_URL})
    cluster.run_to_end()
    serve_job(cluster)
    host = cluster.find_leader().host
    cluster.cut_power(host)
    for agent in cluster.list_nodes("agent"):
        cluster.crash_node(agent)
    cluster.launch_id += 1
    host.has_target = True
    cluster.start(host)
    cluster.run_until(lambda: cluster.checker.newest.launch.cleared_outcome)
    for agent in cluster.list_nodes("agent"):  # The machine has --agents 0.
        cluster.crash_node(agent)
    cluster.launch_id -= 1
    cluster.start(*(other for other in cluster.hosts if other is not host))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().get_status().state == "finished"


def test_restored_outcome_of_a_served_job_keeps_its_abandoned_copy():
    layout = {"workers": 3, "colocated": True, "coordinators": 1}
    options = {"archive_destination": ARCHIVE_URL, "archive_timeout": 1e9}
    cluster = start_cluster(**layout, step_count=10, options=options)
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until(lambda: cluster.checker.newest and cluster.checker.newest.outcome)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.archive.final_error)
    serve_job(cluster)
    host = cluster.find_leader().host
    cluster.cut_power(host)
    for agent in cluster.list_nodes("agent"):
        cluster.crash_node(agent)
    cluster.launch_id += 1
    host.has_target = True
    cluster.start(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.launch_id -= 1
    cluster.start(*cluster.hosts)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().get_status().state == "finished"
    assert cluster.find_leader().get_status().archive.is_abandoned


def test_launch_that_stops_before_its_ranks_are_assigned_archives_its_outcome():
    cluster = start_cluster(step_count=10, options={"archive_destination": ARCHIVE_URL})
    cluster.run_to_end()
    cluster.shut_down()
    cluster.relaunch_job()
    cluster.crash_node(cluster.list_nodes("agent")[0])
    cluster.run_until(lambda: cluster.checker.newest.launch.cleared_outcome)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.run_until(lambda: cluster.checker.newest.archive.is_final)
    assert cluster.archive_store.record.outcome.state == "stopped"


def restart_majority_with_target(cluster):
    """Return the status of the leader, whose machine keeps serving."""
    serve_job(cluster)
    hosts = [host for host in cluster.hosts if host is not cluster.find_leader().host]
    cluster.cut_power(*hosts)
    cluster.launch_id += 1
    for host in hosts:
        host.has_target = True
        cluster.start(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    return cluster.find_leader().get_status()


def test_serving_leader_does_not_report_its_outcome_to_a_majority_with_a_target():
    cluster = start_cluster(workers=2, spares=1, colocated=True, coordinators=1, step_count=10)
    cluster.run_to_end()
    status = restart_majority_with_target(cluster)
    assert (
        cluster.launch_id in cluster.checker.newest.launch.launch_ids
        or status.superseded_launch_ids
    )


REOPENING_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rolling_restart_reopens_finished_job"
)


@pytest.mark.parametrize("state", ["stopped", pytest.param("finished", marks=REOPENING_XFAIL)])
def test_serving_minority_reports_its_outcome_to_restarted_machines(state):
    cluster = start_cluster(workers=2, spares=1, colocated=True, coordinators=1, step_count=30)
    if state == "stopped":
        cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    status = restart_majority_with_target(cluster)
    assert (status.state, status.superseded_launch_ids) == (state, ())
