"""A commit names no object that was damaged before it."""

import json
import shutil

import pytest

from stepmark.protocol.config import OUTPUT_SEGMENT_BYTES
from tests.cluster.faults.fault_job import compute_expected_outputs
from tests.cluster.faults.scenario import STOPPED_EXIT_CODE, flip_bit, truncate_file
from tests.cluster.harness import run_command, wait_until


def commit_delta_checkpoints(scenario):
    """Return two delta checkpoints, after which the job takes none by itself."""
    scenario.configure_job(state_bytes=1 << 14, frozen_bytes=4 << 20)
    scenario.launch(checkpoint_steps=None, checkpoint_seconds=3600)
    scenario.wait_for_status(lambda s: s.state == "running")
    for _ in range(4):
        run_command("checkpoint", "--dir", scenario.run_dir)
    checkpoints = scenario.read_record().checkpoints
    assert all(part.delta for checkpoint in checkpoints for part in checkpoint.parts)
    return checkpoints


@pytest.mark.parametrize("corrupt_count", [2, 3])
def test_corrupt_bases_are_uploaded_again(scenario, corrupt_count):
    commit_delta_checkpoints(scenario)
    for index in range(corrupt_count):
        for path in scenario.run_dir.glob(f"storage-{index}/fragments/*"):
            flip_bit(path, 0)
    run_command("checkpoint", "--dir", scenario.run_dir)
    run_command("stop", "--dir", scenario.run_dir)
    scenario.wait(STOPPED_EXIT_CODE)
    assert scenario.measure_redundancy() == 2
    step = scenario.check_output()
    scenario.wipe_storage("storage-4")
    scenario.launch_and_commit(checkpoint_steps=5, checkpoint_seconds=None)
    assert scenario.read_events("running")[-1]["step"] == step
    scenario.stop_and_check(redundancy=2)


def test_destroyed_base_leaves_the_previous_checkpoint(scenario):
    commit_delta_checkpoints(scenario)
    scenario.stop_and_check()
    older, newest = scenario.read_record().checkpoints
    for path in scenario.list_fragment_paths(newest.parts[0].base):
        flip_bit(path)
    run_command("rollback", "--dir", scenario.run_dir, "--step", older.step)
    scenario.launch_and_commit(checkpoint_steps=5, checkpoint_seconds=None)
    assert scenario.read_events("running")[-1]["step"] == older.step
    scenario.stop_and_check(redundancy=2)


def test_lost_output_stops_the_job_until_it_is_accepted(scenario):
    scenario.configure_job(state_bytes=1 << 14, output_bytes=OUTPUT_SEGMENT_BYTES // 4)
    scenario.launch_and_commit()
    step = scenario.stop_and_check()
    for path in scenario.list_fragment_paths(scenario.read_record().outputs[1][0].stored)[:3]:
        truncate_file(path)
    log = scenario.launch().wait(1).read_log()
    assert "the output of rank 1, bytes 0 to" in log
    assert "--accept-lost-output" in log
    assert scenario.read_record().checkpoints[-1].step == step
    assert scenario.launch_and_commit(accept_lost_output=True).committed_step > step


def test_output_after_an_accepted_loss_is_readable(scenario, tmp_path):
    scenario.configure_job(state_bytes=1 << 14, output_bytes=OUTPUT_SEGMENT_BYTES // 4)
    scenario.launch_and_commit()
    scenario.stop_and_check()
    segment = scenario.read_record().outputs[1][0]
    for path in scenario.list_fragment_paths(segment.stored):
        path.unlink()
    scenario.launch_and_commit(accept_lost_output=True)
    run_command("stop", "--dir", scenario.run_dir)
    scenario.wait(STOPPED_EXIT_CODE)
    step = scenario.read_record().get_committed_step()
    expected = compute_expected_outputs(scenario.settings, 2, step)[1][segment.size :]
    archive, export, option = tmp_path / "archive", tmp_path / "export", "--accept-lost-output"
    run_command("archive", archive, "--dir", scenario.run_dir, option)
    for source in (("--dir", scenario.run_dir), ("--archive", archive)):
        refusal = run_command("output", "--rank", 1, *source, check=False)
        assert (refusal.returncode, refusal.stdout) == (1, b"")
        result = run_command("output", "--rank", 1, *source, option)
        assert f"rank 1, bytes 0 to {segment.size}, is lost".encode() in result.stderr
        shutil.rmtree(export, ignore_errors=True)
        run_command("export", export, *source, option)
        is_identical = result.stdout == (export / "rank-00001.output").read_bytes() == expected
        assert expected and is_identical  # A diff of megabytes would take minutes.
        entry = json.loads((export / "manifest.json").read_text())["ranks"][1]["output"]
        assert (entry["size"], entry["lost_ranges"]) == (len(expected), [[0, segment.size]])
    shutil.rmtree(scenario.run_dir)
    assert scenario.launch_and_commit(from_archive=archive).committed_step > step


def test_accepted_loss_needs_no_option_in_the_next_launch(scenario):
    """A requeue drops the option, which would accept a second loss."""
    scenario.configure_job(state_bytes=1 << 14, output_bytes=OUTPUT_SEGMENT_BYTES // 4)
    scenario.launch_and_commit()
    scenario.stop_and_check()
    for rank in range(2):
        for path in scenario.list_fragment_paths(scenario.read_record().outputs[rank][0].stored):
            path.unlink()
        scenario.launch_and_commit(accept_lost_output=True)
        run_command("stop", "--dir", scenario.run_dir)
        scenario.wait(STOPPED_EXIT_CODE)
    step = scenario.read_record().get_committed_step()
    scenario.launch(accept_lost_output=None)
    wait_until(
        lambda: scenario.process.poll() or scenario.read_record().get_committed_step() > step
    )
    assert scenario.process.poll() is None


def test_archive_with_a_gap_reports_it_and_resumes(scenario, tmp_path):
    scenario.configure_job(state_bytes=1 << 14, output_bytes=OUTPUT_SEGMENT_BYTES // 4)
    scenario.launch_and_commit()
    scenario.stop_and_check()
    segment = scenario.read_record().outputs[1][0]
    for path in scenario.list_fragment_paths(segment.stored):
        path.unlink()
    archive = tmp_path / "archive"
    scenario.launch_and_commit(accept_lost_output=True, archive=archive)
    run_command("stop", "--dir", scenario.run_dir)
    scenario.wait(STOPPED_EXIT_CODE)
    step = scenario.read_record().get_committed_step()
    expected = scenario.read_output(0)

    problem = f"rank 1, bytes 0 to {segment.size}, was lost before it was archived"
    for command in (("verify",), ("output", "--rank", 1)):
        result = run_command(*command, "--archive", archive, check=False)
        assert result.returncode == 1 and problem.encode() in result.stdout + result.stderr
    assert run_command("output", "--rank", 0, "--archive", archive).stdout == expected

    shutil.rmtree(scenario.run_dir)
    assert (
        problem in scenario.launch(from_archive=archive, accept_lost_output=None).wait(1).read_log()
    )
    assert scenario.launch_and_commit(accept_lost_output=True).committed_step > step
