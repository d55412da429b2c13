import shutil
import signal

import pytest

from stepmark.storage.control_files import STATE_FILE, read_state
from tests.cluster.faults.scenario import SHORT_TIMEOUT_SECONDS, flip_bit, truncate_file
from tests.cluster.harness import signal_node, wait_until

NAMES = [f"storage-{index}" for index in range(5)]


def read_node_id(scenario, name):
    return read_state(scenario.run_dir / name).node_id


def test_killed_storage_node_keeps_its_identity(scenario):
    before = scenario.launch_and_commit()
    node_id, killed = read_node_id(scenario, NAMES[1]), scenario.kill_node(name=NAMES[1])
    scenario.wait_for_status(
        lambda s: any(n.name == killed.name and n.pid != killed.pid for n in s.nodes)
    )
    assert scenario.wait_for_commits().generation == before.generation
    assert read_node_id(scenario, NAMES[1]) == node_id
    scenario.stop_and_check(redundancy=2)


def test_three_nodes_commit_with_one_paused(scenario):
    scenario.launch_and_commit(storage_nodes=3, failure_timeout=SHORT_TIMEOUT_SECONDS)
    (paused,) = scenario.signal_nodes(NAMES[:1], signal.SIGSTOP)
    scenario.wait_for_commits(3)
    base = scenario.read_record().checkpoints[-1].parts[0].base
    assert (base.data_count, len(base.holders)) == (1, 2)
    assert read_node_id(scenario, paused.name) not in base.holders
    scenario.stop_and_check(redundancy=1)


def test_two_paused_nodes_of_five_lose_their_vote_and_rejoin(scenario):
    scenario.launch_and_commit(failure_timeout=SHORT_TIMEOUT_SECONDS)
    paused = scenario.signal_nodes(NAMES[3:], signal.SIGSTOP)
    scenario.wait_for_voters(NAMES[:3])
    scenario.wait_for_commits()
    for node in paused:
        signal_node(node, signal.SIGCONT)
    scenario.wait_for_voters(NAMES)
    scenario.stop_and_check(redundancy=2)


def test_every_original_node_is_replaced_in_turn(scenario):
    scenario.configure_job(output_bytes=100_000)
    scenario.launch_and_commit()
    wait_until(lambda: len(scenario.read_record().outputs[0]) > 2)
    original_ids = set(scenario.read_record().voters)
    for names in (NAMES[:2], NAMES[2:3], NAMES[3:4], NAMES[4:]):
        for name in names:
            scenario.replace_machine(name)
        scenario.wait_for_voters(NAMES)
        scenario.wait_for_redundancy(2)
    assert original_ids.isdisjoint(scenario.read_record().membership.node_names)
    assert {event["kind"] for event in scenario.read_events("rewrite")} >= {"output"}
    scenario.stop_and_check(redundancy=2)


@pytest.mark.parametrize("removed", [".", "fragments", "incoming"])
def test_node_detects_that_its_directory_was_removed(scenario, removed):
    scenario.launch_and_commit(storage_nodes=3, checkpoint_steps=None, checkpoint_seconds=0.2)
    node = scenario.find_node(name=NAMES[0])
    scenario.wipe_storage(f"{node.name}/{removed}")
    scenario.wait_for_status(
        lambda s: any(n.name == node.name and n.pid != node.pid for n in s.nodes)
    )
    scenario.wait_for_voters(NAMES[:3])
    node_id = read_node_id(scenario, node.name)
    wait_until(lambda: node_id in scenario.read_record().checkpoints[-1].parts[0].base.holders)
    scenario.stop_and_check()


def test_job_pauses_without_a_quorum_and_continues_when_it_returns(scenario):
    scenario.launch_and_commit(storage_nodes=3, failure_timeout=SHORT_TIMEOUT_SECONDS)
    paused = scenario.signal_nodes(NAMES[1:3], signal.SIGSTOP)
    status = scenario.wait_for_status(lambda s: "storage-1, storage-2" in s.message)
    assert status.state == "waiting"
    later = scenario.wait_for_status(lambda s: s.step > status.step + 20)
    assert later.committed_step == status.committed_step
    for node in paused:
        signal_node(node, signal.SIGCONT)
    scenario.wait_for_commits()
    scenario.stop_and_check(redundancy=1)


