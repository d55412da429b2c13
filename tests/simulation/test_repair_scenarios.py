"""Repairs go on in every phase of a job, and restore first what a resume needs."""

import pytest

from stepmark.protocol.config import ABSENCE_TIMEOUTS
from stepmark.protocol.control import Command
from stepmark.quorum import tolerance
from tests.simulation.agent_node import AgentNode
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.notice_faults import create_notice, send_notice
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    commit_checkpoint,
    find_agent,
    get_leader_status,
    has_full_redundancy,
    list_rewrites,
    slow_down_rewrites,
    start_cluster,
    start_without_checkpoints,
)
from tests.simulation.storage_node import StorageNode

SILENCE_SECONDS = (1 + ABSENCE_TIMEOUTS) * FAILURE_TIMEOUT


def is_intact(cluster, objects):
    node_ids = {host.disk.state.node_id for host in cluster.list_hosts("storage")}
    return all(node_ids.issuperset(stored.holders) for stored in objects)


def test_lost_fragments_are_rebuilt_during_the_setup():
    cluster = start_cluster(storage_nodes=7, spares=3, setup_seconds=40.0)
    for _ in range(3):
        cluster.destroy_host(find_agent(cluster, 1).host)
        cluster.destroy_host(cluster.list_hosts("storage")[0])
        cluster.add_hosts([("storage",), ("agent",)])
        cluster.run_for(LONG_WAIT_SECONDS)
        assert has_full_redundancy(cluster) and len(cluster.list_events("running")) == 1
    cluster.run_to_end()


def test_archive_is_written_during_the_setup():
    options = {"archive_destination": ARCHIVE_URL, "archive_seconds": 0.05}
    cluster = start_cluster(setup_seconds=40.0, options=options)
    find_agent(cluster, 0).kill_worker()
    cluster.run_for(30.0)
    assert len(cluster.list_events("running")) == 1
    assert cluster.checker.newest.archive.step == cluster.get_committed_step()


def test_storage_machines_repair_and_evacuate_while_no_worker_machine_is_up():
    cluster = start_cluster(storage_nodes=7, has_witnesses=False)
    lost, signalled, *others = cluster.list_hosts("storage")
    for host in cluster.list_hosts("agent"):
        cluster.destroy_host(host)
    for host in others:
        host.runs_workers = False
        host.processes["agent"] = AgentNode(cluster, host)
    cluster.destroy_host(lost)
    cluster.run_until(lambda: has_full_redundancy(cluster), LONG_WAIT_SECONDS)
    send_notice(cluster, signalled)
    cluster.run_until(lambda: signalled not in cluster.hosts, FAILURE_TIMEOUT)
    assert has_full_redundancy(cluster) and get_leader_status(cluster).state == "waiting"
    cluster.add_hosts([("agent",)] * 2)
    cluster.run_to_end()


def test_repair_keeps_the_objects_that_a_blocked_rank_has_yet_to_restore():
    cluster = start_cluster(storage_nodes=6, spares=1, step_count=60)
    ranked = {find_agent(cluster, rank) for rank in range(2)}
    spare = next(node for node in cluster.list_nodes("agent") if node not in ranked)
    download_part, end_time = spare.transfers.download_part, cluster.loop.now + LONG_WAIT_SECONDS

    def download_late(*arguments):
        while cluster.loop.now < end_time:
            spare.machine.restore_error = "timed out"
            yield 0.1
        return (yield from download_part(*arguments))

    spare.transfers.download_part = download_late
    cluster.destroy_host(find_agent(cluster, 1).host)
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    cluster.run_until(lambda: has_full_redundancy(cluster), 0.9 * LONG_WAIT_SECONDS)
    cluster.run_to_end()
    assert [event["cause"] for event in cluster.list_events("failure")] == ["lost"]


@pytest.mark.parametrize("step_seconds", [0.1, 12.0])
@pytest.mark.parametrize("spares", [0, 1, 8])
def test_newest_checkpoint_is_redundant_two_uploads_after_a_silent_machine(spares, step_seconds):
    """A rewrite takes two uploads. With steps that last longer, no checkpoint is waited for."""
    upload_seconds = 4.0
    cluster = start_without_checkpoints(
        workers=8, spares=spares, storage_nodes=8, step_seconds=step_seconds, has_deltas=False
    )
    slow_down_rewrites(cluster, 2 * upload_seconds, kind="part")
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    for agent in cluster.list_nodes("agent"):
        upload_part = agent.transfers.upload_part

        def upload_slowly(action, upload_part=upload_part):
            yield upload_seconds
            return (yield from upload_part(action))

        agent.transfers.upload_part = upload_slowly
    cluster.run_until(
        lambda: is_intact(cluster, cluster.checker.newest.checkpoints[-1].list_objects()),
        SILENCE_SECONDS + 2 * upload_seconds + 2 * FAILURE_TIMEOUT,
    )


