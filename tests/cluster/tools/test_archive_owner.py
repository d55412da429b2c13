"""Neither a job from an archive nor a copy of a job changes the archive of the original."""

import itertools
import shutil
import threading
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from stepmark.coordinator.archive.heartbeat_writer import MAX_PENDING_WRITES, HeartbeatWriter
from stepmark.errors import UsageError
from stepmark.parts.archive import Archive, read_archive_record
from stepmark.parts.archive_heartbeat import (
    check_import_destination,
    write_heartbeat,
    write_setup_heartbeat,
)
from stepmark.parts.external_directory import open_external_directory
from stepmark.protocol.archive import create_origin_state
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import Outcome
from stepmark.reader.run_directory import read_job_id
from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import run_command, wait_until
from tests.cluster.tools.test_archive_writers import list_files, list_steps, start_copy
from tests.cluster.tools.test_refusals import TARGET, read_job_files, read_tree

ANY_INTERVAL_SECONDS = 100.0
"""A check that waited for its timeout would exceed the test's."""


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path, host_count=3)
    yield machines
    machines.kill()


def create_archive(path, **launch_fields):
    """Return its directory and its record, which has the job id 7."""
    start_copy(directory := open_external_directory(str(path)), 7, 1)()
    record = Archive(directory).read_newest_record().replace_launch(**launch_fields)
    next(path.glob("record.*")).write_bytes(encode_envelope(record))
    return directory, record


@contextmanager
def renew_heartbeat(directory, record):
    """The first write has ended on entry, and the last on exit."""

    def write_periodically():
        while not has_ended.wait(0.05):
            write_heartbeat(directory, record, 5.0)

    write_heartbeat(directory, record, 5.0)
    has_ended = threading.Event()
    (thread := threading.Thread(target=write_periodically)).start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


@pytest.mark.parametrize("outcome", [None, Outcome("stopped")], ids=["first launch", "resumed"])
def test_copy_does_not_take_the_archive_of_a_job_that_runs(tmp_path, outcome):
    directory, record = create_archive(tmp_path, first_generation=1, outcome=outcome)
    running = record.replace_launch(first_generation=1 + bool(outcome))
    expected_files = {*list_files(directory), "heartbeat.7"}
    with renew_heartbeat(directory, running), pytest.raises(UsageError, match="still runs"):
        start_copy(directory, 8, 2, create_origin_state(record))
    assert list_files(directory) == expected_files


@pytest.mark.parametrize("outcome", [None, Outcome("stopped")], ids=["lost", "stopped"])
def test_copy_takes_the_archive_of_a_job_that_has_ended(tmp_path, outcome):
    directory, record = create_archive(tmp_path, first_generation=1, outcome=outcome)
    write_heartbeat(directory, record, ANY_INTERVAL_SECONDS if outcome else 0.01)
    start_copy(directory, 8, 2, create_origin_state(record))()
    write_heartbeat(directory, record, 0.01)
    assert list_steps(directory) == [1, 2] and not list(tmp_path.glob("heartbeat*"))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="import_takes_running_archive")
def test_copy_does_not_take_the_archive_of_a_job_without_a_heartbeat(tmp_path):
    directory, record = create_archive(tmp_path, first_generation=1)
    with pytest.raises(UsageError):
        start_copy(directory, 8, 2, create_origin_state(record))


