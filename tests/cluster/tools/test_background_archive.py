"""Jobs that keep milestones and archive themselves."""

import json
import shutil
import signal

import pytest

import stepmark
from stepmark.errors import UsageError
from stepmark.parts.archive import get_object_name, read_archive_record
from stepmark.protocol.timeline_builder import load_timeline
from tests.cluster.harness import Cluster, read_command_output, run_command, signal_node
from tests.cluster.tools import counting_job
from tests.cluster.tools.support import (
    STEP_COUNT,
    WORKERS,
    assert_expected_export,
    assert_expected_state,
)

TARGET = f"{counting_job.__file__}:train_with_control_files"
OPTIONS = {"workers": WORKERS, "storage_nodes": 3, "checkpoint_steps": 4, "milestone_steps": 11}
MILESTONES = [11, 22, 33]
EXPECTED_OUTPUT = b"".join(counting_job.compute_output(r, STEP_COUNT) for r in range(WORKERS))


def list_checkpoints(*source):
    rows = json.loads(read_command_output("checkpoints", *source, "--json"))
    return {row["step"]: row["milestone"] for row in rows}


def list_milestones(*source):
    return [step for step, is_milestone in list_checkpoints(*source).items() if is_milestone]


def test_results_come_from_s3_after_faults_an_outage_and_the_loss_of_the_cluster(
    s3_server, proxy, cluster, tmp_path
):
    url = f"s3://{s3_server.bucket}/background"
    for step in (13, 24):
        (tmp_path / f"pause-{step}").touch()
    cluster.start(
        TARGET, STEP_COUNT, tmp_path, **OPTIONS, coordinators=2, archive=url, archive_seconds=0.1
    )
    cluster.wait_for_status(lambda s: s.archive and (s.archive.step or 0) >= 11)
    assert_expected_state(stepmark.load_state(url, rank=2, step=11), 2, 11)
    proxy.faults.extend([403] * 100_000)
    cluster.kill_node(rank=0)
    (tmp_path / "pause-13").unlink()
    cluster.wait_for_status(lambda status: status.step >= 22)
    signal_node(cluster.find_node(leader=True), signal.SIGKILL)
    (tmp_path / "pause-24").unlink()
    status = cluster.wait_for_status(lambda s: "has finished" in s.message and s.state == "waiting")
    assert status.archive.error and status.committed_step == STEP_COUNT
    assert status.archive.step < 22 and status.archive.age_seconds > status.last_commit_age_seconds
    assert b" old, at s3://" in read_command_output("status", "--dir", cluster.run_dir)
    assert b"stepmark_archive_age_seconds" in read_command_output(
        "metrics", "--dir", cluster.run_dir
    )
    proxy.faults.clear()
    proxy.faults.extend([500, None, None, "disconnect", None, 503])
    cluster.wait()
    assert not proxy.faults
    secrets = [(cluster.run_dir / "token").read_bytes(), s3_server.secret.encode()]
    contents = [cluster.log_path.read_bytes(), (cluster.run_dir / "events.jsonl").read_bytes()]
    shutil.rmtree(cluster.run_dir)

    source = ("--archive", url)
    assert list_milestones(*source) == MILESTONES
    assert read_command_output("output", *source) == EXPECTED_OUTPUT
    assert read_command_output("status", *source).startswith(b"finished: step 40")
    assert b"all are readable" in read_command_output("verify", *source)
    for step in (22, STEP_COUNT):
        read_command_output("export", tmp_path / f"export-{step}", *source, "--step", step)
        assert assert_expected_export(tmp_path / f"export-{step}") == step
    read_command_output("report", *source, "--output", tmp_path / "report.html")
    assert "finished" in (tmp_path / "report.html").read_text()
    assert json.loads(read_command_output("status", *source, "--json"))["failure_count"] >= 2
    filesystem = s3_server.create_filesystem()
    filesystem.invalidate_cache()
    contents += map(filesystem.cat_file, filesystem.find(url))
    assert len(contents) > 10 and not any(s in content for s in secrets for content in contents)

    resumed = Cluster(tmp_path / "resumed")
    try:
        resumed.run(TARGET, STEP_COUNT, tmp_path, **OPTIONS, from_archive=url, from_step=22)
    finally:
        resumed.kill()
    assert resumed.read_events("running")[0]["step"] == 22
    assert resumed.read_output() == EXPECTED_OUTPUT


