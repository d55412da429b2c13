"""Races in checkpoints and recovery. The cluster checks every promise while it runs."""

import msgspec
import pytest

from stepmark.protocol.agent import Failure
from stepmark.protocol.control import Command
from stepmark.quorum.messages import StorageDirective, WriteRecord
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    assert_no_commit,
    count_prepared_ranks,
    find_agent,
    get_leader_status,
    has_full_redundancy,
    heal_network,
    start_cluster,
    start_without_checkpoints,
    wait_until_repaired,
    write_manifest_to_one_node,
)


def test_511_of_512_durable_parts_are_not_a_checkpoint():
    cluster = Cluster(Settings(workers=512, coordinators=1, step_count=2, step_seconds=0.05))
    cluster.list_nodes("agent")[511].transfers.upload_seconds = 2.0
    cluster.run_until(lambda: len(cluster.checker.stored) >= 511)
    cluster.run_for(0.8)
    assert count_prepared_ranks(cluster) == 511
    assert cluster.get_committed_step() == 0
    cluster.run_to_end()
    assert len(cluster.checker.newest.checkpoints[-1].parts) == 512


def test_restore_applies_the_batches_that_were_only_prefetched():
    cluster = start_cluster()
    find_agent(cluster, 0).kill_worker()
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0, 2: 4}


def test_paused_agent_that_wakes_after_a_restart_cannot_write_its_old_part():
    cluster = start_cluster(spares=1, upload_seconds=0.1)
    agent = find_agent(cluster, 1)
    cluster.run_until(lambda: agent.machine.buffers.running_upload)
    cluster.run_for(0.01)
    snapshot = agent.machine.buffers.running_upload.snapshot
    agent.pause()
    cluster.run_until_step(10)
    agent.resume()
    cluster.run_to_end()
    assert (1, snapshot.attempt, 1, "part") not in cluster.checker.stored


def fail_holder_while_the_last_rank_uploads(fault):
    cluster = start_cluster(storage_nodes=5, options={"data_fragments": 1, "checkpoint_steps": 4})
    cluster.run_until(lambda: count_prepared_ranks(cluster) == 0)
    find_agent(cluster, 1).transfers.upload_seconds = 0.3
    cluster.run_until(lambda: count_prepared_ranks(cluster) == 1)
    holder = cluster.list_hosts("storage")[1]  # Holds a fragment of rank 0, and none of rank 1.
    if fault == "corrupt_and_restart":
        cluster.corrupt_fragments(holder.disk, holder.disk.fragments)
    {"wipe": cluster.replace_disk, "destroy": cluster.destroy_host}.get(fault, cluster.cut_power)(
        holder
    )
    cluster.start(holder)
    cluster.run_until(lambda: cluster.list_events("abort") or cluster.get_committed_step() > 4)
    return cluster


@pytest.mark.parametrize("fault", ["wipe", "corrupt_and_restart", "destroy"])
def test_holder_that_fails_while_the_last_rank_uploads_aborts_the_checkpoint(fault):
    cluster = fail_holder_while_the_last_rank_uploads(fault)
    assert cluster.get_committed_step() == 4
    cluster.run_to_end()
    assert not cluster.list_events("failure")


def test_holder_that_restarts_with_intact_fragments_verifies_them_for_the_commit():
    cluster = fail_holder_while_the_last_rank_uploads("restart")
    assert cluster.get_committed_step() == 8
    assert has_full_redundancy(cluster)


def test_buffer_is_not_reused_until_a_stalled_upload_has_ended():
    cluster = start_cluster(step_count=80)
    agent = find_agent(cluster, 1)
    cluster.run_until(lambda: not agent.machine.buffers.running_upload)
    agent.transfers.upload_seconds = 2 * LONG_WAIT_SECONDS
    cluster.run_until(lambda: cluster.list_events("abort"))
    agent.transfers.upload_seconds = 0.02
    step, buffers = cluster.list_statuses()[0].step, list(agent.buffers)
    cluster.run_for(3.0)
    assert agent.buffers == buffers
    assert cluster.list_statuses()[0].step > step
    cluster.run_to_end()
    assert not cluster.list_events("failure")


def test_damaged_local_snapshot_is_downloaded_again():
    cluster = start_cluster()
    cluster.run_for(0.1)
    find_agent(cluster, 0).buffers[:] = [(b"damaged", b"")] * 2
    find_agent(cluster, 1).kill_worker()
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0, 2: 4}


def test_node_collects_nothing_for_a_record_that_it_has_only_accepted():
    cluster = start_cluster(has_deltas=False)
    host = cluster.list_hosts("storage")[0]
    write_manifest_to_one_node(cluster, host)
    assert_no_commit(cluster)
    assert has_full_redundancy(cluster)
    heal_network(cluster)
    cluster.run_to_end()


def test_delayed_commit_announcements_delete_neither_the_next_attempt_nor_a_repair():
    cluster = start_cluster(storage_nodes=5, upload_seconds=0.1, step_count=40)
    network, history = cluster.network, []

    def replay_history(source, target, message) -> None:
        if isinstance(message, StorageDirective | WriteRecord):
            history.append((source, target, message))
            network.deliver_message(*cluster.rng.choice(history))

    network.filters.append(replay_history)
    cluster.run_until_step(10)
    host = cluster.list_hosts("storage")[0]
    cluster.replace_disk(host)
    cluster.start(host)
    wait_until_repaired(cluster)
    cluster.run_to_end()
    assert cluster.list_events("rewrite")
    assert has_full_redundancy(cluster)


