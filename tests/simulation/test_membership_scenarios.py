"""Machines that leave and join, and long runs. The cluster checks every promise while it runs."""

import gc
from types import FunctionType, ModuleType

import pytest

from stepmark.protocol.control import Command
from stepmark.quorum.messages import WriteRecord
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    find_agent,
    has_full_redundancy,
    list_voter_names,
    start_cluster,
    wait_until_repaired,
)


def drain_host(cluster, host) -> None:
    def is_drained() -> bool:
        return any(host.name in status.drained for status in cluster.list_statuses())

    cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until(is_drained)


def count_reachable_objects(root: object, excluded: object = None) -> int:
    seen, stack = {id(excluded)}, [root]
    while stack:
        value = stack.pop()
        if id(value) not in seen and not isinstance(value, type | ModuleType | FunctionType):
            seen.add(id(value))
            stack += gc.get_referents(value)
    return len(seen)


def test_every_original_machine_is_destroyed_and_replaced_while_the_job_runs():
    cluster = start_cluster(workers=4, spares=1, storage_nodes=5, colocated=True, step_count=120)
    for host in list(cluster.hosts):
        cluster.add_hosts([host.roles])
        cluster.run_for(FAILURE_TIMEOUT)
        cluster.destroy_host(host)
        wait_until_repaired(cluster)
    assert cluster.get_committed_step() < 120
    cluster.run_to_end()
    assert list_voter_names(cluster) == {f"host{number}" for number in range(5, 10)}


def test_drained_machine_leaves_without_a_repeated_step_or_a_lost_fragment():
    cluster = start_cluster(workers=4, spares=1, storage_nodes=5, colocated=True, step_count=40)
    host = cluster.find_leader().host
    drain_host(cluster, host)
    cluster.destroy_host(host)
    assert has_full_redundancy(cluster)
    cluster.run_to_end()
    assert cluster.list_events("drain")[0]["step"] == cluster.checker.start_steps[2]
    assert not cluster.list_events("failure")


@pytest.mark.parametrize("is_forced", [False, True])
def test_drain_without_spare_capacity_stops_the_job_only_if_forced(is_forced):
    cluster = start_cluster(workers=1)  # With another agent, the job would wait.
    machine = find_agent(cluster, 0).host.name
    cluster.send_command(Command("drain", machine=machine, is_forced=is_forced))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.outcome.state == ("stopped" if is_forced else "finished")


def test_draining_coordinator_still_creates_the_job():
    cluster = Cluster(Settings(step_count=4))
    creator, late = cluster.list_hosts("coordinator")[0], cluster.list_hosts("storage")[0]
    cluster.cut_power(late)
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.send_command(Command("drain", machine=creator.name))
    cluster.start(late)
    cluster.run_to_end()
    assert cluster.find_leader().host is not creator


def test_record_reaches_the_nodes_behind_relays_that_lose_it():
    cluster = start_cluster(storage_nodes=40, coordinators=1, step_count=10)
    lost_writes = []

    def drop_relayed_write(source, _, message) -> bool:
        is_relayed = source.role == "storage" and isinstance(message, WriteRecord)
        lost_writes.append(is_relayed)
        return is_relayed

    cluster.network.filters.append(drop_relayed_write)
    cluster.run_to_end()
    assert any(lost_writes)


def test_stopped_job_resumes_at_the_step_where_it_stopped():
    cluster = start_cluster(options={"checkpoint_steps": 4})
    cluster.run_for(0.5)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    step = find_agent(cluster, 0).worker.read_progress().step
    cluster.relaunch_job()
    cluster.run_to_end()
    assert cluster.checker.start_steps[2] == step > 4


def test_voters_never_fall_below_three():
    cluster = start_cluster(storage_nodes=4, step_count=100, options={"data_fragments": 1})
    for host in cluster.list_hosts("storage")[:2]:
        cluster.destroy_host(host)
        cluster.run_for(LONG_WAIT_SECONDS)
    cluster.run_to_end()
    assert len(cluster.checker.newest.voters) == 3


