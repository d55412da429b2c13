"""Ranks follow the measured speeds of hosts, and hosts without a rank store and repair."""

from collections import Counter

import pytest
from msgspec.structs import replace

from stepmark.protocol.control import Command
from tests.simulation.cluster import Cluster, Settings, StepError
from tests.simulation.scenario_steps import find_agent, has_full_redundancy, stop_and_shut_down


def start_job(seed=0, options=(), **settings):
    defaults = {"workers": 4, "spares": 2, "step_count": 250, "step_noise": 0.03}
    options = {
        "checkpoint_steps": 20,
        "speed_sample_seconds": 0.2,
        "trial_restore_seconds": None,
        **dict(options),
    }
    cluster = Cluster(Settings(**defaults | settings, options=options), seed)
    cluster.run_until(lambda: cluster.list_events("running"))
    return cluster


def get_leader(cluster):
    return cluster.find_leader().machine.leader


def get_profile(cluster):
    node = cluster.find_leader()
    return node.machine.get_status(node.read_clock(), include_nodes=True).profile


def list_spare_hosts(cluster):
    busy = [find_agent(cluster, rank).host for rank in range(cluster.settings.workers)]
    return [host for host in cluster.list_hosts("agent") if host not in busy]


def slow_down_rank(cluster, rank, slowness):
    host = find_agent(cluster, rank).host
    host.slowness = slowness
    return host


def list_moved_ranks(cluster):
    return [[move["rank"] for move in event["moves"]] for event in cluster.list_events("move")]


def run_until_restart(cluster):
    count = len(cluster.list_events("running"))
    cluster.run_until(lambda: len(cluster.list_events("running")) > count)


def test_slow_ranks_are_shown_and_move_in_one_batch_without_a_rollback():
    cluster = start_job()
    hosts = [slow_down_rank(cluster, 2, 2.0), slow_down_rank(cluster, 0, 1.5)]
    cluster.run_for(5)
    slowest = get_profile(cluster).slowest_machines
    assert [slow.machine for slow in slowest] == [host.name for host in hosts]
    assert slowest[0].delay_fraction == pytest.approx(0.5, abs=0.06)
    run_until_restart(cluster)
    assert set(list_spare_hosts(cluster)) == set(hosts)
    assert cluster.list_events("running")[-1]["step"] == cluster.list_events("move")[0]["step"]
    cluster.run_to_end()
    assert list_moved_ranks(cluster) == [[2, 0]]
    assert sorted(event["rank"] for event in cluster.list_events("download")) == [0, 2]
    assert cluster.list_events("failure") == cluster.list_events("drain") == []


@pytest.mark.parametrize("fault", ["exception", "outage"])
def test_broken_spare_gets_a_slow_rank_once_although_its_failure_expires(fault, monkeypatch):
    monkeypatch.setattr("stepmark.coordinator.recovery.failure_recorder.RETENTION_TIMEOUTS", 15)
    cluster = start_job(spares=1, step_count=200)
    (host,) = list_spare_hosts(cluster)
    if fault == "outage":
        cluster.store_outages.append([host])
    else:
        cluster.step_errors.append(StepError(fault, lambda other, *_: other is host))
    slow_down_rank(cluster, 2, 1.5)
    cluster.run_to_end()
    assert list_moved_ranks(cluster) == [[2]]
    assert [event["machines"] for event in cluster.list_events("failure")] == [[host.name]]


def test_slow_rank_does_not_move_to_a_spare_with_a_hung_disk():
    cluster = start_job(storage_nodes=6, spares=2, colocated=True, step_count=200)
    for host in list_spare_hosts(cluster):
        host.disk.is_hung = True
    cluster.run_until(
        lambda: sum(bool(n.disk_error) for n in cluster.find_leader().get_status(True).nodes) == 2
    )
    slow_down_rank(cluster, 2, 2.0)
    cluster.run_for(30)
    assert get_profile(cluster).slowest_machines and list_moved_ranks(cluster) == []


def test_heavy_rank_moves_once_also_with_a_new_leader():
    cluster = start_job(rank_weights={1: 1.6}, spares=4)
    cluster.run_until_step(60)
    for node in cluster.list_nodes("coordinator"):
        cluster.crash_node(node)
        cluster.start(node.host)
    cluster.run_until_step(100)
    assert [(s.rank, s.is_heavy_rank) for s in get_profile(cluster).slowest_machines] == [(1, True)]
    cluster.run_to_end()
    assert list_moved_ranks(cluster) == [[1]]


def test_rank_returns_from_a_spare_that_proves_slower():
    cluster = start_job(spares=1)
    host = slow_down_rank(cluster, 3, 1.3)
    list_spare_hosts(cluster)[0].slowness = 2.0
    cluster.run_until_step(100)
    assert find_agent(cluster, 3).host is host
    cluster.run_to_end()
    assert list_moved_ranks(cluster) == [[3], [3]]


def test_second_batch_corrects_for_spares_that_are_mostly_slow():
    cluster = start_job(workers=12, spares=3)
    hosts = list_spare_hosts(cluster) + [find_agent(cluster, rank).host for rank in range(3)]
    for host, slowness in zip(hosts, (1.0, 1.5, 1.5, 1.3, 1.3, 1.3), strict=True):
        host.slowness = slowness
    cluster.run_until(lambda: len(cluster.list_events("move")) == 2)
    assert cluster.checker.newest.diagnostics.speeds.weights == {}
    run_until_restart(cluster)
    assert set(hosts[1:3]) < set(list_spare_hosts(cluster))


