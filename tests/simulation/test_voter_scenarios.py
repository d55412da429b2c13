"""Which nodes vote, and what the job then survives. The cluster checks every promise."""

import random
from collections import Counter

import pytest

from stepmark.coordinator.voters import VoterSelection
from stepmark.protocol.control import Command
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.domain_faults import (
    DOMAIN_SIZES,
    assign_domains,
    check_redundancy,
    wipe_domains,
)
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    assert_no_commit,
    list_voter_names,
    stop_and_shut_down,
)


def start_cluster_in_domains(sizes, **settings):
    cluster = Cluster(Settings(storage_nodes=sum(sizes), step_count=200, **settings))
    assign_domains(cluster, sizes)
    cluster.run_until_step(4)
    return cluster


def get_redundancy(cluster):
    redundancy = cluster.find_leader().get_status().redundancy
    check_redundancy(cluster, cluster.checker.newest, redundancy)
    return redundancy


@pytest.mark.parametrize("sizes", DOMAIN_SIZES)
def test_job_survives_the_loss_of_its_largest_domains(sizes):
    cluster = start_cluster_in_domains(sizes)
    loss_count = 2 if len(sizes) >= 5 else 1
    assert get_redundancy(cluster) == loss_count
    cluster.start(*wipe_domains(cluster, ["rack0", "rack1"][:loss_count]))
    cluster.run_to_end()


@pytest.mark.parametrize(
    ("sizes", "paused", "lost"),
    [
        ((1, 1, 1, 1, 1), [4], ["rack0", "rack1"]),
        ((2, 2, 1, 1, 1), [6], ["rack0", "rack1"]),
        ((1, 1, 1, 1, 1, 1), [4, 5], ["rack0", "rack1"]),
        ((2, 2, 2), [4, 5], ["rack0"]),
    ],
)
def test_long_pause_of_other_nodes_does_not_lower_what_the_voters_survive(sizes, paused, lost):
    cluster = start_cluster_in_domains(sizes)
    nodes = [cluster.list_hosts("storage")[index].processes["storage"] for index in paused]
    for node in nodes:
        node.pause()
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.start(*wipe_domains(cluster, lost))
    for node in nodes:
        node.resume()
    cluster.run_to_end()


