import pytest

from stepmark.storage.control_files import read_state
from tests.cluster.faults.scenario import SHORT_TIMEOUT_SECONDS
from tests.cluster.harness import read_command_output, wait_until

NAMES = [f"storage-{index}" for index in range(5)]


def list_newest_holders(scenario):
    return [part.base.holders for part in scenario.read_record().checkpoints[-1].parts]


@pytest.mark.parametrize("fault", ["full", "failing_fragment_fsync", "stalled"])
def test_fragments_avoid_a_faulty_disk_without_losing_redundancy(scenario, fault):
    before = scenario.launch_and_commit(failure_timeout=SHORT_TIMEOUT_SECONDS)
    scenario.set_disk_fault(NAMES[2], fault)
    scenario.wait_until_fired(NAMES[2])
    assert scenario.wait_for_commits(3).generation == before.generation
    node_id = read_state(scenario.run_dir / NAMES[2]).node_id
    for holders in list_newest_holders(scenario):
        assert len(holders) == 4
        assert node_id not in holders
    scenario.set_disk_fault(NAMES[2], "")  # A stalled write now reaches the disk.
    scenario.wait_for_commits(3)
    scenario.stop_and_check(redundancy=2)


def test_one_of_five_nodes_whose_fsync_fails_keeps_its_vote_but_does_not_count(scenario):
    scenario.launch_and_commit()
    scenario.set_disk_fault(NAMES[4], "failing_fsync")
    scenario.wait_for_status(lambda s: s.redundancy == 1 and any(n.disk_error for n in s.nodes))
    text = read_command_output("status", "--dir", scenario.run_dir).decode()
    assert f"{NAMES[4]} cannot write: [Errno 5]" in text
    scenario.wait_for_commits()
    assert len(scenario.read_record().voters) == 5
    scenario.set_disk_fault(NAMES[4], "")
    scenario.wait_for_status(lambda status: status.redundancy == 2)
    scenario.stop_and_check(redundancy=2)


def test_node_whose_fsync_fails_loses_its_vote_until_it_recovers(scenario):
    scenario.launch_and_commit(storage_nodes=6)
    scenario.set_disk_fault(NAMES[4], "failing_fsync")
    scenario.wait_for_voters([*NAMES[:4], "storage-5"])
    text = read_command_output("status", "--dir", scenario.run_dir).decode()
    assert f"{NAMES[4]} cannot write: [Errno 5]" in text
    scenario.wait_for_commits()
    scenario.set_disk_fault(NAMES[4], "")
    scenario.wait_for_voters([*NAMES, "storage-5"])
    scenario.stop_and_check(redundancy=2)


def test_node_whose_reads_hang_loses_its_vote_until_they_return(scenario):
    scenario.launch_and_commit(storage_nodes=6, failure_timeout=SHORT_TIMEOUT_SECONDS)
    scenario.set_disk_fault("storage-5", "hung_reads")
    scenario.wait_for_voters(NAMES)
    text = read_command_output("status", "--dir", scenario.run_dir).decode()
    assert "storage-5 cannot read: the disk has not answered for" in text
    scenario.set_disk_fault("storage-5", "")
    scenario.wait_for_voters([*NAMES, "storage-5"])
    scenario.stop_and_check(redundancy=2)


def test_node_that_cannot_read_its_control_file_is_replaced(scenario):
    scenario.launch_and_commit(failure_timeout=SHORT_TIMEOUT_SECONDS)
    scenario.stop_and_check()
    directory = scenario.run_dir / NAMES[0]
    (directory / "control").unlink()
    (directory / "control").mkdir()  # Each read fails with EISDIR.
    scenario.launch()
    wait_until((directory / "control").is_file, scenario.read_log)
    assert len(list(directory.glob("unreadable-*"))) == 1
    scenario.wait_for_voters(NAMES)


@pytest.mark.parametrize("fault", ["full", "failing_fsync", "stalled"])
def test_steps_continue_while_no_checkpoint_can_be_stored(scenario, fault):
    before = scenario.launch_and_commit(storage_nodes=3, failure_timeout=SHORT_TIMEOUT_SECONDS)
    for name in NAMES[:2]:
        scenario.set_disk_fault(name, fault)
    for name in NAMES[:2]:
        scenario.wait_until_fired(name)
    status = scenario.wait_for_status(lambda s: s.message)
    later = scenario.wait_for_status(lambda s: s.step > status.step + 20)
    assert (later.generation, later.committed_step) == (before.generation, status.committed_step)
    for name in NAMES[:2]:
        scenario.set_disk_fault(name, "")
    scenario.wait_for_commits()
    scenario.stop_and_check(redundancy=1)


def test_status_names_the_full_disks_that_block_an_election(scenario):
    scenario.launch_and_commit(storage_nodes=3)
    for name in NAMES[:3]:
        scenario.set_disk_fault(name, "entirely_full")
    scenario.kill_node(leader=True)
    expected = f"{', '.join(NAMES[:3])} cannot write: [Errno 28] No space left on device"
    assert scenario.wait_for_status(lambda status: expected in status.message).state == "waiting"
    for name in NAMES[:3]:
        scenario.set_disk_fault(name, "")
    scenario.wait_for_commits()
    scenario.stop_and_check(redundancy=1)


def test_slow_upload_neither_stalls_steps_nor_loses_its_buffer(scenario):
    scenario.configure_job(state_bytes=4 << 20)
    scenario.launch(storage_nodes=3, checkpoint_steps=1, upload_mb_per_second=5)
    wait_until(lambda: len(scenario.read_events("commit")) >= 3, scenario.read_log)
    first, second, third = scenario.read_events("commit")[:3]
    assert second["step"] - first["step"] > 3
    assert third["step"] - second["step"] > 3
    assert scenario.measure_redundancy() == 1
    assert not scenario.read_events("failure")
    scenario.stop_and_check(redundancy=1)