def test_change_of_voters_does_not_count_nodes_that_have_just_died():
    cluster = start_cluster(storage_nodes=5, options={"data_fragments": 1})
    a, b, c, d, e = cluster.list_hosts("storage")
    cluster.destroy_host(c)
    cluster.destroy_host(d)
    # Without A and B, the voters would be C, D and E, which all still look live.
    for host in (a, b):
        cluster.send_command(Command("drain", machine=host.name))
    cluster.run_to_end()
    assert list_voter_names(cluster) == {a.name, b.name, e.name}


def test_restarted_node_finds_a_leader_that_is_not_among_its_seed_addresses():
    cluster = start_cluster(coordinators=1, step_count=60)
    (seed_host,) = cluster.list_hosts("coordinator")
    cluster.add_hosts([("coordinator",)])
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.crash_node(cluster.find_leader())
    cluster.run_until(lambda: 2 in cluster.checker.start_steps)
    restarted = (cluster.list_hosts("storage")[0], cluster.list_hosts("agent")[0])
    cluster.cut_power(*restarted)
    cluster.start(seed_host, *restarted)
    cluster.run_to_end()
    assert restarted[0].processes["storage"].machine.acceptor.confirmed
    assert cluster.find_leader().host is not seed_host


def test_leadership_release_keeps_the_addresses_of_the_other_coordinators():
    cluster = start_cluster(coordinators=1)
    (seed_host,) = cluster.list_hosts("coordinator")
    (added,) = cluster.add_hosts([("coordinator",)])
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.send_command(Command("drain", machine=seed_host.name))
    cluster.run_until(lambda: cluster.list_events("drain"))
    cluster.run_for(FAILURE_TIMEOUT / 10)
    address = added.processes["coordinator"].info.address
    assert all(address in relay.machine.addresses for relay in cluster.list_relays())
    cluster.destroy_host(seed_host)
    cluster.run_to_end()
    assert cluster.find_leader().host is added


def test_repair_task_learns_the_address_of_a_holder_that_returns():
    cluster = start_cluster(storage_nodes=5, upload_seconds=0.3)
    host = cluster.list_hosts("storage")[0]
    cluster.cut_power(host)
    rewrites = cluster.find_leader().machine.leader.rewrites
    cluster.run_until(lambda: rewrites.tasks)
    task = next(iter(rewrites.tasks.values()))
    assert not all(holder.address for holder in task.rewrite.holders)
    cluster.start(host)
    cluster.run_for(0.1)
    assert all(holder.address for holder in task.rewrite.holders)


def test_3000_checkpoints_keep_record_fragments_and_coordinator_memory_bounded():
    cluster = start_cluster(
        workers=1, coordinators=1, step_count=4000, segment_bytes=1, options={"checkpoint_steps": 1}
    )
    machine, checker = cluster.find_leader().machine, cluster.checker
    object_counts, fragment_counts = [], []
    total_counts = []  # With the timeline, whose samples fill up during the first half.
    for commit_count in range(100, 3001, 100):
        cluster.run_until(lambda n=commit_count: machine.context.events.counts["commit"] >= n, 100)
        object_counts.append(count_reachable_objects(machine, machine.context.events.live_timeline))
        total_counts.append(count_reachable_objects(machine))
        fragment_counts += (len(host.disk.fragments) for host in cluster.list_hosts("storage"))
    assert sum(segment.size for segment in checker.newest.outputs[0]) > 12_000
    assert checker.max_record_bytes < 2566
    assert len(checker.newest.diagnostics.timeline) < 8000
    assert max(fragment_counts) < 30
    # A sample during a compaction has about 90 more objects than one just after it.
    assert min(object_counts[-10:]) - object_counts[0] < 40
    assert max(object_counts) - max(object_counts[:10]) < 80
    assert max(object_counts) - object_counts[0] < 80 + 90
    assert max(total_counts[15:]) - max(total_counts[:15]) < 80


def test_nodes_keep_their_votes_when_a_majority_returns_one_by_one():
    cluster = start_cluster(storage_nodes=11, step_count=200)
    partitions = [cluster.partition_network([host]) for host in cluster.list_hosts("storage")[:6]]
    cluster.run_for(30)
    for pairs in partitions:
        cluster.network.partitions.remove(pairs)
        cluster.run_for(0.4)
    cluster.run_to_end()
    assert cluster.list_events("membership") == cluster.list_events("failure") == []
    assert not [event for event in cluster.list_events("rewrite") if event["sources"] == 1]
