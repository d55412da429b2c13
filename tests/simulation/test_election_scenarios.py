"""Elections, takeovers and old disks. The cluster checks every promise while it runs."""

import pytest

from stepmark.protocol.control import Command
from stepmark.quorum.messages import StorageDirective
from stepmark.quorum.proposer import ProposerPhase
from stepmark.reader.job import READ_TIMEOUT_SECONDS
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    assert_no_commit,
    drop_writes_to,
    heal_network,
    list_voter_names,
    start_cluster,
    write_manifest_to_one_node,
)


def commit_on_a_and_b_then_roll_back_b(cluster):
    a, b, c = cluster.list_hosts("storage")
    image = b.disk.create_image()
    drop_writes_to(cluster, [c])
    cluster.run_until_step(8)
    cluster.run_for(0.1)  # The agents hear of the commit.
    cluster.cut_power(a, b, c, *cluster.list_hosts("coordinator"))
    cluster.replace_disk(b, image)
    heal_network(cluster)
    return a


def test_old_disk_image_cannot_hide_a_commit_from_an_election():
    cluster = start_cluster(has_witnesses=False, options={"data_fragments": 1})
    a = commit_on_a_and_b_then_roll_back_b(cluster)
    cluster.cut_power(*cluster.hosts)
    cluster.start(*(host for host in cluster.hosts if host is not a))
    assert_no_commit(cluster)
    assert all(f"missing: {a.name}-storage" in s.message for s in cluster.list_statuses())
    cluster.start(a)
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == 8


def test_election_below_a_commit_that_agents_saw_is_refused():
    cluster = start_cluster(has_witnesses=False, options={"accept_bare_majority": True})
    a = commit_on_a_and_b_then_roll_back_b(cluster)
    cluster.start(*(host for host in cluster.hosts if host is not a))
    assert_no_commit(cluster)
    assert any("lack a commit that agents saw" in s.message for s in cluster.list_statuses())
    cluster.start(a)
    cluster.run_to_end()


def test_promise_that_an_old_disk_image_forgot_is_not_counted():
    cluster = start_cluster(step_count=60, has_witnesses=False, options={"data_fragments": 1})
    a, b, c = cluster.list_hosts("storage")
    leader, candidate = cluster.list_nodes("coordinator")
    old_b, node_c, delayed = b.processes["storage"], c.processes["storage"], []
    image = b.disk.create_image()

    def should_drop_message(source, target, message) -> bool:
        if source is candidate and target is node_c and isinstance(message, StorageDirective):
            delayed.append(message)
            return True
        if source is leader and target in (old_b, node_c):
            return isinstance(message, StorageDirective)
        if target is leader:
            return getattr(message, "promised_generation", 1) > 1
        if candidate in (source, target):
            return {source, target}.isdisjoint((old_b, node_c))
        return False

    # B promises generation 2, and the candidate is paused with that promise in hand.
    cluster.network.filters.append(should_drop_message)
    reports, node_id = candidate.machine.registry.storage, b.disk.state.node_id
    cluster.run_until(lambda: node_id in reports and reports[node_id].promised_generation == 2)
    candidate.pause()
    cluster.network.partitions.append({(b, candidate.host)})  # Or B's relay reports its exit.
    # B forgets it, and the leader of generation 1 confirms B.
    cluster.replace_disk(b, image)
    cluster.start(b)
    cluster.run_until(lambda: b.processes["storage"].machine.acceptor.confirmed)
    # C promises too, and then A and B commit a record that C lacks.
    cluster.network.deliver_message(candidate, node_c, delayed[0])
    cluster.run_until(lambda: c.disk.state.promised_generation == 2)
    cluster.run_until(lambda: cluster.checker.newest.version > c.disk.state.accepted)
    leader.pause()
    candidate.resume()
    cluster.run_for(FAILURE_TIMEOUT / 2)
    cluster.cut_power(a, *cluster.list_hosts("agent"))
    heal_network(cluster)
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.start(*cluster.hosts)
    leader.resume()
    cluster.run_to_end()


def test_empty_disks_do_not_vote():
    cluster = start_cluster(storage_nodes=5, has_witnesses=False)
    a, b, c, d, e = cluster.list_hosts("storage")
    drop_writes_to(cluster, [d, e])
    cluster.run_until_step(8)
    cluster.cut_power(*cluster.hosts)
    cluster.replace_disk(b)
    cluster.replace_disk(c)
    heal_network(cluster)
    cluster.start(*(host for host in cluster.hosts if host is not a))
    assert_no_commit(cluster)
    cluster.relaunch_job(accept_bare_majority=True)
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == 8


def test_wiped_storage_is_not_read_as_a_new_job():
    cluster = start_cluster()
    for host in cluster.list_hosts("storage"):
        cluster.replace_disk(host)
    cluster.relaunch_job()
    assert_no_commit(cluster)
    assert {status.state for status in cluster.list_statuses()} == {"failed"}


