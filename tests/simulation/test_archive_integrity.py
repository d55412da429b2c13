"""Copies to an archive whose store damages files, loses them or answers slowly."""

import pytest
from msgspec.structs import replace

from stepmark.coordinator.archive import checkpoint_copy
from stepmark.parts.archive import get_object_name, parse_copy_id
from stepmark.protocol.control import Command
from tests.simulation.scenario_steps import list_holders, stop_and_shut_down
from tests.simulation.test_archive_scenarios import (
    create_cluster,
    delay_next_request,
    get_status,
    wait_for_final_status,
)
from tests.simulation.test_import_scenarios import delay_imports


def damage_file(store, name):
    store.damaged_files[name] = bytes(byte ^ 1 for byte in store.files[name])


def list_damaged_objects(store):
    return store.damaged_files.keys() & map(get_object_name, store.record.iterate_objects())


def test_file_that_is_stored_with_damage_is_written_again_before_its_milestone_is_released():
    cluster = create_cluster(milestone_steps=2, archive_seconds=1000.0)
    store = cluster.archive_store
    cluster.run_until(lambda: any(name.startswith("objects/") for name in store.files))
    damage_file(store, next(name for name in store.files if name.startswith("objects/")))
    cluster.run_until(lambda: cluster.checker.newest.archive.step)
    assert store.list_steps(only_milestones=True) == [2] and not list_damaged_objects(store)


def test_milestone_that_is_damaged_while_its_record_is_written_is_not_released():
    cluster = create_cluster(milestone_steps=2, archive_seconds=1000.0)
    store = cluster.archive_store
    delay_next_request(cluster, "write", "record", 0.5)
    digest = cluster.checker.newest.checkpoints[0].parts[0].base.digest
    damage_file(store, next(name for name in store.files if digest.hex() in name))
    cluster.run_until(lambda: cluster.checker.newest.archive.step)
    assert store.list_steps(only_milestones=True) == [2] and not list_damaged_objects(store)


def test_damaged_object_is_not_reused_and_is_replaced_in_older_checkpoints_too():
    cluster = create_cluster(archive_seconds=1000.0, milestone_steps=4, checkpoint_steps=4)
    store = cluster.archive_store
    cluster.run_until(lambda: cluster.checker.newest and cluster.checker.newest.archive.step == 12)
    damaged = store.record.checkpoints[-1].parts[0].base
    damage_file(store, get_object_name(damaged))
    cluster.run_to_end()
    digests = [checkpoint.parts[0].base.digest for checkpoint in store.record.checkpoints]
    assert digests.count(damaged.digest) > 1 and not list_damaged_objects(store)


@pytest.mark.parametrize("archive_seconds", [1.0, 1000.0])
def test_damaged_output_is_written_again(archive_seconds, monkeypatch):
    monkeypatch.setattr(checkpoint_copy, "OUTPUT_SEGMENT_BYTES", 1)
    cluster = create_cluster(archive_seconds=archive_seconds, milestone_steps=5)
    store = cluster.archive_store
    cluster.run_until(lambda: store.record and len(store.record.outputs[0]) > 2)
    damage_file(store, get_object_name(store.record.outputs[0][1].stored))
    cluster.run_until(lambda: not list_damaged_objects(store))
    assert store.record.finished == (archive_seconds == 1000.0)


def test_commits_do_not_delete_the_output_that_a_slow_copy_reads():
    cluster = create_cluster({"step_count": 200, "segment_bytes": 1 << 20}, checkpoint_steps=1)
    cluster.archive_store.get_delay = lambda *_: 1.0
    cluster.run_until(lambda: cluster.archive_store.record or cluster.list_events("archive_failed"))
    assert not get_status(cluster).archive.error and not cluster.checker.newest.finished
    cluster.run_to_end()
    assert not cluster.checker.newest.archive.source_keys