def test_damaged_control_files_and_a_wiped_disk_between_runs(scenario):
    scenario.launch_and_commit()
    for name, damage in [
        (NAMES[0], flip_bit),
        (NAMES[1], truncate_file),
        (NAMES[2], lambda path: shutil.rmtree(path.parent)),
    ]:
        scenario.wait_for_voters(NAMES)
        step, node_id = scenario.stop_and_check(), read_node_id(scenario, name)
        damage(scenario.run_dir / name / STATE_FILE)
        scenario.launch_and_commit()
        assert scenario.read_events("running")[-1]["step"] == step
        assert read_node_id(scenario, name) != node_id
    scenario.wait_for_voters(NAMES)
    scenario.stop_and_check(redundancy=2)


def test_old_disk_image_catches_up(scenario, tmp_path):
    scenario.launch_and_commit(storage_nodes=3)
    scenario.stop_and_check()
    image = shutil.copytree(scenario.run_dir / NAMES[0], tmp_path / "image")
    scenario.launch_and_commit()
    step = scenario.stop_and_check()
    scenario.wipe_storage(NAMES[0])
    image.rename(scenario.run_dir / NAMES[0])
    status = scenario.launch_and_commit()
    assert scenario.read_events("running")[-1]["step"] == step
    wait_until(
        lambda: read_state(scenario.run_dir / NAMES[0]).accepted.generation >= status.generation
    )
    scenario.stop_and_check(redundancy=1)


def test_original_disks_that_join_a_copy_can_be_restored_from_their_backups(scenario, tmp_path):
    scenario.launch_and_commit(storage_nodes=3)
    step = scenario.stop_and_check()
    original_dir = shutil.copytree(scenario.run_dir, tmp_path / "original")
    scenario.launch_and_commit()
    scenario.stop_and_check()
    for name in NAMES[:2]:  # Each replaces a disk of the copy, which has run further.
        scenario.wipe_storage(name)
        (original_dir / name).rename(scenario.run_dir / name)
        scenario.launch_and_commit()
        scenario.wait_for_redundancy(1)
        scenario.stop_and_check()
        (backup_dir,) = (scenario.run_dir / name).glob("backup-*")
        backup_dir.rename(original_dir / name)
    shutil.rmtree(scenario.run_dir)
    original_dir.rename(scenario.run_dir)
    scenario.launch_and_commit()
    assert scenario.read_events("running")[-1]["step"] == step
    scenario.stop_and_check(redundancy=1)


def test_two_of_five_disks_and_the_witness_lost_need_accept_bare_majority(scenario):
    scenario.launch_and_commit(failure_timeout=SHORT_TIMEOUT_SECONDS)
    step = scenario.stop_and_check()
    for name in (*NAMES[:2], "witness-0"):
        scenario.wipe_storage(name)
    assert "--accept-bare-majority" in scenario.launch().wait(1).read_log()
    scenario.launch_and_commit(accept_bare_majority=True)
    assert scenario.read_events("running")[-1]["step"] == step
    scenario.wait_for_voters(NAMES)
    scenario.stop_and_check(redundancy=2)


def test_wiped_storage_is_an_error_and_never_a_new_job(scenario):
    scenario.launch_and_commit(storage_nodes=3, failure_timeout=SHORT_TIMEOUT_SECONDS)
    scenario.stop_and_check()
    run_count = len(scenario.read_events("running"))
    for name in NAMES[:2]:
        scenario.wipe_storage(name)
    log = scenario.launch(accept_bare_majority=True).wait(1).read_log()
    assert "a majority of storage nodes lost their data" in log
    scenario.wipe_storage(NAMES[2])
    assert "their data is lost" in scenario.launch().wait(1).read_log()
    assert len(scenario.read_events("running")) == run_count
    assert not any(read_state(scenario.run_dir / name).job_id for name in NAMES[:3])
