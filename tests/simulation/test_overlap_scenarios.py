"""Local snapshots that are taken while an older snapshot is being uploaded."""

import pytest

from stepmark.protocol.control import Command
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.late_damage import call_after_read_back
from tests.simulation.scenario_steps import find_agent
from tests.simulation.test_local_snapshot_scenarios import get_set_step, list_restart_steps

COMMITTED_STEP, UPLOAD_STEP = 60, 120


def create_cluster(buffer_count=3, **options):
    """An upload takes about 40 steps, and the output of each checkpoint is a full segment."""
    defaults = {"checkpoint_steps": 60, "snapshot_seconds": 0.4, "snapshot_buffers": buffer_count}
    settings = {"step_count": 200, "step_seconds": 0.08, "upload_seconds": 1.5, "segment_bytes": 1}
    return Cluster(Settings(workers=3, spares=1, options=defaults | options, **settings))


def start_cluster(buffer_count=3, set_count=1, **options):
    """Return a cluster that has completed set_count sets during the upload of UPLOAD_STEP."""
    cluster = create_cluster(buffer_count, **options)
    cluster.run_until(
        lambda: sum(e["step"] > UPLOAD_STEP for e in cluster.list_events("snapshot")) == set_count
    )
    assert cluster.get_committed_step() == COMMITTED_STEP
    return cluster


@pytest.mark.parametrize(("buffer_count", "set_count"), [(2, 1), (3, 3)])
@pytest.mark.parametrize("fault_target", ["worker", "leader"])
def test_failure_during_an_upload_commits_the_newest_set(fault_target, buffer_count, set_count):
    cluster = start_cluster(buffer_count, set_count)
    step = get_set_step(cluster)
    for agent in cluster.list_nodes("agent"):  # The upload in a recovery is not paced.
        agent.transfers.upload_seconds = 0.02
    find_agent(cluster, 1).kill_worker()
    if fault_target == "leader":
        cluster.crash_node(cluster.find_leader())
    assert list_restart_steps(cluster) == [step]


def test_set_replaces_the_output_segment_of_an_upload_that_committed_after_it():
    cluster = start_cluster()
    cluster.run_until_step(UPLOAD_STEP)
    agent, segment = find_agent(cluster, 1), cluster.checker.newest.outputs[1][-1]
    agent.kill_worker()
    cluster.run_until_step(UPLOAD_STEP + 1)
    assert cluster.list_events("commit")[-1]["on_demand"]
    assert cluster.checker.newest.outputs[1][-1].offset == segment.offset
    cluster.run_to_end()


@pytest.mark.parametrize(("set_count", "download_count"), [(1, 1), (2, 3)])
def test_only_the_second_set_overwrites_the_committed_part(set_count, download_count):
    cluster = start_cluster(3, set_count, snapshot_seconds=1.0)
    cluster.crash_node(agent := find_agent(cluster, 2))
    cluster.destroy_host(agent.host)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert len({event["rank"] for event in cluster.list_events("download")}) == download_count


@pytest.mark.parametrize("buffer_count", [2, 3])
def test_job_without_failures_commits_every_upload(buffer_count):
    cluster = create_cluster(buffer_count)
    cluster.run_to_end()
    assert [event["step"] for event in cluster.list_events("commit")] == [60, 120, 180, 200]
    assert cluster.list_events("abort") == []


def test_requested_snapshot_waits_for_an_upload_that_outlasts_its_timeout():
    cluster = create_cluster(checkpoint_steps=10)
    cluster.run_until(lambda: cluster.list_events("running"))
    agent = find_agent(cluster, 2)
    agent.transfers.upload_seconds = 8.0

    def transfer_one_byte():
        agent.machine.transferred_bytes += 1

    agent.call_periodically(1.0, transfer_one_byte)
    cluster.run_to_end()
    assert [event["step"] for event in cluster.list_events("commit")][:2] == [10, 20]
    assert cluster.list_events("abort") == []


def test_wait_at_a_milestone_for_a_rank_with_one_buffer_is_no_broken_link():
    cluster = create_cluster(milestone_steps=80)
    cluster.run_until(lambda: cluster.list_events("running"))
    agent = find_agent(cluster, 2)
    agent.transfers.upload_seconds = 8.0
    agent.files.is_memory_short = True

    def transfer_one_byte():
        agent.machine.transferred_bytes += 1

    agent.call_periodically(1.0, transfer_one_byte)
    cluster.run_until_step(80)
    assert cluster.list_events("failure") == []


def test_abort_of_the_upload_keeps_the_set():
    cluster = start_cluster()
    call_after_read_back(cluster, cluster.delete_fragments)
    cluster.run_until(lambda: cluster.list_events("abort"))
    step = get_set_step(cluster)
    find_agent(cluster, 1).kill_worker()
    assert list_restart_steps(cluster)[0] >= step > UPLOAD_STEP


def test_stop_commits_a_step_that_is_newer_than_the_set():
    cluster = start_cluster()
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.outcome.state == "stopped"
    assert cluster.get_committed_step() > get_set_step(cluster)
