"""Coordinators are lost, appointed and succeeded, on hosts whose launchers are simulated."""

from unittest.mock import patch

import pytest

from stepmark.coordinator.machine import CoordinatorMachine
from stepmark.protocol.control import Command
from tests.simulation.checker import Violation
from tests.simulation.cluster import FAILURE_TIMEOUT, Settings
from tests.simulation.domain_faults import assign_domains
from tests.simulation.moving_cluster import GROUP_NAME, MovingCluster, get_address
from tests.simulation.random_faults import REPLACEMENT_SEEDS
from tests.simulation.replacement_faults import REPLACEMENT_FAULT_KINDS
from tests.simulation.scenario_steps import LONG_WAIT_SECONDS, heal_network
from tests.simulation.sweep import run_seed


def start_cluster(machine_count, coordinator_count=3, **options):
    settings = Settings(
        storage_nodes=machine_count,
        coordinators=coordinator_count,
        spares=machine_count - 2,
        colocated=True,
        step_count=1000,
        options={"checkpoint_steps": 4, **options},
    )
    cluster = MovingCluster(settings)
    cluster.run_until_step(4)
    return cluster


def get_coordinator_set(cluster):
    return cluster.checker.newest.membership.coordinators


def find_hosts(cluster, addresses):
    hosts = {get_address(host): host for host in cluster.hosts}
    return [hosts[address] for address in addresses]


def run_more_steps(cluster):
    cluster.run_until_step(cluster.get_committed_step() + 12)


def wait_for_coordinators(cluster, count):
    """Wait until count coordinators run, which are those that the record names."""

    def is_settled():
        running = sorted(map(get_address, cluster.list_coordinator_hosts()))
        return len(running) == count and running == list(get_coordinator_set(cluster).appointed)

    cluster.run_until(is_settled)
    return cluster.list_coordinator_hosts()


def replace_all_hosts(cluster):
    """The --join of each new machine names one that runs no coordinator at first."""
    for host in list(cluster.hosts):
        cluster.join_addresses = (get_address(cluster.hosts[-1]),)
        cluster.replace_machine(host)
        cluster.run_for(LONG_WAIT_SECONDS)
        wait_for_coordinators(cluster, 3)


def test_leader_appoints_a_machine_of_a_domain_that_has_no_coordinator():
    cluster = start_cluster(8)
    for host, domain in zip(cluster.hosts, "abcaabbd", strict=True):
        host.failure_domain = domain
    cluster.relaunch_job()
    run_more_steps(cluster)
    cluster.destroy_host(cluster.hosts[2])
    cluster.run_for(3 * FAILURE_TIMEOUT)
    assert not cluster.list_events("appointment")  # It may be rebooting.
    cluster.run_until(lambda: cluster.list_events("appointment"))
    assert sorted(host.get_domain() for host in wait_for_coordinators(cluster, 3)) == list("abd")


def test_returning_host_of_join_takes_its_role_back():
    cluster = start_cluster(5)
    first_hosts = cluster.hosts[:3]
    cluster.cut_power(first_hosts[2])
    cluster.run_until(lambda: cluster.list_events("appointment"))
    cluster.start(first_hosts[2])
    cluster.run_until(lambda: cluster.list_events("coordinator_stopped"))
    assert wait_for_coordinators(cluster, 3) == first_hosts


def test_machine_whose_coordinator_never_reports_is_replaced():
    cluster = start_cluster(6)
    cluster.destroy_host(cluster.hosts[2])
    cluster.run_until(lambda: cluster.list_events("appointment"))
    broken = cluster.list_coordinator_hosts()[-1]
    cluster.network.filters.append(
        lambda source, *_: source.host is broken and source.role == "coordinator"
    )
    cluster.run_until(lambda: len(cluster.list_events("appointment")) == 2)
    assert broken not in wait_for_coordinators(cluster, 3)


@pytest.mark.parametrize("is_forced", [False, True])
def test_only_coordinator_hands_over_when_its_machine_drains(is_forced):
    cluster = start_cluster(6, coordinator_count=1)
    host = cluster.hosts[0]
    for _ in range(100):
        cluster.send_command(Command("drain", machine=host.name, is_forced=is_forced))
        cluster.run_for(0.2)
    assert any(drain.is_complete for drain in cluster.checker.newest.membership.drains)
    cluster.destroy_host(host)
    run_more_steps(cluster)
    assert not cluster.list_events("failure") + cluster.list_events("succession")


def test_first_successor_alone_replaces_all_coordinators():
    cluster = start_cluster(12)
    successor, *_ = find_hosts(cluster, get_coordinator_set(cluster).successors.values())
    for host in cluster.hosts[:3]:
        cluster.destroy_host(host)
    run_more_steps(cluster)
    assert [event.source for event in cluster.events if event.name == "succession"] == [
        successor.name
    ]
    assert successor in wait_for_coordinators(cluster, 3)


def test_later_successors_replace_the_coordinator_and_the_first_ones():
    cluster = start_cluster(12, coordinator_count=1)
    successors = find_hosts(cluster, get_coordinator_set(cluster).successors.values())
    for host in (cluster.hosts[0], *successors[:2]):
        cluster.destroy_host(host)
    run_more_steps(cluster)
    assert wait_for_coordinators(cluster, 1) == [successors[2]]


def test_job_survives_two_racks_that_have_every_coordinator():
    cluster = start_cluster(10)
    assign_domains(cluster, (2,) * 5)
    run_more_steps(cluster)
    for host in cluster.hosts[:4]:
        cluster.destroy_host(host)
    run_more_steps(cluster)
    assert len({host.get_domain() for host in wait_for_coordinators(cluster, 3)}) == 3