def test_import_does_not_wait_for_an_old_heartbeat(tmp_path, monkeypatch):
    directory, record = create_archive(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("time.time_ns", lambda: 0)
        write_heartbeat(directory, record, ANY_INTERVAL_SECONDS)
    monkeypatch.setattr("stepmark.parts.archive_heartbeat.time.sleep", pytest.fail)
    check_import_destination(directory.url)


def test_heartbeat_is_not_written_to_an_absent_mount(tmp_path):
    _, record = create_archive(tmp_path / "archive")
    write_heartbeat(open_external_directory(str(tmp_path / "mount")), record, 1.0)
    assert not (tmp_path / "mount").exists()


def test_import_into_the_archive_of_a_running_job_is_refused(cluster, machines, tmp_path):
    archive, options = tmp_path / "archive", {"storage_nodes": 3, "checkpoint_steps": 10}
    (tmp_path / "pause-15").touch()
    cluster.start(TARGET, 30, tmp_path, workers=1, **options, archive=archive)
    wait_until(lambda: list(archive.glob("heartbeat.*")), cluster.read_log)
    flags = ["--from-archive", archive, "--archive", archive]
    machines.start(range(3), *flags, workers=1)
    command = ["run", TARGET, "--workers", 1, "--dir", tmp_path / "new", *flags, "--", 30, tmp_path]
    result = run_command(*command, check=False)
    assert result.returncode == 2 and b"a job that still runs" in result.stderr
    assert not (tmp_path / "new").exists()
    machines.wait(1)
    assert "a job that still runs" in machines.read_logs()
    (tmp_path / "pause-15").unlink()
    cluster.wait()
    assert read_archive_record(str(archive)).job_id == read_job_id(cluster.run_dir)


@pytest.mark.parametrize("is_refused", [False, True])
def test_import_into_the_archive_of_a_resume_in_its_setup_is_refused(cluster, tmp_path, is_refused):
    archive = tmp_path / "archive"
    options = {"workers": 1, "storage_nodes": 3, "archive": archive}
    cluster.run(TARGET, 30, tmp_path, **options, stop_at_step=10, exit_code=75)
    expected_tree = read_tree(archive)
    (tmp_path / "pause-10").touch()
    cluster.start(TARGET, 30, tmp_path, **options)
    wait_until(lambda: list(archive.glob("heartbeat.*.setup")), cluster.read_log)
    with pytest.raises(UsageError, match="still runs"):
        check_import_destination(str(archive))
    if is_refused:
        (tmp_path / "error-10").touch()
    (tmp_path / "pause-10").unlink()
    cluster.wait(int(is_refused))
    assert not list(archive.glob("*.setup*"))
    assert (read_tree(archive) == expected_tree) == is_refused


def have_all_handled_sigterm(machines):
    """The leader may release a machine without a rank before its next status line is due."""
    return all(
        process.poll() is not None
        or "SIGTERM" in (machines.root / f"machine-{index}.log").read_text()
        for index, process in machines.processes.items()
    )


@pytest.mark.parametrize("is_terminated", [False, True])
def test_machines_show_their_setup_in_the_archive(machines, tmp_path, is_terminated):
    options = ("--archive", archive := tmp_path / "archive", "--failure-timeout", 2)
    machines.start(range(3), "--create", *options, "--stop-at-step", 10, workers=1)
    machines.wait(75)
    machines.hold_at("step-10")
    if is_terminated:  # The job must not finish before the leader acts on the signal.
        options += ("--stop-at-step", 80)
    machines.start(range(3), *options, workers=1)
    wait_until(lambda: list(archive.glob("heartbeat.*.setup")), machines.read_logs)
    if is_terminated:
        machines.terminate()
        wait_until(lambda: have_all_handled_sigterm(machines), machines.read_logs)
    machines.hold_at()
    machines.wait(75 if is_terminated else 0)
    assert not list(archive.glob("*.setup*"))


@pytest.mark.parametrize("is_deleted", [False, True], ids=["killed", "refused"])
def test_copy_takes_the_archive_after_a_setup_has_ended(tmp_path, monkeypatch, is_deleted):
    directory, record = create_archive(tmp_path, outcome=Outcome("stopped"))
    write_setup_heartbeat(directory, record.job_id, 0.05)
    if is_deleted:
        monkeypatch.setattr("time.sleep", lambda _: directory.delete("heartbeat.7.setup"))
    start_copy(directory, 8, 2, create_origin_state(record))()
    assert list_steps(directory) == [1, 2] and not list(tmp_path.glob("heartbeat*"))


def test_only_a_rollback_of_the_original_machines_marks_the_archive(machines, tmp_path):
    archive = tmp_path / "archive"
    options = ("--create", "--checkpoint-steps", 4, "--keep-checkpoints", 100, "--archive", archive)
    machines.start(range(3), *options, workers=1)
    machines.wait(0)
    expected_tree = read_tree(archive)
    expected_files = read_job_files(tmp_path / machines.hosts[0])["launch.json"]
    machines.start(range(3), "--failure-domain", "mistake", "--stop-at-step", 1, workers=1)
    machines.wait(1)
    assert read_job_files(tmp_path / machines.hosts[0])["launch.json"] == expected_files
    for host in machines.hosts:
        shutil.copytree(tmp_path / host, tmp_path / "copy" / host)
    for machines.root in (tmp_path / "copy", tmp_path):
        assert read_tree(archive) == expected_tree
        machines.start(range(3), "--archive", archive, has_target=False)
        machines.wait_for_storage_nodes(range(3))
        machines.call("rollback", "--step", 4)
        machines.kill()
    assert len(list(archive.glob("rollback.*"))) == 1


def test_copy_takes_the_archive_only_once_its_stopped_original_is_gone(tmp_path):
    def run_job(name, archive_name, *options):
        command = ["run", TARGET, "--workers", 1, "--storage-nodes", 3, "--dir", tmp_path / name]
        command += ["--archive", tmp_path / archive_name, *options, "--", 30, tmp_path]
        return run_command(*command, check=False)

    assert run_job("original", "archive", "--stop-at-step", 10).returncode == 75
    expected_tree = read_tree(tmp_path / "archive")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    for step in (15, 20):  # The second copy has a launch.json of its own.
        result = run_job("copy", "archive")
        assert result.returncode == 1 and b"archive of their originals" in result.stderr
        assert read_tree(tmp_path / "archive") == expected_tree
        assert run_job("copy", "other", "--stop-at-step", step).returncode == 75
    shutil.rmtree(tmp_path / "original")
    assert run_job("copy", "archive").returncode == 0
    assert read_archive_record(str(tmp_path / "archive")).finished


def test_machines_move_to_other_disks_one_at_a_time(machines, tmp_path):
    options = ("--archive", archive := tmp_path / "archive")
    machines.start(range(3), "--create", *options, "--stop-at-step", 10, workers=1)
    machines.wait(75)
    machines.root = tmp_path / "moved"
    machines.root.mkdir()
    for host in machines.hosts:
        (machines.root / host).symlink_to(tmp_path / host)
    for host, step in zip(machines.hosts, (12, 14), strict=False):
        (machines.root / host).unlink()
        shutil.copytree(tmp_path / host, machines.root / host)
        machines.start(range(3), *options, "--stop-at-step", step, workers=1)
        machines.wait(75)
        assert read_archive_record(str(archive)).get_committed_step() == step


def test_copy_is_refused_if_the_original_of_one_machine_lags(machines, tmp_path):
    """As after a refused launch, from which that machine's copy has got the newest record."""
    options, lagging = ("--archive", tmp_path / "archive"), tmp_path / machines.hosts[2] / "storage"
    machines.start(range(3), "--create", *options, "--stop-at-step", 10, workers=1)
    machines.wait(75)
    old_vote = (lagging / "control").read_bytes()
    machines.start(range(3), *options, "--stop-at-step", 12, workers=1)
    machines.wait(75)
    machines.root = tmp_path / "copy"
    for host in machines.hosts:
        shutil.copytree(tmp_path / host, machines.root / host)
    (lagging / "control").write_bytes(old_vote)
    machines.start([1, 2], *options, "--accept-bare-majority", "--stop-at-step", 14, workers=1)
    machines.wait(1)


def test_only_a_minority_of_copied_machines_continues_the_archive(machines, tmp_path):
    options = ("--archive", archive := tmp_path / "archive")
    machines.start(range(3), "--create", *options, "--stop-at-step", 10, workers=1)
    machines.wait(75)
    expected_tree, machines.root = read_tree(archive), tmp_path / "copy"
    for host in machines.hosts:
        shutil.copytree(tmp_path / host, machines.root / host)
    machines.start(range(3), *options, workers=1)
    machines.wait(1)
    assert "archive of their originals" in machines.read_logs()
    assert read_tree(archive) == expected_tree
    for host in machines.hosts[1:]:
        shutil.rmtree(tmp_path / host)
    machines.start(range(3), *options, workers=1)
    machines.wait(0)
    assert read_archive_record(str(archive)).finished


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="copy_takes_running_archive")
def test_copy_on_another_machine_does_not_take_the_archive_of_a_stopped_job(tmp_path):
    directory, record = create_archive(tmp_path, first_generation=1, outcome=Outcome("stopped"))
    with pytest.raises(UsageError):
        start_copy(directory, record.job_id, 2)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="copy_takes_running_archive")