def test_passing_slowdowns_move_nothing():
    cluster = start_job()
    for rank in range(4):
        cluster.run_for(8)
        host = slow_down_rank(cluster, rank, 3.0)
        cluster.run_for(12)
        host.slowness = 1.0
    cluster.run_to_end()
    assert list_moved_ranks(cluster) == []


@pytest.mark.parametrize("step_noise", [0.01, 0.05, 0.3])
def test_noise_moves_nothing(step_noise):
    cluster = start_job(workers=16, spares=4, step_noise=step_noise, step_count=10_000)
    cluster.run_for(100)
    assert list_moved_ranks(cluster) == []


def test_job_that_ends_before_a_move_is_amortized_does_not_move():
    cluster = start_job(step_count=25)
    slow_down_rank(cluster, 0, 1.3)
    cluster.run_to_end()
    assert list_moved_ranks(cluster) == []


def test_rank_does_not_move_between_agents_of_one_machine():
    cluster = start_job(spares=1, rank_weights={0: 2.0})
    machine, spare = find_agent(cluster, 0).host.name, list_spare_hosts(cluster)[0]
    agent = spare.processes["agent"].machine
    agent._info = replace(agent._info, machine=machine)
    cluster.run_until_step(60)
    assert list_moved_ranks(cluster) == []


def test_next_leader_carries_out_a_committed_move_and_avoids_the_slow_spare():
    cluster = start_job()
    slow_host = slow_down_rank(cluster, 0, 2.0)
    cluster.run_until(lambda: cluster.list_events("move"))
    cluster.crash_node(
        max(cluster.list_nodes("coordinator"), key=lambda n: n.machine.context.events.generation)
    )
    run_until_restart(cluster)
    assert slow_host in list_spare_hosts(cluster)
    cluster.crash_node(find_agent(cluster, 0))
    run_until_restart(cluster)
    assert find_agent(cluster, 0).host is not slow_host
    cluster.run_to_end()
    assert list_moved_ranks(cluster) == [[0]]


@pytest.mark.parametrize("trial_seconds", [3.0, 8.0])
def test_trial_restore_and_move_both_happen_once(trial_seconds):
    cluster = start_job(options={"trial_restore_seconds": trial_seconds})
    slow_down_rank(cluster, 0, 1.5)
    cluster.run_to_end()
    assert (list_moved_ranks(cluster), len(cluster.list_events("trial"))) == ([[0]], 1)


def test_stop_during_a_move_stops_and_the_relaunch_avoids_the_slow_host():
    cluster = start_job()
    host = slow_down_rank(cluster, 0, 2.0)
    cluster.run_until(lambda: get_leader(cluster).moves.batch)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.list_events("outcome"))
    assert cluster.list_events("outcome")[0]["state"] == "stopped"
    cluster.shut_down()
    cluster.relaunch_job()
    run_until_restart(cluster)
    assert host in list_spare_hosts(cluster)
    cluster.run_to_end()


def test_drain_of_the_target_sends_the_rank_to_another_spare():
    cluster = start_job()
    spares = list_spare_hosts(cluster)
    slow_down_rank(cluster, 0, 2.0)
    cluster.run_until(lambda: get_leader(cluster).moves.batch)
    target = get_leader(cluster).moves.batch[0].target.removesuffix("-agent")
    cluster.send_command(Command("drain", machine=target))
    run_until_restart(cluster)
    assert [find_agent(cluster, 0).host] == [host for host in spares if host.name != target]
    cluster.run_to_end()


def start_colocated_job():
    counts = {"workers": 12, "spares": 4, "storage_nodes": 16}
    return start_job(colocated=True, options={"data_fragments": 1, "parity_fragments": 2}, **counts)


def count_fragments(cluster, hosts):
    """Count those of the newest checkpoint's own uploads."""
    parts = cluster.checker.newest.checkpoints[-1].parts
    counts = Counter(node for part in parts for node in (part.delta or part.base).holders)
    return [counts[host.disk.state.node_id] for host in hosts]


def test_spares_take_the_fragments_unless_the_ranks_wait_for_the_commit():
    cluster = start_colocated_job()
    spares = list_spare_hosts(cluster)
    cluster.run_until_step(40)
    assert count_fragments(cluster, spares) == [6] * 4
    cluster.run_to_end()
    assert sum(count_fragments(cluster, spares)) <= 2 * len(spares)


def test_spare_with_a_small_disk_takes_no_extra_fragments():
    cluster = start_colocated_job()
    small, *others = list_spare_hosts(cluster)
    small.processes["storage"].machine.capacity_bytes = 100
    cluster.run_until_step(40)
    assert count_fragments(cluster, [small, *others]) == [0, 8, 8, 8]


def test_only_spares_repair():
    cluster = start_colocated_job()
    cluster.run_until_step(40)
    lost, *spares = list_spare_hosts(cluster)
    cluster.destroy_host(lost)
    repairers = set()

    def is_repaired():
        nodes = cluster.network.nodes_by_id
        repairers.update(nodes[key].host for key in get_leader(cluster).rewrites.tasks)
        return has_full_redundancy(cluster)

    cluster.run_until(is_repaired)
    assert repairers and repairers <= set(spares)


def test_unevaluated_move_of_a_rank_that_a_resize_removes_is_dropped():
    cluster = start_job()
    slow_down_rank(cluster, 3, 2.0)
    cluster.run_until(lambda: cluster.list_events("move"))
    stop_and_shut_down(cluster)
    assert [move.rank for move in cluster.checker.newest.diagnostics.speeds.moves] == [3]
    cluster.checker.permitted_counts = {2}
    cluster.relaunch_job(workers=2, allowed_changes=("workers",))
    cluster.run_to_end()
    assert cluster.checker.newest.finished