def test_outage_of_the_whole_network_starts_no_coordinator():
    cluster = start_cluster(12)
    for host in cluster.hosts:
        cluster.partition_network([host])
    cluster.run_for(LONG_WAIT_SECONDS)
    heal_network(cluster)
    run_more_steps(cluster)
    assert not cluster.list_events("succession")


def test_successor_in_a_minority_does_not_disturb_the_leader_and_is_stopped():
    cluster = start_cluster(12)
    generation, leader = cluster.checker.newest.version.generation, cluster.find_leader()
    ranks = {report.info.machine for report in leader.machine.leader.group.reports}
    successors = find_hosts(cluster, get_coordinator_set(cluster).successors.values())
    cluster.partition_network([host for host in successors if host.name not in ranks][:3])
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.list_events("succession")
    heal_network(cluster)
    cluster.run_until(lambda: cluster.list_events("coordinator_stopped"))
    assert wait_for_coordinators(cluster, 3) == cluster.hosts[:3]
    run_more_steps(cluster)
    assert cluster.checker.newest.version.generation == generation


def start_empty_first_hosts(cluster, join_addresses):
    """Start three machines with the job's original command, at its original addresses."""
    cluster.join_addresses = join_addresses
    with patch.object(cluster, "start"):
        hosts = cluster.add_hosts([("storage", "agent")] * 3)
    for host, (name, _) in zip(hosts, join_addresses, strict=True):
        host.name = name
    cluster.creators.update(hosts)
    with patch.object(cluster, "_draw_other_entries", list):
        cluster.start(*hosts)
    return hosts


def list_live_addresses(machine):
    return tuple(report.info.address for report in machine.registry.coordinators.values())


@pytest.mark.parametrize("is_announced", [True, False])
def test_announcements_keep_empty_first_hosts_from_creating_a_second_job(is_announced):
    method = CoordinatorMachine.list_report_addresses if is_announced else list_live_addresses
    with patch.object(CoordinatorMachine, "list_report_addresses", method):
        cluster = start_cluster(3)
        original_join, job_id = cluster.join_addresses, cluster.checker.newest.job_id
        cluster.add_hosts([("storage", "agent")])
        cluster.run_for(LONG_WAIT_SECONDS)
        replace_all_hosts(cluster)
        hosts = start_empty_first_hosts(cluster, original_join)

        def list_job_ids():
            nodes = filter(None, (host.processes.get("coordinator") for host in hosts))
            return {known.job_id for node in nodes if (known := node.machine.proposer.known)}

        cluster.run_until(lambda: list_job_ids() - {job_id} or hosts[0].disk.state.job_id)
    assert (list_job_ids() <= {job_id}) == is_announced


@pytest.mark.parametrize(
    "has_group_name",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=Violation))],
)
def test_machine_returns_after_all_others_were_replaced(has_group_name):
    cluster = start_cluster(4)
    (absent,) = cluster.add_hosts([("storage",)])
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.destroy_host(absent)
    cluster.run_for(LONG_WAIT_SECONDS)
    replace_all_hosts(cluster)
    cluster.hosts.append(absent)
    with patch.object(cluster, "_draw_other_entries", lambda: [GROUP_NAME] * has_group_name):
        cluster.start(absent)
    cluster.run_until(lambda: absent.find_acceptor().machine.acceptor.confirmed, LONG_WAIT_SECONDS)


def test_machines_without_a_vote_find_the_successor():
    cluster = MovingCluster(Settings(storage_nodes=5, coordinators=2, step_count=100))
    cluster.run_until_step(4)
    for host in cluster.list_coordinator_hosts():
        cluster.destroy_host(host)
    cluster.run_to_end()
    assert cluster.list_events("succession")


def test_dns_name_creates_no_job():
    cluster = MovingCluster(Settings(colocated=True))
    cluster.move_machines()
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.config.create
    assert not cluster.list_nodes("coordinator")


@pytest.mark.parametrize("has_stopped", [False, True])
def test_whole_cluster_restarts_at_new_addresses_behind_a_dns_name(has_stopped):
    cluster = start_cluster(7)
    if has_stopped:
        cluster.send_command(Command("stop"))
        cluster.run_until(lambda: cluster.checker.newest.outcome)
        cluster.shut_down()
    cluster.move_machines()
    assert {host.join_addresses for host in cluster.hosts} == {(GROUP_NAME,)}
    run_more_steps(cluster)
    wait_for_coordinators(cluster, 3)
    assert find_hosts(cluster, get_coordinator_set(cluster).successors.values())


def test_no_status_shows_an_election_while_nothing_fails():
    """The trial restore starts a generation."""
    cluster, messages = start_cluster(5, trial_restore_seconds=3.0), set()

    def has_resumed():
        messages.update(status.message for status in cluster.list_statuses())
        return cluster.list_events("trial") and len(cluster.list_events("assignment")) > 1

    assert not cluster.list_events("trial")
    cluster.run_until(has_resumed)
    assert "starting a generation" in messages
    assert "electing a leader" not in messages


@pytest.mark.parametrize("seeds", [REPLACEMENT_SEEDS[:4], REPLACEMENT_SEEDS[4:8]], ids=str)
def test_job_keeps_every_promise_while_its_machines_are_replaced(seeds):
    results = [run_seed(seed) for seed in seeds]
    assert {result.seed: result.error for result in results if result.error} == {}
    names = {event.name for result in results for event in result.events}
    assert {*REPLACEMENT_FAULT_KINDS, "appointment", "succession"} <= names