@pytest.mark.parametrize(
    ("node_count", "absent_count", "expected"), [(6, 1, 2), (7, 2, 2), (5, 2, 1)]
)
def test_absent_voters_lose_their_votes_if_that_is_safer(node_count, absent_count, expected):
    cluster = start_cluster_in_domains((1,) * node_count)
    for host in cluster.list_hosts("storage")[:absent_count]:
        cluster.destroy_host(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert len(cluster.checker.newest.voters) == node_count - absent_count
    assert get_redundancy(cluster) == expected


@pytest.mark.parametrize(
    ("sizes", "lost"), [((2, 2, 1), "rack0"), ((2, 1, 1), "rack2"), ((3, 3, 1), "rack0")]
)
def test_restart_after_the_loss_of_one_of_three_domains_resumes_with_the_advised_option(
    sizes, lost
):
    cluster = start_cluster_in_domains(sizes, has_witnesses=False)
    for host in wipe_domains(cluster, [lost]):
        cluster.destroy_host(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    voters = list_voter_names(cluster)
    node = next(node for node in cluster.list_nodes("storage") if node.host.name in voters)
    cluster.crash_node(node)
    cluster.start(node.host)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert all("--accept-bare-majority" in status.message for status in cluster.list_statuses())
    cluster.relaunch_job(accept_bare_majority=True)
    cluster.run_to_end()


@pytest.mark.parametrize("sizes", [(2, 2, 1), (1, 2, 1), (3, 3, 1)])
def test_restart_while_one_of_three_domains_is_cut_off_resumes_when_it_returns(sizes):
    cluster = start_cluster_in_domains(sizes, has_witnesses=False)
    cluster.partition_network(cluster.list_hosts("storage")[: sizes[0]])
    cluster.run_for(LONG_WAIT_SECONDS)
    node = cluster.list_nodes("storage")[-1]
    cluster.crash_node(node)
    cluster.start(node.host)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.network.partitions.clear()
    cluster.run_to_end()


@pytest.mark.parametrize("seed", range(4))
def test_no_sequence_of_absences_gives_one_domain_a_majority(seed):
    rng = random.Random(seed)
    for _ in range(200):
        sizes = [rng.randint(1, 5) for _ in range(rng.randint(3, 6))]
        domains = dict(enumerate(f"rack{i}" for i, size in enumerate(sizes) for _ in range(size)))
        voters = VoterSelection(set(domains), domains, set(domains)).choose_voters()
        for _ in range(6):
            absent_domain = f"rack{rng.randrange(len(sizes))}"
            live = {n for n in domains if domains[n] != absent_domain and rng.random() < 0.9}
            if 2 * len(voters & live) > len(voters):
                voters = VoterSelection(voters, domains, live).choose_voters()
            assert 2 * max(Counter(domains[node] for node in voters).values()) < len(voters)


def test_redundancy_counts_the_voters_after_a_drain():
    cluster = start_cluster_in_domains((1,) * 5)
    host = cluster.list_hosts("storage")[0]
    cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until(lambda: cluster.find_leader().get_status().drained)
    cluster.destroy_host(host)
    assert get_redundancy(cluster) == 1


@pytest.mark.parametrize("node_count", [3, 5])
def test_redundancy_is_lower_while_every_named_witness_is_absent(node_count):
    cluster = start_cluster_in_domains((1,) * node_count)
    for host in cluster.list_hosts("witness"):
        cluster.crash_node(host.find_acceptor())
    cluster.run_for(FAILURE_TIMEOUT)
    assert get_redundancy(cluster) == node_count // 2 - 1
    cluster.run_for(LONG_WAIT_SECONDS)
    assert get_redundancy(cluster) == node_count // 2


def test_parity_rises_when_a_resume_has_five_domains():
    cluster = start_cluster_in_domains((2, 2, 1))
    stop_and_shut_down(cluster)
    assign_domains(cluster, (1,) * 5)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert get_redundancy(cluster) == 2


@pytest.mark.parametrize("node_count", [5, 7])
def test_staggered_sigterm_leaves_a_job_that_survives_two_lost_disks(node_count):
    cluster = start_cluster_in_domains((1,) * node_count)
    for host in cluster.list_hosts("storage"):
        cluster.send_command(Command("drain", machine=host.name, is_forced=True))
        cluster.run_for(FAILURE_TIMEOUT)
        status = cluster.find_leader().get_status()
        if host.name in status.drained + status.needed_machines:
            cluster.cut_power(host)
    assert status.state == "stopped"
    check_redundancy(cluster, cluster.checker.newest, 2)


def test_stop_after_slow_departures_names_the_remaining_voters():
    cluster = start_cluster_in_domains((1,) * 5)
    cluster.cut_power(*cluster.list_hosts("storage")[3:])
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    message = cluster.find_leader().get_status().message
    assert message.startswith("only host0-storage, host1-storage, host2-storage still vote")


def test_voters_keep_their_votes_when_serving_machines_exit_one_by_one():
    cluster = start_cluster_in_domains((1,) * 7)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    for host in cluster.list_hosts("storage")[:3]:
        cluster.cut_power(host)
        cluster.run_for(LONG_WAIT_SECONDS)
    assert len(list_voter_names(cluster)) == 7


@pytest.mark.parametrize("sizes", [(1, 1, 1), (1,) * 5, (1,) * 7, (2, 2), (2, 2, 1, 1, 1)])
def test_every_storage_machine_is_replaced_in_turn(sizes):
    cluster = start_cluster_in_domains(sizes)
    expected, originals = get_redundancy(cluster), cluster.list_hosts("storage")
    for host in originals:
        cluster.destroy_host(host)
        (added,) = cluster.add_hosts([host.roles])
        cluster.cut_power(added)
        added.failure_domain = host.failure_domain
        cluster.start(added)
        cluster.run_for(6 * FAILURE_TIMEOUT)
        assert get_redundancy(cluster) == expected
    assert list_voter_names(cluster).isdisjoint(host.name for host in originals[:-1])
    cluster.run_to_end()


@pytest.mark.parametrize("spare_domain", ["rack0", "rack1"])
def test_job_commits_after_the_loss_of_the_rack_of_its_first_witnesses(spare_domain):
    cluster = Cluster(Settings(workers=3, coordinators=1))
    for host in cluster.list_hosts("witness"):
        host.failure_domain = "rack0"
    assign_domains(cluster, (1, 1, 1))
    cluster.run_until_step(4)
    (spare,) = cluster.add_hosts([("agent",)])
    cluster.cut_power(spare)
    spare.failure_domain = spare_domain
    cluster.start(spare)
    cluster.run_for(FAILURE_TIMEOUT)
    assert bool(cluster.checker.newest.membership.witnesses) == (spare_domain == "rack1")
    for host in cluster.hosts:
        if host.failure_domain == "rack0":
            host.find_acceptor().kill()
    cluster.run_to_end()


def start_cluster_without_first_rack():
    """Return the cluster, and the hosts of that rack, which is cut off."""
    cluster = start_cluster_in_domains((2, 2, 1), has_witnesses=False)
    absent = cluster.list_hosts("storage")[:2]
    cluster.partition_network(absent)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().get_status().redundancy == 0
    return cluster, absent


def test_job_waits_and_deletes_nothing_after_two_of_three_racks_are_destroyed():
    """No quorum rule lets the job continue both in this test and in the next."""
    cluster, absent = start_cluster_without_first_rack()
    for host in absent:
        cluster.destroy_host(host)
    cluster.start(*wipe_domains(cluster, ["rack2"]))
    cluster.run_for(FAILURE_TIMEOUT)
    disks = [host.disk for host in cluster.list_hosts("storage") if host.failure_domain == "rack1"]
    fragments = [dict(disk.fragments) for disk in disks]
    assert_no_commit(cluster)
    assert all(fragments) and [disk.fragments for disk in disks] == fragments
    assert all("waiting for a quorum" in status.message for status in cluster.list_statuses())


def test_job_survives_the_loss_of_a_large_rack_while_the_other_is_cut_off():
    cluster, _ = start_cluster_without_first_rack()
    cluster.start(*wipe_domains(cluster, ["rack1"]))
    cluster.network.partitions.clear()
    cluster.run_to_end()