def test_unwritable_archive_leaves_the_result_in_the_cluster(cluster, tmp_path):
    (tmp_path / "mount").touch()
    archive = tmp_path / "mount" / "archive"
    options = {**OPTIONS, "archive": archive, "archive_timeout": 0.1}
    cluster.run(TARGET, STEP_COUNT, tmp_path, **options, exit_code=75)
    assert "is not up to date" in cluster.read_log() and "Traceback" not in cluster.read_log()
    assert cluster.get_status().archive.is_abandoned
    assert list_milestones("--dir", cluster.run_dir) == MILESTONES
    run_command("pin", "--remove", "--step", 22, "--dir", cluster.run_dir)

    (tmp_path / "mount").unlink()
    cluster.run(TARGET, STEP_COUNT, tmp_path, **options)
    assert list_checkpoints("--archive", archive) == {11: True, 33: True, STEP_COUNT: False}
    assert list_milestones("--dir", cluster.run_dir) == []
    assert_expected_state(stepmark.load_state(archive, rank=1, step=33), 1, 33)

    stored = read_archive_record(str(archive), 11).checkpoints[0].parts[1].base
    path = archive / get_object_name(stored)
    path.write_bytes(bytes(stored.size))
    result = run_command("verify", "--archive", archive, check=False)
    assert result.returncode == 1 and path.name.encode() in result.stdout
    with pytest.raises(stepmark.CorruptionError, match="does not match its digest"):
        stepmark.load_state(archive, rank=1, step=11)
    with pytest.raises(UsageError, match="choose another destination"):
        read_command_output("archive", archive, "--dir", cluster.run_dir, "--overwrite")


def test_job_from_an_archive_inherits_the_retention_options(cluster, tmp_path):
    archive = tmp_path / "archive"
    cluster.run(TARGET, STEP_COUNT, tmp_path, **OPTIONS, keep_checkpoints=3, archive=archive)
    shutil.rmtree(cluster.run_dir)
    options = {name: value for name, value in OPTIONS.items() if name != "milestone_steps"}
    cluster.run(TARGET, STEP_COUNT, tmp_path, **options, from_archive=archive, from_step=11)
    assert list_milestones("--dir", cluster.run_dir) == [22, 33]
    assert read_archive_record(str(archive)).get_keep_count() == 3


def test_archive_follows_a_rollback_and_a_job_that_was_created_from_it(cluster, tmp_path):
    archive = tmp_path / "archive"
    options = {**OPTIONS, "archive": archive, "keep_checkpoints": 100, "no_replay_check": True}
    (tmp_path / "extra-output-25").touch()
    cluster.run(TARGET, STEP_COUNT, tmp_path, **options)
    assert read_command_output("output", "--archive", archive) == cluster.read_output()
    assert cluster.read_output() != EXPECTED_OUTPUT
    run_command("rollback", "--step", 22, "--dir", cluster.run_dir)
    (tmp_path / "extra-output-25").rename(tmp_path / "error-35")
    cluster.run(TARGET, STEP_COUNT, tmp_path, **options, exit_code=1)
    assert counting_job.ERROR_TEXT in cluster.read_log()
    (record_path,) = archive.glob("record*")
    assert counting_job.ERROR_TEXT.encode() not in record_path.read_bytes()
    assert read_command_output("status", "--archive", archive).startswith(b"failed")
    earlier = json.loads(read_command_output("status", "--archive", archive, "--json"))

    shutil.rmtree(cluster.run_dir)
    (tmp_path / "error-35").unlink()
    cluster.run(TARGET, STEP_COUNT, tmp_path, **options, from_archive=archive)
    assert cluster.read_events("running")[0]["step"] >= 22
    assert read_command_output("output", "--archive", archive) == EXPECTED_OUTPUT
    assert list_milestones("--archive", archive) == MILESTONES
    status = json.loads(read_command_output("status", "--archive", archive, "--json"))
    assert (status["state"], status["failure_count"]) == ("finished", 1)
    assert status["failures_by_machine"] == earlier["failures_by_machine"]
    assert status["lost_time"]["seconds"] > earlier["lost_time"]["seconds"]
    timeline = load_timeline(read_archive_record(str(archive)).diagnostics.timeline)
    assert (timeline.launch_count, timeline.state) == (3, "finished")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--archive", "memory://user:hunter2@archive/run"], "no password"),
        (["--archive", "memory://archive/run?signature=hunter2"], "no query"),
        (["--archive", "unknown://archive"], "cannot open"),
        (["--archive", ""], "is empty"),
        (["--archive-seconds", 5], "needs --archive"),
        (["--from-step", 5], "needs --from-archive"),
        (["--from-archive", ""], "empty string"),
    ],
)
def test_invalid_options_are_refused_before_the_job_starts(options, message, tmp_path):
    with pytest.raises(UsageError, match=message) as raised:
        read_command_output("run", TARGET, "--workers", 1, "--dir", tmp_path / "run", *options)
    assert "hunter2" not in str(raised.value) and not (tmp_path / "run").exists()