def test_commit_survives_a_power_loss_right_after_it_is_reported():
    cluster = start_cluster()
    for host in cluster.list_hosts("storage"):
        host.disk.sync_seconds = 0.2
    cluster.run_until_step(6)
    committed_step = cluster.get_committed_step()
    cluster.relaunch_job()
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == committed_step


def test_manifest_on_a_minority_is_written_back_before_it_is_restored():
    cluster = start_cluster()
    a = cluster.list_hosts("storage")[0]
    step = write_manifest_to_one_node(cluster, a)
    cluster.crash_node(cluster.find_leader())
    heal_network(cluster)
    cluster.run_until(lambda: 2 in cluster.checker.start_steps)
    assert cluster.checker.start_steps[2] == step
    cluster.destroy_host(a)
    cluster.run_to_end()


def test_manifest_on_an_unreachable_minority_is_superseded_permanently():
    cluster = start_cluster(coordinators=3, options={"data_fragments": 1})
    a = cluster.list_hosts("storage")[0]
    write_manifest_to_one_node(cluster, a)
    cluster.crash_node(cluster.find_leader())
    heal_network(cluster)
    cluster.partition_network([a])
    cluster.run_until(lambda: len(cluster.checker.start_steps) == 2)
    cluster.crash_node(cluster.find_leader())
    heal_network(cluster)
    cluster.run_to_end()
    assert list(cluster.checker.start_steps.values()) == [0, 4, 4]


def test_majority_of_a_stale_member_list_elects_nobody():
    cluster = start_cluster(step_count=90, options={"data_fragments": 1})
    a, b, c = cluster.list_hosts("storage")
    standby = cluster.list_hosts("coordinator")[1]
    added = cluster.add_hosts([("storage",)] * 2)
    cluster.partition_network([a, standby])
    cluster.run_until(lambda: cluster.checker.newest.membership.next_voters)
    heal_network(cluster)
    cluster.partition_network([a, standby], one_way=True)
    cluster.run_until(lambda: not cluster.checker.newest.membership.next_voters)
    heal_network(cluster)
    cluster.partition_network([a, b, standby])
    cluster.run_for(LONG_WAIT_SECONDS)
    assert list_voter_names(cluster) == {host.name for host in (c, *added)}
    heal_network(cluster)
    cluster.run_to_end()
    assert len(cluster.list_events("generation")) == 1


def test_stale_member_list_is_no_proof_that_the_data_is_lost():
    cluster = start_cluster(storage_nodes=4, step_count=100, options={"data_fragments": 1})
    stale, first, second, _ = cluster.list_hosts("storage")
    standby = cluster.list_hosts("coordinator")[1]
    cluster.add_hosts([("storage",)] * 2)
    drop_writes_to(cluster, [stale])
    cluster.run_for(FAILURE_TIMEOUT)
    for host in (first, second):
        cluster.replace_disk(host)
    cluster.partition_network([stale, first, second, standby])
    cluster.start(first, second)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert standby.processes["coordinator"].get_status().state == "waiting"


def test_leader_that_was_paused_briefly_proves_its_lead_without_a_rollback():
    cluster = start_cluster(coordinators=1)
    leader = cluster.find_leader()
    leader.pause()
    cluster.run_for(2 * FAILURE_TIMEOUT)
    leader.resume()
    cluster.run_until(lambda: leader.get_status().is_leader, FAILURE_TIMEOUT)
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0}


@pytest.mark.parametrize("one_way", [False, True])
def test_partitioned_leader_reports_no_quorum_before_a_successor_is_elected(one_way):
    cluster = start_cluster(step_count=100)
    old_leader = cluster.find_leader()
    assert old_leader.get_status().has_quorum
    assert old_leader.machine.get_record(old_leader.read_clock()).has_quorum
    cluster.partition_network([old_leader.host], one_way=one_way)
    cluster.run_until(lambda: not old_leader.get_status().has_quorum, LONG_WAIT_SECONDS)
    assert not old_leader.machine.get_record(old_leader.read_clock()).has_quorum
    assert cluster.checker.newest.version.generation == 1
    cluster.run_until_step(12)
    assert [s.generation for s in cluster.list_statuses() if s.has_quorum] == [2]


def test_restarted_coordinator_does_not_win_the_same_generation_twice():
    cluster = start_cluster(coordinators=1)
    (host,), disks = cluster.list_hosts("coordinator"), cluster.list_hosts("storage")
    cluster.crash_node(host.processes["coordinator"])
    cluster.start(host)
    cluster.run_until(lambda: all(h.disk.state.promised_generation == 2 for h in disks))
    cluster.crash_node(host.processes["coordinator"])
    cluster.start(host)
    cluster.run_to_end()
    assert [event["generation"] for event in cluster.list_events("generation")] == [1, 3]


def test_standby_that_cannot_hear_the_leader_does_not_replace_it():
    cluster = start_cluster(step_count=50)
    first, second = cluster.list_hosts("coordinator")
    cluster.network.partitions.append({(first, second), (second, first)})
    cluster.run_to_end()
    assert len(cluster.list_events("generation")) == 1