def test_output_is_repaired_before_older_checkpoints_with_less_redundancy():
    options = {"keep_checkpoints": 4}
    cluster = start_without_checkpoints(
        storage_nodes=6, spares=1, segment_bytes=1000, has_deltas=False, options=options
    )
    for _ in range(3):
        commit_checkpoint(cluster)
    slow_down_rewrites(cluster, LONG_WAIT_SECONDS, kind="part")
    first, second, *_ = cluster.list_hosts("storage")
    old_keys = {s.key for c in cluster.checker.newest.checkpoints[:-1] for s in c.list_objects()}
    fragments = [fragment for fragment in first.disk.fragments if fragment.key in old_keys]
    cluster.delete_fragments(first.disk, fragments)
    first.processes["storage"].discard_if_damaged(fragments)
    cluster.destroy_host(second)
    cluster.run_until(
        lambda: is_intact(cluster, cluster.checker.newest.iterate_output_objects()),
        SILENCE_SECONDS + 2 * FAILURE_TIMEOUT,
    )


def test_evacuation_goes_on_at_once_after_the_reclaim():
    cluster = start_without_checkpoints(storage_nodes=6, spares=2)
    slow_down_rewrites(cluster, FAILURE_TIMEOUT)
    host = cluster.list_hosts("storage")[0]
    cluster.send_command(create_notice(host))
    cluster.run_until(lambda: cluster.checker.newest.membership.drains)
    cluster.crash_node(host.processes["storage"])
    cluster.destroy_host(host)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    assert list_rewrites(cluster) or has_full_redundancy(cluster)


@pytest.mark.parametrize("phase", ["download", "upload"])
def test_repair_outlasts_generations_that_are_shorter_than_one_rewrite(phase):
    cluster = start_without_checkpoints(storage_nodes=6, spares=4, segment_bytes=1000)
    if phase == "download":
        slow_down_rewrites(cluster, 5 * FAILURE_TIMEOUT)
    for agent in cluster.list_nodes("agent") if phase == "upload" else ():
        agent.transfers.upload_seconds = 3 * FAILURE_TIMEOUT
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    cluster.run_until(lambda: list_rewrites(cluster))
    for _ in range(8):
        cluster.run_for(1.5 * FAILURE_TIMEOUT)
        find_agent(cluster, 0).kill_worker()
    assert len(cluster.list_events("generation")) >= 8
    assert has_full_redundancy(cluster) and not cluster.list_events("rewrite_failed")
    cluster.run_until(lambda: not cluster.checker.newest.index.open_rewrites, FAILURE_TIMEOUT)


@pytest.mark.parametrize("is_signalled", [False, True])
def test_objects_are_widened_if_no_checkpoint_fits_after_a_node_has_returned(
    monkeypatch, is_signalled
):
    monkeypatch.setattr(tolerance, "MINIMUM_FRAGMENT_BYTES", 1)
    write_fragment = StorageNode.write_fragment

    def write_within_capacity(node, fragment, content, fenced_key):
        """Three checkpoints of 3+2 take 3 parts' size on each disk, and two of 2+2 take 3 too."""
        parts = [f for f in (*node.disk.fragments, fragment) if f.key.kind == "part"]
        node.disk.is_full = sum(1 / each.data_count for each in parts) > 3.5
        error = write_fragment(node, fragment, content, fenced_key)
        node.disk.is_full = False
        return error

    monkeypatch.setattr(StorageNode, "write_fragment", write_within_capacity)
    cluster = start_cluster(workers=3, spares=1, storage_nodes=5, step_count=300, has_deltas=False)
    cluster.cut_power(host := cluster.list_hosts("storage")[0])
    cluster.run_for(3 * LONG_WAIT_SECONDS)
    assert {s.data_count for s in cluster.checker.newest.checkpoints[-1].list_objects()} == {2}
    cluster.start(host)
    if not is_signalled:
        cluster.run_to_end()
        return
    cluster.run_until(lambda: list_rewrites(cluster))
    for each in cluster.hosts:
        cluster.send_command(create_notice(each))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert get_leader_status(cluster).state in ("waiting", "stopped")  # The commands then exit.


def test_spare_with_a_hung_disk_gets_neither_a_rank_nor_a_repair():
    cluster = start_cluster(
        storage_nodes=6, spares=4, coordinators=1, colocated=True, step_count=200
    )
    ranked = [find_agent(cluster, rank).host for rank in range(2)]
    hung = next(host for host in cluster.hosts if host not in ranked)
    hung.disk.is_hung = True
    cluster.run_until(
        lambda: any(n.disk_error for n in cluster.find_leader().get_status(True).nodes)
    )
    cluster.destroy_host(next(host for host in ranked if "coordinator" not in host.roles))
    agent = hung.processes["agent"]
    assert not cluster.loop.run_until(
        lambda: agent.machine.directive.assignment or agent.machine.directive.rewrite,
        LONG_WAIT_SECONDS,
    )
    assert len(cluster.list_events("running")) == 2


def test_stop_cancels_the_repairs():
    cluster = start_without_checkpoints(storage_nodes=6, spares=2, upload_seconds=1.0)
    slow_down_rewrites(cluster, 10 * LONG_WAIT_SECONDS)
    cluster.destroy_host(cluster.list_hosts("storage")[0])
    cluster.run_until(lambda: list_rewrites(cluster))
    cluster.send_command(Command("stop"))
    cluster.run_for(FAILURE_TIMEOUT / 4)
    assert not list_rewrites(cluster) and get_leader_status(cluster).state == "running"