def test_copy_does_not_take_the_archive_of_a_job_with_a_skewed_clock(tmp_path, monkeypatch):
    directory, record = create_archive(tmp_path, first_generation=1)
    monkeypatch.setattr("time.time_ns", itertools.count().__next__)
    with renew_heartbeat(directory, record), pytest.raises(UsageError, match="still runs"):
        start_copy(directory, record.job_id, 2)


def test_resume_does_not_wait_for_the_old_heartbeat_of_a_crashed_launch(tmp_path, monkeypatch):
    """Its first copy may be its last one, which SIGKILL follows."""
    directory, record = create_archive(tmp_path, first_generation=1)
    with monkeypatch.context() as patch:
        patch.setattr("time.time_ns", lambda: 0)
        write_heartbeat(directory, record, ANY_INTERVAL_SECONDS)
    previous = (tmp_path / "heartbeat.7").read_bytes()
    monkeypatch.setattr("time.sleep", lambda _: pytest.fail("the copy waits for a renewal"))
    start_copy(directory, record.job_id, 2)()
    assert list_steps(directory) == [1, 2]
    write_heartbeat(directory, record.replace_launch(first_generation=2), ANY_INTERVAL_SECONDS)
    assert (tmp_path / "heartbeat.7").read_bytes() != previous


