"""Damage between a snapshot and its commit aborts the attempt."""

from pathlib import Path

from tests.cluster.acceptance.support import ControlledJob
from tests.cluster.faults.scenario import STOPPED_EXIT_CODE, flip_bit, list_snapshot_buffers
from tests.cluster.harness import run_command, start_command, wait_until

STATE_BYTES = 96 << 20
"""A third of it exceeds what the sockets of a stalled stream can buffer."""
LONG_STEP_JOB = Path(__file__).with_name("long_step_job.py")


def test_fragments_deleted_after_the_read_back_of_a_held_snapshot_are_not_committed(scenario):
    job = ControlledJob(scenario)
    job.environment |= scenario.create_environment()
    names = [f"storage-{index}" for index in range(3)]
    job.start(
        target=f"{LONG_STEP_JOB}:train", workers=1, failure_timeout=2, trial_restore_seconds=0.5
    )
    wait_until((job.directory / "waiting").exists, scenario.read_log)
    committed = scenario.read_record().checkpoints[-1]
    pattern = f"storage-*/fragments/g{committed.generation}-a{committed.attempt + 1}-*"
    for name in names:
        scenario.set_disk_fault(name, "logged_reads")
    wait_until(lambda: len(list(scenario.control_directory.glob("*.fired"))) == 2)
    paths = list(scenario.run_dir.glob(pattern))
    assert len(paths) == 2
    for path in paths:
        path.unlink()
    stop = start_command(["stop", "--dir", scenario.run_dir], job.directory / "stop.log")
    try:
        wait_until(lambda: scenario.read_events("abort") or stop.poll() is not None)
        job.clear_flag("waiting")
        scenario.wait(STOPPED_EXIT_CODE)
        assert stop.wait(60) == 0
    finally:
        stop.kill()
    assert scenario.measure_redundancy() == 1
    assert "is corrupt or missing" in scenario.read_events("abort")[0]["message"]
    assert scenario.read_record().checkpoints[-1].step > committed.step


def test_byte_that_changes_during_the_upload_aborts_the_attempt(scenario):
    scenario.configure_job(state_bytes=1 << 14, frozen_bytes=STATE_BYTES)
    scenario.launch(workers=1, checkpoint_steps=None, checkpoint_seconds=3600, failure_timeout=20)
    scenario.wait_for_status(lambda status: status.state == "running")
    agent = scenario.find_node(rank=0)
    scenario.set_disk_fault("storage-0", "stalled")
    run_command("checkpoint", "--dir", scenario.run_dir, "--timeout", 0.01, check=False)
    scenario.wait_until_fired("storage-0")
    for path in list_snapshot_buffers(agent):
        if path.stat().st_size > STATE_BYTES:
            flip_bit(path, STATE_BYTES - 1)
    scenario.set_disk_fault("storage-0", "")
    scenario.wait_for_status(lambda status: status.committed_step)
    assert scenario.measure_redundancy() == 2
    assert "changed after it was sealed" in scenario.read_events("abort")[0]["message"]
    scenario.stop_and_check(redundancy=2)