def test_nodes_that_boot_late_are_waited_for_and_rejoin():
    cluster = start_cluster(storage_nodes=9)
    late = cluster.list_hosts("storage")[5:]
    cluster.cut_power(*cluster.hosts)
    cluster.start(*(host for host in cluster.hosts if host not in late))
    assert_no_commit(cluster)
    for status in cluster.list_statuses():
        assert all(host.name in status.message for host in late)
    cluster.start(late[0])  # Six nodes are a quorum, but a part needs seven fragments.
    cluster.run_for(LONG_WAIT_SECONDS)
    assert len(cluster.checker.newest.voters) == 6
    assert cluster.find_leader().get_status().state == "recovering"
    cluster.start(*late)
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0, 2: 4}
    assert len(cluster.checker.newest.voters) == 9


def test_death_before_the_first_commit_restarts_every_worker_process():
    cluster = Cluster(Settings(options={"checkpoint_steps": 10}))
    cluster.run_until(lambda: cluster.list_events("running"))
    survivor = find_agent(cluster, 0).worker
    find_agent(cluster, 1).kill_worker()
    cluster.run_to_end()
    assert not survivor.is_alive


def test_final_checkpoint_is_retried_at_the_same_boundary():
    cluster = start_cluster(step_count=5)
    disks = [host.disk for host in cluster.list_hosts("storage")]
    disks[0].is_failing = disks[1].is_failing = True
    cluster.run_until(lambda: cluster.list_events("abort"))
    disks[0].is_failing = disks[1].is_failing = False
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0}


def test_long_upload_that_makes_progress_is_not_aborted():
    cluster = start_cluster(step_count=5)
    agent = find_agent(cluster, 0)
    agent.transfers.upload_seconds = 2 * LONG_WAIT_SECONDS

    def transfer_one_byte() -> None:
        agent.machine.transferred_bytes += 1

    agent.call_periodically(FAILURE_TIMEOUT, transfer_one_byte)
    cluster.run_to_end()
    assert cluster.loop.now > LONG_WAIT_SECONDS
    assert not cluster.list_events("abort")


def test_job_is_not_finished_until_every_rank_has_returned():
    cluster = start_cluster(step_count=6)
    cluster.run_until_step(6)
    find_agent(cluster, 1).kill_worker()
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0, 2: 6}


def test_broken_link_between_two_workers_is_avoided():
    cluster = start_cluster(spares=1)
    first, second = find_agent(cluster, 0).host, find_agent(cluster, 1).host
    cluster.network.partitions.append({(first, second)})
    cluster.run_to_end()
    assert [event["cause"] for event in cluster.list_events("failure")] == ["link"]


def test_hung_worker_is_killed_when_its_generation_ends():
    cluster = start_cluster()
    worker = find_agent(cluster, 0).worker
    worker.hangs_in_next_step = True
    cluster.run_for(0.6)
    cluster.crash_node(cluster.find_leader())
    cluster.run_until(lambda: not worker.is_alive, 2 * FAILURE_TIMEOUT)
    cluster.run_to_end()
    assert [event["cause"] for event in cluster.list_events("failure")] == ["coordinator"]


def test_manifest_carries_the_digests_of_steps_that_ran_during_the_upload():
    cluster = start_cluster(upload_seconds=1.0)
    parts = cluster.checker.newest.checkpoints[-1].parts
    assert all(len(msgspec.msgpack.decode(part.reference)) > 1 for part in parts)


def test_replay_mismatch_is_stored_and_blocks_a_resume_until_it_is_overridden():
    cluster = start_cluster()
    find_agent(cluster, 1).send_from_worker(Failure(1, "replay", 5, "step 5 differs", 1))
    cluster.crash_node(cluster.find_leader())  # The mismatch must outlive the generation.
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)
    status = cluster.find_leader().get_status()
    assert (status.state, status.message) == ("failed", "rank 1 at step 5: step 5 differs")
    cluster.relaunch_job(allowed_changes=("replay",))
    cluster.run_to_end()


def test_part_that_is_damaged_beyond_repair_stops_the_job_and_is_named():
    cluster = start_cluster(has_deltas=False)
    key = cluster.checker.newest.checkpoints[-1].parts[1].base.key
    for host in cluster.list_hosts("storage"):
        cluster.delete_fragments(host.disk, (f for f in host.disk.fragments if f.key == key))
    cluster.relaunch_job()
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert "rank 1 at step 4: cannot restore" in cluster.checker.newest.outcome.refusal
    assert cluster.get_committed_step() == 4


def test_request_that_a_rollback_has_overtaken_causes_one_checkpoint():
    cluster = start_without_checkpoints(spares=1, step_seconds=0.1)
    required_step = cluster.get_committed_step() + 40
    cluster.run_until(lambda: get_leader_status(cluster).step >= required_step - 1)
    commit_count = len(cluster.list_events("commit"))
    cluster.destroy_host(find_agent(cluster, 1).host)
    cluster.send_command(Command("checkpoint", required_step))
    cluster.run_until_step(required_step)
    assert len(cluster.list_events("commit")) == commit_count + 1