@pytest.mark.parametrize("seed", range(8))
def test_five_candidates_on_a_slow_lossy_network_do_not_duel_for_long(seed):
    cluster = start_cluster(seed, coordinators=6, storage_nodes=4, step_count=16)
    network = cluster.network
    network.loss_probability, network.delay_probability, network.max_delay_seconds = 0.1, 1.0, 0.3
    cluster.cut_power(cluster.find_leader().host)
    cluster.run_until(lambda: cluster.checker.newest.version.generation > 1, LONG_WAIT_SECONDS)
    cluster.run_to_end()
    assert cluster.checker.newest.version.generation <= 6


@pytest.mark.parametrize("fault", ["pause", "partition", "one_way_partition"])
def test_old_leader_that_returns_with_a_pending_commit_changes_nothing(fault):
    cluster = start_cluster(step_count=40)
    old_leader = cluster.find_leader()
    proposer = old_leader.machine.proposer
    drop_writes_to(cluster, cluster.hosts)
    cluster.run_until(lambda: proposer.pending)
    heal_network(cluster)
    if fault == "pause":
        old_leader.pause()
    else:
        cluster.partition_network([old_leader.host], one_way=fault == "one_way_partition")
    cluster.run_until_step(12)
    old_leader.resume()
    if fault == "pause":  # Before it has handled any message.
        assert not old_leader.get_status().is_leader
        assert not old_leader.machine.get_record(old_leader.read_clock()).encoded_record
    heal_network(cluster)
    cluster.run_to_end()
    assert proposer.phase is ProposerPhase.STANDBY
    assert not old_leader.get_status().is_leader
    assert cluster.checker.start_steps == {1: 0, 2: 4}


def test_outcome_applies_to_a_launch_whose_coordinator_was_down_at_the_end():
    cluster = start_cluster(step_count=100)
    leader = cluster.find_leader()
    (standby,) = (host for host in cluster.list_hosts("coordinator") if host is not leader.host)
    cluster.cut_power(standby)
    cluster.launch_id += 1  # Each machine of a real job is a launch of its own.
    cluster.start(standby)
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.cut_power(standby)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.cut_power(leader.host)
    cluster.start(standby)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert [(s.state, s.is_leader) for s in cluster.list_statuses()] == [("stopped", True)]


def start_colocated_cluster():
    """Return it with the hosts of the standbys, without which the leader has too few agents."""
    settings = {"workers": 4, "spares": 1, "storage_nodes": 5, "coordinators": 3}
    cluster = start_cluster(step_count=1000, colocated=True, **settings)
    leader_host = cluster.find_leader().host
    return cluster, [host for host in cluster.list_hosts("coordinator") if host is not leader_host]


def test_leader_with_too_few_agents_yields_to_coordinators_that_it_cannot_reach():
    cluster, standby_hosts = start_colocated_cluster()
    leader_host = cluster.find_leader().host
    for host in standby_hosts:
        cluster.network.partitions.append({(leader_host, host), (host, leader_host)})
    cluster.run_until_step(cluster.get_committed_step() + 10)


def test_leader_with_too_few_agents_yields_to_coordinators_that_never_reported():
    cluster, standby_hosts = start_colocated_cluster()
    leader_host = cluster.find_leader().host
    for host in standby_hosts:
        cluster.network.partitions.append({(leader_host, host), (host, leader_host)})
    cluster.relaunch_job(accept_bare_majority=True)
    cluster.cut_power(*standby_hosts)
    cluster.run_until(lambda: any(status.has_quorum for status in cluster.list_statuses()))
    cluster.start(*standby_hosts)
    cluster.run_until_step(cluster.get_committed_step() + 10)


def test_leader_with_too_few_agents_yields_only_once_to_dead_coordinators():
    cluster, standby_hosts = start_colocated_cluster()
    leader = cluster.find_leader()
    cluster.cut_power(*standby_hosts)
    cluster.run_for(LONG_WAIT_SECONDS)
    generation = cluster.checker.newest.version.generation
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader() is leader
    assert cluster.checker.newest.version.generation == generation
    cluster.start(*standby_hosts)
    cluster.run_until_step(cluster.get_committed_step() + 2)


@pytest.mark.parametrize("are_standbys_dead", [False, True])
def test_yield_with_a_long_failure_timeout_ends_before_a_read_times_out(are_standbys_dead):
    cluster, _ = start_colocated_cluster()
    cluster.relaunch_job(failure_timeout=20.0)
    cluster.run_for(10.0)
    assert cluster.find_leader().get_status().redundancy == 2
    leader_host, step = cluster.find_leader().host, cluster.get_committed_step()
    for host in [h for h in cluster.list_hosts("coordinator") if h is not leader_host]:
        cluster.network.partitions.append({(leader_host, host), (host, leader_host)})
        if are_standbys_dead:
            cluster.cut_power(host)
    leaderless_seconds = 0
    for _ in range(120):
        cluster.run_for(1.0)
        leaderless_seconds += not any(status.has_quorum for status in cluster.list_statuses())
        if has_resumed := cluster.get_committed_step() > step + 10:
            break
    assert leaderless_seconds < READ_TIMEOUT_SECONDS
    assert has_resumed != are_standbys_dead