@pytest.mark.parametrize("content", ["empty", "older"])
def test_store_without_the_last_copy_releases_no_milestone(content):
    cluster = create_cluster(milestone_steps=11)
    store = cluster.archive_store
    cluster.run_until(lambda: cluster.list_events("archive"))
    files = dict(store.files) if content == "older" else {}
    cluster.run_until(lambda: len(cluster.list_events("archive")) == 2)
    expected_files = dict(files)
    store.private_files = dict.fromkeys(cluster.hosts, files)
    cluster.run_until(lambda: cluster.checker.newest.finished)
    assert "lacks the last copy" in get_status(cluster).archive.error
    assert files == expected_files
    store.private_files = {}
    assert not wait_for_final_status(cluster).archive.error
    assert store.list_steps(only_milestones=True) == [11, 22, 33]


def test_copies_of_one_record_in_two_clusters_have_different_ids():
    def get_first_id(seed):
        cluster = create_cluster(seed=seed)
        cluster.run_until(lambda: cluster.archive_store.files)
        return parse_copy_id(next(iter(cluster.archive_store.files)))._replace(job_id=0)

    assert get_first_id(0) != get_first_id(1)


def test_new_launch_of_a_finished_job_is_not_finished_until_its_own_outcome():
    cluster = create_cluster(archive_seconds=1000.0)
    cluster.run_to_end()
    cluster.shut_down()
    cluster.relaunch_job()
    cluster.run_until(lambda: not cluster.checker.newest.outcome)
    assert not cluster.checker.newest.finished


def test_first_commit_of_a_new_launch_replaces_the_archived_outcome():
    cluster = create_cluster(archive_seconds=1000.0)
    cluster.run_until_step(10)
    cluster.send_command(Command("stop"))
    wait_for_final_status(cluster)
    cluster.shut_down()
    cluster.relaunch_job()
    cluster.run_until_step(30)
    assert cluster.archive_store.record.outcome is None


def test_launch_after_a_crash_archives_a_new_checkpoint():
    cluster = create_cluster(archive_seconds=1000.0)
    cluster.run_until_step(10)
    cluster.run_until(lambda: cluster.checker.newest.archive.step)
    resumed_step = cluster.checker.newest.get_committed_step()
    cluster.relaunch_job()
    cluster.run_until_step(30)
    assert cluster.checker.newest.archive.step > resumed_step


def lose_output(cluster, segment):
    """Relaunch the job once it has failed."""
    for fragment, host in list_holders(cluster, segment.stored):
        cluster.delete_fragments(host.disk, [fragment])
    assert wait_for_final_status(cluster).state == "failed"
    cluster.checker.accepts_lost_output = True
    cluster.relaunch_job(accept_lost_output=True)


def wait_for_last_copy(cluster):
    cluster.run_until(lambda: cluster.checker.newest.finished)
    return wait_for_final_status(cluster).archive


@pytest.mark.parametrize("is_archived", [True, False])
def test_accepted_loss_of_output_leaves_a_gap_only_if_the_archive_lacks_it(is_archived):
    cluster = create_cluster({"segment_bytes": 1}, archive_seconds=1000.0)
    cluster.run_until_step(10)
    segment = cluster.checker.newest.outputs[0][0 if is_archived else -2]
    assert (segment.offset == 0) == is_archived and cluster.archive_store.list_steps() == [2]
    lose_output(cluster, segment)
    assert not wait_for_last_copy(cluster).error
    record = cluster.archive_store.record
    gaps = [(gap.stored.key.rank, gap.offset, gap.size) for gap in record.list_output_gaps()]
    assert record.finished and gaps == ([] if is_archived else [(0, segment.offset, segment.size)])


def test_gap_never_replaces_archived_output_that_follows_a_damaged_file(monkeypatch):
    monkeypatch.setattr(checkpoint_copy, "OUTPUT_SEGMENT_BYTES", 1)
    cluster = create_cluster({"segment_bytes": 1}, archive_seconds=0.1)
    store = cluster.archive_store
    cluster.run_until(lambda: store.record and len(store.record.outputs.get(0, ())) >= 3)
    first, second, *_ = store.record.outputs[0]
    lose_output(
        cluster, next(s for s in cluster.checker.newest.outputs[0] if s.offset == second.offset)
    )
    damage_file(store, get_object_name(first.stored))
    assert "which the archive lacks" in wait_for_last_copy(cluster).error
    assert second in store.record.outputs[0]


