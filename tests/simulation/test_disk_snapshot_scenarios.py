"""Machines that are short of memory keep one buffer, and their other snapshots on the disk."""

import random
from collections import Counter
from unittest.mock import patch

import pytest

from stepmark.agent.buffer_state import BufferState
from tests.simulation import random_faults
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.disk_snapshot_model import EMPTY, add_memory_faults
from tests.simulation.scenario_steps import find_agent
from tests.simulation.sweep import END_TIMEOUT_SECONDS
from tests.simulation.test_local_snapshot_scenarios import (
    COMMITTED_STEP,
    get_set_step,
    list_restart_steps,
    start_cluster,
)
from tests.simulation.violations import Violation

FIRST_SEEDS = (
    random_faults.FIRST_TWO_LEVEL_SEED,
    random_faults.SHARING_SEEDS[0],
    random_faults.SLOW_UPLOAD_SEEDS[0],
    random_faults.ARCHIVE_SEEDS[0],
    random_faults.MOVING_SEEDS[0],
)


def start_bounded_cluster(**settings):
    """Its disks hold the commit of step 20 and the newest set."""
    cluster = start_cluster(snapshot_buffers=1, **settings)
    cluster.run_for(0.5)
    return cluster


def tear_buffer(agent):
    """As the worker does when it is killed during its next snapshot."""
    agent.buffers[agent.machine.buffers.resident_index] = (b"partly written", b"")


def count_used_buffers(agent):
    return sum(buffer != EMPTY for buffer in agent.buffers)


def list_downloading_ranks(cluster):
    return sorted({event["rank"] for event in cluster.list_events("download")})


@pytest.mark.parametrize("is_torn", [False, True])
@pytest.mark.parametrize("fault_target", ["worker", "agent"])
def test_newest_set_is_committed_from_the_buffer_or_the_disk(fault_target, is_torn):
    cluster = start_bounded_cluster()
    step, agent = get_set_step(cluster), find_agent(cluster, 1)
    if is_torn:
        tear_buffer(agent)
    if fault_target == "worker":
        agent.kill_worker()
    else:
        cluster.crash_node(agent)
        cluster.run_for(0.2)
        cluster.start(agent.host)
    assert list_restart_steps(cluster) == [step]
    assert step > COMMITTED_STEP
    assert len(cluster.list_events("buffer_loaded")) == is_torn
    assert max(map(count_used_buffers, cluster.list_nodes("agent"))) == 1


@pytest.mark.parametrize("fault", [None, "corrupt", "is_hung", "is_full"])
def test_survivors_load_the_last_commit_unless_their_disk_fails(fault):
    cluster = start_bounded_cluster()
    files = find_agent(cluster, 0).files
    if fault == "corrupt":
        files.corrupt_contents()
    elif fault:
        setattr(files, fault, True)
    cluster.destroy_host(find_agent(cluster, 2).host)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert len(cluster.list_events("buffer_loaded")) == (1 if fault else 2)
    assert list_downloading_ranks(cluster) == ([0, 2] if fault == "is_full" else [2])


@pytest.mark.parametrize("is_torn", [False, True])
def test_set_without_a_disk_copy_is_committed_only_if_its_buffer_is_intact(is_torn):
    cluster = start_bounded_cluster()
    agent = find_agent(cluster, 1)
    agent.files.is_full, count = True, len(cluster.list_events("snapshot"))
    cluster.run_until(lambda: len(cluster.list_events("snapshot")) > count)
    cluster.run_for(0.5)
    step = get_set_step(cluster)
    if is_torn:
        tear_buffer(agent)
    agent.kill_worker()
    assert list_restart_steps(cluster) == [COMMITTED_STEP if is_torn else step]


def test_buffers_move_to_the_disk_and_back():
    cluster = start_cluster()
    agent = find_agent(cluster, 1)
    assert count_used_buffers(agent) == 3
    agent.files.is_memory_short = True
    cluster.run_until(lambda: count_used_buffers(agent) == 1)
    assert (
        agent.machine.buffers.copies.find_part(agent.machine.buffers.copies.committed_digest) == 0
    )
    agent.files.is_memory_short = False
    cluster.run_until(lambda: count_used_buffers(agent) == 2)
    cluster.destroy_host(find_agent(cluster, 2).host)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert list_downloading_ranks(cluster) == [2]


def run_shortage_during_restore():
    cluster = start_cluster()
    agent = find_agent(cluster, 1)
    agent.kill_worker()
    buffers = agent.machine.buffers
    cluster.run_until(lambda: not buffers.restored and agent.machine.directive.generation == 2)
    cluster.run_until(lambda: buffers.restored)
    agent.worker.pause()
    cluster.run_until(lambda: buffers.resident_index != buffers.restored.buffer_index)
    agent.files.is_memory_short = True
    cluster.run_for(FAILURE_TIMEOUT / 2)
    agent.worker.resume()
    cluster.run_to_end()
    return cluster


def test_shortage_releases_no_buffer_that_the_worker_has_yet_to_restore():
    assert run_shortage_during_restore().list_events("buffer_released")


def test_planted_release_before_the_restore_is_detected():
    reconcile_eviction = BufferState.reconcile_eviction

    def evict_at_once(buffers, *arguments, **options):
        return reconcile_eviction(buffers, *arguments, **options | {"has_stepped": True})

    with (
        patch.object(BufferState, "reconcile_eviction", evict_at_once),
        pytest.raises(Violation, match="released before its restore"),
    ):
        run_shortage_during_restore()


def run_with_memory_faults(seed):
    cluster = random_faults.create_faulty_cluster(seed)
    add_memory_faults(cluster, random.Random(-seed), random_faults.FAULT_SECONDS)
    cluster.run_to_end(END_TIMEOUT_SECONDS)
    return Counter(event.name for event in cluster.events)


@pytest.mark.parametrize("first_seed", FIRST_SEEDS)
def test_job_keeps_every_promise_under_random_faults_of_memory_and_disks(first_seed):
    counts = sum(map(run_with_memory_faults, range(first_seed, first_seed + 8)), Counter())
    # Only about one schedule in six loads a file, so further seeds run until one has.
    for seed in range(first_seed + 8, first_seed + 64):
        if not counts["buffer_loaded"]:
            counts += run_with_memory_faults(seed)
    assert counts["buffer_saved"] and counts["buffer_released"] and counts["buffer_loaded"]