def test_copy_of_a_running_job_does_not_take_its_archive(tmp_path):
    directory, record = create_archive(tmp_path, first_generation=1)
    with renew_heartbeat(directory, record), pytest.raises(UsageError, match="still runs"):
        start_copy(directory, record.job_id, 2)


@pytest.mark.parametrize(
    ("first_generation", "version_vector", "is_written"),
    [(1, {1: 1, 2: 2}, True), (1, {2: 2}, False), (2, {1: 1, 2: 2}, False)],
    ids=["next leader", "copy in the same generation", "copy in a later generation"],
)
def test_only_its_own_launch_replaces_an_unexpired_heartbeat(
    tmp_path, first_generation, version_vector, is_written
):
    directory, record = create_archive(tmp_path, first_generation=1)
    write_heartbeat(directory, record, ANY_INTERVAL_SECONDS)
    previous = (tmp_path / "heartbeat.7").read_bytes()
    state = replace(record.archive, version_vector=version_vector)
    record = record.replace_launch(first_generation=first_generation).replace_index(archive=state)
    write_heartbeat(directory, record, ANY_INTERVAL_SECONDS)
    assert ((tmp_path / "heartbeat.7").read_bytes() != previous) == is_written


@pytest.mark.parametrize("outcome", [None, Outcome("stopped")], ids=["crashed", "stopped"])
def test_resume_continues_the_archive_of_its_previous_launch(tmp_path, outcome):
    directory, record = create_archive(tmp_path, first_generation=1, outcome=outcome)
    write_heartbeat(directory, record, ANY_INTERVAL_SECONDS if outcome else 0.05)
    start_copy(directory, record.job_id, 2)()
    assert list_steps(directory) == [1, 2]


def test_request_without_a_reply_does_not_stop_the_heartbeat(tmp_path, monkeypatch):
    _, record = create_archive(tmp_path)
    record = record.replace_index(archive=replace(record.archive, url="s3://bucket/archive"))
    writes, has_reply = [], threading.Event()

    def write_without_reply(*arguments):
        writes.append(arguments)
        has_reply.wait()

    monkeypatch.setattr("stepmark.parts.archive_heartbeat.write_heartbeat", write_without_reply)
    monkeypatch.setattr("stepmark.parts.external_directory._RemoteDirectory", lambda *_: None)
    writer = HeartbeatWriter(5.0)
    try:
        for now in range(0, 50, 5):
            assert writer.is_due(now)
            writer.start_renewal(now, record)
        wait_until(lambda: len(writes) == MAX_PENDING_WRITES, lambda: repr(writes))
    finally:
        has_reply.set()