def test_gap_is_filled_once_the_cluster_has_the_output_again():
    cluster = create_cluster({"segment_bytes": 1}, archive_seconds=1000.0)
    cluster.run_until_step(10)
    segment = cluster.checker.newest.outputs[0][-2]
    backup = [(h.disk, f, h.disk.fragments[f]) for f, h in list_holders(cluster, segment.stored)]
    lose_output(cluster, segment)
    cluster.run_until_step(cluster.get_committed_step() + 2)
    cluster.send_command(Command("stop"))
    wait_for_final_status(cluster)
    assert cluster.archive_store.record.list_output_gaps()
    cluster.shut_down()
    for disk, fragment, content in backup:
        disk.fragments[fragment] = content
        cluster.checker.observe_intact(disk, fragment)
    cluster.relaunch_job(accept_lost_output=False)
    assert not wait_for_last_copy(cluster).error
    assert not cluster.archive_store.record.list_output_gaps()


def test_accepted_loss_of_output_on_a_destroyed_machine_leaves_a_gap():
    settings = {"segment_bytes": 1, "storage_nodes": 5, "step_count": 120}
    cluster = create_cluster(settings, archive_seconds=1000.0)
    cluster.run_until_step(10)
    cluster.shut_down()
    segment = cluster.checker.newest.outputs[0][-2]
    (_, destroyed_host), *others = list_holders(cluster, segment.stored)
    for fragment, host in others[segment.stored.data_count - 1 :]:
        cluster.delete_fragments(host.disk, [fragment])
    cluster.checker.accepts_lost_output = True
    cluster.destroy_host(destroyed_host)
    cluster.relaunch_job(accept_lost_output=True, checkpoint_steps=30)
    assert not wait_for_last_copy(cluster).error
    record = cluster.archive_store.record
    gaps = [(gap.stored.key.rank, gap.offset, gap.size) for gap in record.list_output_gaps()]
    assert record.finished and gaps == [(0, segment.offset, segment.size)]


def test_rollback_keeps_the_archived_output_before_a_target_that_the_archive_lacks():
    cluster = create_cluster({"segment_bytes": 1}, archive_seconds=1000.0, keep_checkpoints=100)
    for step in (10, 20):
        cluster.run_until_step(step)
        cluster.send_command(Command("stop"))
        newest_step = wait_for_final_status(cluster).committed_step
        if step == 10:
            cluster.relaunch_job()
    assert min(cluster.archive_store.list_steps()) > 6
    cluster.checker.requested_rollbacks.add(6)
    cluster.send_command(Command("rollback", 6, newest_step=newest_step, edit_id=1))
    cluster.run_until(lambda: cluster.checker.newest.get_committed_step() == 6)
    cluster.checker.accepts_lost_output = True
    for fragment, host in list_holders(cluster, cluster.checker.newest.outputs[0][0].stored):
        cluster.delete_fragments(host.disk, [fragment])
    cluster.relaunch_job(accept_lost_output=True)
    assert not wait_for_last_copy(cluster).error
    record = cluster.archive_store.record
    assert record.finished and not record.list_output_gaps()


def test_archive_of_only_the_leaders_command_gets_no_copy():
    cluster = create_cluster(archive_destination=None, milestone_steps=5)
    cluster.run_until_step(12)
    stop_and_shut_down(cluster)
    cluster.relaunch_job()
    for node in cluster.list_nodes("coordinator"):
        launch = node.machine.context.launch
        launch.config = launch._command_config = replace(launch.config, archive_destination="other")
    for agent in cluster.list_nodes("agent"):
        delay_imports(agent, lambda: 20.0)
    cluster.run_until(lambda: cluster.checker.newest.finished)
    assert not cluster.archive_store.files
