"""Damage between a snapshot and its commit. The cluster checks every promise as it runs."""

from collections import defaultdict

import pytest

from stepmark.coordinator.scheduling.trial import TrialPhase
from stepmark.protocol.control import Command
from stepmark.quorum.messages import ConfirmFragments
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.late_damage import call_after_read_back, call_during_upload
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    drop_writes_to,
    find_agent,
    has_full_redundancy,
    heal_network,
    start_cluster,
    wait_until_repaired,
)
from tests.simulation.test_verification_scenarios import run_until_trial_phase, start_long_job


def run_until_read_back(cluster):
    """Return the disk of the next holder that has read new fragments, and those."""
    results = []
    call_after_read_back(cluster, lambda *result: results.append(result))
    cluster.run_until(lambda: results)
    return results[0]


def start_long_held_step(seed=0):
    cluster = start_long_job(seed=seed, checkpoint_steps=1000)
    cluster.held_step_seconds = 200.0
    for host in cluster.list_hosts("agent"):  # Otherwise their steps may end 20 s apart.
        host.clock_rate = 1.0
    run_until_trial_phase(cluster, TrialPhase.HOLDING)
    result = run_until_read_back(cluster)
    cluster.held_step_seconds = 0.0
    cluster.run_for(1.0)
    return cluster, *result


def assert_stop_repeats_its_attempt(cluster):
    step = cluster.get_committed_step()
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome, timeout=300.0)
    assert len(cluster.list_events("abort")) == 1
    assert cluster.get_committed_step() > step and has_full_redundancy(cluster)


@pytest.mark.parametrize(
    ("damage", "delay_seconds"),
    [
        ("delete_fragments", 0.0),
        ("delete_fragments", 12.0),
        ("corrupt_fragments", 2.0),
        ("corrupt_fragments", 60.0),
    ],
)
def test_stop_finds_damage_during_a_long_step(damage, delay_seconds):
    cluster, disk, fragments = start_long_held_step()
    getattr(cluster, damage)(disk, fragments)
    cluster.run_for(delay_seconds)
    assert_stop_repeats_its_attempt(cluster)


@pytest.mark.parametrize("seed", [5, 6, 9])
def test_rank_that_ends_a_long_step_first_makes_no_other_a_straggler(seed):
    cluster, disk, fragments = start_long_held_step(seed)
    cluster.delete_fragments(disk, fragments)
    assert_stop_repeats_its_attempt(cluster)
    assert not cluster.list_events("failure")


@pytest.mark.parametrize("keeps_disk", [False, True])
def test_holder_that_restarts_after_its_read_back_aborts_the_attempt(keeps_disk):
    cluster, disk, _ = start_long_held_step()
    [host] = [host for host in cluster.hosts if host.disk is disk]
    cluster.replace_disk(host, disk.create_image() if keeps_disk else None)
    cluster.start(host)
    assert_stop_repeats_its_attempt(cluster)


def test_presence_expires_while_another_write_is_pending():
    cluster = start_cluster()
    cluster.run_for(0.1)
    drop_writes_to(cluster, cluster.hosts)
    cluster.find_leader().machine.leader.rewrites.has_garbage = True
    disk, fragments = run_until_read_back(cluster)
    cluster.run_for(1.0)
    cluster.delete_fragments(disk, fragments)
    cluster.run_for(LONG_WAIT_SECONDS)
    heal_network(cluster)
    cluster.run_to_end()
    assert "is corrupt or missing" in cluster.list_events("abort")[0]["message"]


def test_read_back_expires_while_another_write_is_pending():
    cluster = start_cluster()
    cluster.run_for(0.1)
    drop_writes_to(cluster, cluster.hosts)
    cluster.find_leader().machine.leader.rewrites.has_garbage = True
    disk, fragments = run_until_read_back(cluster)
    cluster.run_for(1.0)
    cluster.corrupt_fragments(disk, fragments)
    cluster.run_for(30 * FAILURE_TIMEOUT)
    heal_network(cluster)
    cluster.run_to_end()
    assert "is corrupt or missing" in cluster.list_events("abort")[0]["message"]


def test_repair_whose_fragment_is_deleted_after_its_read_back_is_repeated():
    cluster = start_cluster(storage_nodes=6, options={"step_timeout": 1000.0})
    for rank in range(2):
        find_agent(cluster, rank).worker.hangs_in_next_step = True
    cluster.run_for(2.0)
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    cluster.delete_fragments(*run_until_read_back(cluster))
    wait_until_repaired(cluster)
    assert "is corrupt or missing" in cluster.list_events("rewrite_failed")[0]["message"]


def test_attempts_with_steps_of_minutes_read_each_fragment_once():
    cluster = Cluster(Settings(step_count=3, step_seconds=120.0, step_noise=0.0))
    rounds = defaultdict(set)

    def observe_message(_source, _target, message):
        if isinstance(message, ConfirmFragments):
            rounds[message.attempt].add((message.round_number, bool(message.fragments)))

    cluster.network.filters.append(observe_message)
    cluster.run_to_end(timeout=500.0)
    assert list(rounds.values()) == [{(1, True), (2, False)}] * 2


@pytest.mark.parametrize("offset", [0, -1], ids=["part", "output"])
def test_changed_buffer_aborts_the_attempt(offset):
    cluster = start_cluster(segment_bytes=1000)
    agent = find_agent(cluster, 1)
    call_during_upload(agent, lambda index: cluster.corrupt_buffer(agent.host, index, offset))
    cluster.run_to_end()
    [abort] = cluster.list_events("abort")
    assert "changed after it was sealed" in abort["message"]