@pytest.mark.parametrize("read_archive", [read_archive_record, stepmark.load_state])
def test_readers_refuse_a_url_with_a_password(read_archive):
    with pytest.raises(UsageError, match="no password"):
        read_archive("memory://user:hunter2@archive/run")


@pytest.mark.parametrize("has_committed_elsewhere", [False, True])
def test_refused_launch_applies_no_rollback_to_an_archive_at_another_url(
    has_committed_elsewhere, cluster, tmp_path
):
    archive, arguments = tmp_path / "archive", (TARGET, STEP_COUNT, tmp_path)
    options = {**OPTIONS, "keep_checkpoints": 100}
    cluster.run(*arguments, **options, archive=archive)
    expected_checkpoints = list_checkpoints("--archive", archive)
    run_command("rollback", "--step", 11, "--dir", cluster.run_dir)
    if has_committed_elsewhere:
        cluster.run(*arguments, **options, archive=tmp_path / "other")
    else:
        archive = archive.rename(tmp_path / "moved")
    record = read_archive_record(str(archive))
    cluster.run(TARGET, STEP_COUNT + 1, tmp_path, **options, archive=archive, exit_code=1)
    assert list_checkpoints("--archive", archive) == expected_checkpoints
    assert read_archive_record(str(archive)) == record
    cluster.run(*arguments, **options, archive=archive)
    assert read_archive_record(str(archive)).archive.rollbacks


def test_launch_without_a_commit_after_a_rollback_fills_a_new_archive(cluster, tmp_path):
    options = {**OPTIONS, "keep_checkpoints": 100}
    cluster.run(TARGET, STEP_COUNT, tmp_path, **options, archive=tmp_path / "first")
    run_command("rollback", "--step", 11, "--dir", cluster.run_dir)
    archive = tmp_path / "second"
    cluster.run(TARGET, STEP_COUNT + 1, tmp_path, **options, archive=archive, exit_code=1)
    assert not archive.exists()
    cluster.run(
        TARGET, STEP_COUNT, tmp_path, **options, archive=archive, stop_at_step=11, exit_code=75
    )
    assert list(list_checkpoints("--archive", archive)) == [11]


def test_rollback_changes_the_archive_only_once_the_job_commits_again(cluster, tmp_path):
    archive, arguments = tmp_path / "archive", (TARGET, STEP_COUNT, tmp_path)
    options = {**OPTIONS, "archive": archive, "keep_checkpoints": 100}
    cluster.run(*arguments, **options)
    expected_checkpoints = list_checkpoints("--archive", archive)
    result = run_command("rollback", "--step", 11, "--dir", cluster.run_dir)
    assert b"loses its checkpoints after step 11, milestones included" in result.stdout
    cluster.run(TARGET, STEP_COUNT + 1, tmp_path, **options, exit_code=1)
    assert list_checkpoints("--archive", archive) == expected_checkpoints
