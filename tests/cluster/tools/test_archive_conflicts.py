"""Jobs and copies of a run directory that are given the same --archive."""

import shutil

import pytest

from tests.cluster.harness import Cluster, read_command_output
from tests.cluster.tools.support import STEP_COUNT
from tests.cluster.tools.test_background_archive import EXPECTED_OUTPUT, OPTIONS, TARGET


@pytest.fixture
def second_cluster(tmp_path):
    cluster = Cluster(tmp_path / "second")
    yield cluster
    cluster.kill()


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_launch_with_the_archive_of_another_job_is_refused(cluster, second_cluster, tmp_path):
    archive, arguments = tmp_path / "archive", (TARGET, STEP_COUNT, tmp_path)
    cluster.run(*arguments, **OPTIONS, archive=archive)
    expected_files = read_files(archive)
    (tmp_path / "pause-0").touch()
    for launch_count in (1, 2):
        second_cluster.run(*arguments, **OPTIONS, archive=archive, exit_code=1)
        messages = [event["message"] for event in second_cluster.read_events("outcome")]
        assert sum("is the archive of another job" in m for m in messages) == launch_count
    assert "run it again with another --archive" in second_cluster.read_log()
    (tmp_path / "pause-0").unlink()
    second_cluster.run(*arguments, **OPTIONS, archive=tmp_path / "other")
    assert read_command_output("output", "--archive", tmp_path / "other") == EXPECTED_OUTPUT
    assert read_files(archive) == expected_files


def test_copy_of_a_run_directory_cannot_extend_the_archive_of_the_original(
    cluster, second_cluster, tmp_path
):
    archive, arguments = tmp_path / "archive", (TARGET, STEP_COUNT, tmp_path)
    options = {**OPTIONS, "archive": archive, "no_replay_check": True}
    (tmp_path / "error-2").touch()
    cluster.run(*arguments, **options, exit_code=1)
    shutil.copytree(cluster.run_dir, second_cluster.run_dir, dirs_exist_ok=True)
    hidden_dir = cluster.run_dir.rename(tmp_path / "hidden")  # As on another machine.
    for _ in range(2):  # The copy gets the higher generation and sequence.
        second_cluster.run(*arguments, **options, exit_code=1)
    hidden_dir.rename(cluster.run_dir)
    (tmp_path / "error-2").rename(tmp_path / "error-14")
    cluster.run(*arguments, **options | {"milestone_steps": 4}, exit_code=1)
    expected_output = read_command_output("output", "--archive", archive)
    assert b"step 3" in expected_output

    (tmp_path / "error-14").rename(tmp_path / "extra-output-2")
    second_cluster.run(*arguments, **options, exit_code=75)
    log = second_cluster.read_log()
    assert "another copy of this job's run directories; to archive this job, run it again" in log
    assert "remove the cause" not in log
    assert read_command_output("output", "--archive", archive) == expected_output
    second_cluster.run(*arguments, **options | {"archive": tmp_path / "other"})
    output = read_command_output("output", "--archive", tmp_path / "other")
    assert output == second_cluster.read_output() and output.count(b"extra") == OPTIONS["workers"]


def test_job_from_an_older_step_is_told_how_to_continue_its_archive(
    cluster, second_cluster, tmp_path
):
    archive, arguments = tmp_path / "archive", (TARGET, STEP_COUNT, tmp_path)
    options = OPTIONS | {"archive": archive, "milestone_steps": 4}
    cluster.run(*arguments, **options)
    second_cluster.run(*arguments, **options, from_archive=archive, from_step=4, exit_code=2)
    assert "--from-archive without --from-step" in second_cluster.read_log()
    assert "runs without --archive" not in second_cluster.read_log()
