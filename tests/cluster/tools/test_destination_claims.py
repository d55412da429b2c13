"""Commands that write to one destination at the same time, or that are killed while they write."""

import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from fsspec.implementations.memory import MemoryFileSystem

from stepmark.errors import StepmarkError, UsageError
from stepmark.export import claim
from stepmark.export.archive_writer import archive_checkpoint
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.destination import open_destination, start_export
from stepmark.export.safetensors_writer import export_checkpoint
from stepmark.parts.archive import get_file_name, read_archive_record
from stepmark.parts.external_directory import _LocalDirectory, open_external_directory
from stepmark.reader.job import Job
from tests.cluster.harness import read_command_output
from tests.cluster.tools.support import STEP_COUNT, assert_expected_export, find_middle_step


@pytest.fixture(autouse=True)
def shorten_renewals(monkeypatch):
    monkeypatch.setattr(claim, "RENEWAL_SECONDS", 0.05)


@pytest.mark.parametrize("command", ["export", "archive"])
def test_only_one_of_two_simultaneous_commands_writes(
    finished_run_dir, tmp_path, monkeypatch, command
):
    barrier, enter = threading.Barrier(2), claim.DestinationClaim.__enter__

    def enter_together(self):
        barrier.wait(60)  # Both have found the destination empty.
        return enter(self)

    def write_copy(step):
        with closing(Job.open_directory(finished_run_dir)) as job:
            if command == "export":
                export_checkpoint(CheckpointReader(job, step), str(tmp_path), None, False)
            else:
                archive_checkpoint(CheckpointReader(job, step), str(tmp_path), False)
        return step

    monkeypatch.setattr(claim.DestinationClaim, "__enter__", enter_together)
    with ThreadPoolExecutor(2) as executor:
        steps = (find_middle_step(finished_run_dir), STEP_COUNT)
        futures = [executor.submit(write_copy, step) for step in steps]
    winner, loser = sorted(futures, key=lambda future: future.exception() is not None)
    assert isinstance(loser.exception(), UsageError)
    if command == "export":
        assert assert_expected_export(tmp_path) == winner.result()
    else:
        assert read_archive_record(str(tmp_path)).get_committed_step() == winner.result()


@pytest.mark.parametrize(
    "store", ["local", pytest.param("s3", marks=pytest.mark.xdist_group("s3_server"))]
)
def test_live_claim_refuses_another_command_until_it_is_released(request, tmp_path, store):
    url = str(tmp_path)
    if store == "s3":
        request.getfixturevalue("proxy")
        url = f"s3://{request.getfixturevalue('s3_server').bucket}/{tmp_path.name}"
    directory = open_external_directory(url)
    with claim.DestinationClaim(directory), pytest.raises(UsageError, match="is writing to"):
        claim.DestinationClaim(directory).__enter__()
    with claim.DestinationClaim(directory):
        pass
    assert not directory.list_sizes()


def test_claim_works_in_a_store_that_forbids_deletion(tmp_path, monkeypatch):
    def refuse_deletion(self, name):
        raise PermissionError(name)

    monkeypatch.setattr(_LocalDirectory, "delete", refuse_deletion)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 1000.0)
    for _ in range(2):
        with start_export(open_destination(str(tmp_path), False), False):
            pass


def test_paused_export_cannot_replace_a_file_of_its_successor(tmp_path, monkeypatch):
    monkeypatch.setattr(claim.DestinationClaim, "_renew_periodically", lambda self: None)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.1)
    directory = open_destination(str(tmp_path), False)

    def pause_before_the_rename():
        yield b"old"
        with start_export(directory, True) as successor:
            successor.publish_file("file", b"new")

    with pytest.raises(StepmarkError, match="taken over"), start_export(directory, False) as paused:
        paused.write_chunks("file", pause_before_the_rename)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"file": b"new"}


def test_late_renewal_does_not_undo_a_revocation(tmp_path, monkeypatch):
    def hold_renewal(self, name, data):
        is_renewal = threading.current_thread() is not threading.main_thread()
        if is_renewal and not is_held.is_set():
            is_held.set()
            is_replaced.wait(60)
            write(self, name, data)
            has_arrived.set()
        else:
            write(self, name, data)

    is_held, is_replaced, has_arrived = (threading.Event() for _ in range(3))
    directory, write = open_destination(str(tmp_path), False), _LocalDirectory.write
    monkeypatch.setattr(_LocalDirectory, "write", hold_renewal)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.1)
    with start_export(directory, False) as paused:
        assert is_held.wait(60)
        with start_export(directory, True) as successor:
            successor.publish_file("file", b"new")
        is_replaced.set()
        assert has_arrived.wait(60)
        with pytest.raises(StepmarkError, match="taken over"):
            paused.write_file("file", b"old")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"file": b"new"}


@pytest.mark.parametrize("method", ["pipe_file", "rm_file"])
def test_retry_cannot_change_a_file_of_its_successor(tmp_path, monkeypatch, method):
    def fail_during_the_takeover(*_):
        monkeypatch.setattr(MemoryFileSystem, method, original_method)
        with start_export(directory, True) as successor:
            successor.publish_file("file", b"new")
        raise ConnectionError

    monkeypatch.setattr(claim.DestinationClaim, "_renew_periodically", lambda self: None)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.1)
    directory = open_destination(f"memory://{tmp_path}", False)
    original_method = getattr(MemoryFileSystem, method)
    with pytest.raises(StepmarkError, match="taken over"), start_export(directory, False) as writer:
        monkeypatch.setattr(MemoryFileSystem, method, fail_during_the_takeover)
        if method == "rm_file":
            writer.delete_files(["file"])
        writer.publish_file("file", b"earlier")
    assert directory.list_sizes() == {"file": len(b"new")}


def test_failed_export_does_not_retry_its_cleanup_in_an_outage(tmp_path, monkeypatch):
    listed_paths = []

    def fail_listing(_, path, *__):
        listed_paths.append(path)
        raise ConnectionError

    monkeypatch.setattr(claim.DestinationClaim, "_renew_periodically", lambda self: None)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.0)
    monkeypatch.setattr("stepmark.retries.RETRY_DELAYS_SECONDS", (0.0,) * 3)
    directory = open_destination(f"memory://{tmp_path}", False)
    with pytest.raises(ConnectionError), start_export(directory, False) as writer:
        writer.write_file("file", b"new")
        monkeypatch.setattr(MemoryFileSystem, "ls", fail_listing)
        raise ConnectionError
    assert len(listed_paths) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/destination-claims.md")
def test_request_in_flight_cannot_replace_a_file_of_its_successor(tmp_path, monkeypatch):
    monkeypatch.setattr(claim.DestinationClaim, "_renew_periodically", lambda self: None)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.1)
    directory = open_destination(str(tmp_path), False)

    def deliver_late(name, data):
        with start_export(directory, True) as successor:
            successor.publish_file(name, b"new")
        directory.write(name, data)

    with pytest.raises(StepmarkError, match="taken over"), start_export(directory, False) as paused:
        monkeypatch.setattr(paused.directory, "write", deliver_late)
        paused.publish_file("file", b"old")
    assert (tmp_path / "file").read_bytes() == b"new"


@pytest.mark.parametrize("has_links", [False, True])
def test_overwrite_leaves_a_complete_export_after_each_of_its_changes(
    finished_run_dir, tmp_path, monkeypatch, has_links
):
    if not has_links:
        monkeypatch.setattr(_LocalDirectory, "link_file", lambda *_: False)
    destination, lock, images = tmp_path / "export", threading.RLock(), []
    command = ("export", destination, "--dir", finished_run_dir, "--overwrite")
    read_command_output(*command, "--step", step := find_middle_step(finished_run_dir))

    def copy_after(method):
        def call_and_copy(self, name, *arguments):
            with lock:
                result = method(self, name, *arguments)
                if not name.startswith(claim.CLAIM_PREFIX):
                    images.append(shutil.copytree(destination, tmp_path / str(len(images))))
                return result

        return call_and_copy

    with monkeypatch.context() as patch:
        for name in ("write_chunks", "link_file", "delete"):
            patch.setattr(_LocalDirectory, name, copy_after(getattr(_LocalDirectory, name)))
        read_command_output(*command)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.0)
    for image in (images.pop(1), images.pop(len(images) // 2)):
        read_command_output("export", image, *command[2:])
        assert assert_expected_export(image) == STEP_COUNT
    for image in images:
        text = (image / "manifest.json").read_text()
        for path in list(image.iterdir()):
            if path.name != "manifest.json" and json.dumps(path.name) not in text:
                path.unlink()
    steps = list(map(assert_expected_export, images))
    assert steps == sorted(steps) and set(steps) == {step, STEP_COUNT}


def test_slow_write_that_arrives_after_its_retry_leaves_a_complete_export(
    finished_run_dir, tmp_path, monkeypatch
):
    def record_write(self, name, data):
        if name == "manifest.json":
            manifests.append(data)
        write(self, name, data)

    command = ("export", tmp_path, "--dir", finished_run_dir, "--overwrite")
    read_command_output(*command)
    manifests, write = [], _LocalDirectory.write
    with monkeypatch.context() as patch:
        patch.setattr(_LocalDirectory, "link_file", lambda *_: False)
        patch.setattr(_LocalDirectory, "write", record_write)
        patch.setattr("stepmark.export.destination.is_object_store", lambda _: True)
        patch.setattr("stepmark.export.destination.SLOW_WRITE_SECONDS", 0.0)
        read_command_output(*command)
    staged_names = [rank["state"]["name"] for rank in json.loads(manifests[0])["ranks"]]
    assert all((tmp_path / name).exists() for name in staged_names)
    read_command_output(*command)
    assert assert_expected_export(tmp_path) == STEP_COUNT


def test_slow_record_write_that_arrives_after_the_next_overwrite_names_stored_objects(
    finished_run_dir, tmp_path, monkeypatch
):
    command = ("archive", tmp_path, "--dir", finished_run_dir, "--overwrite")
    with monkeypatch.context() as patch:
        patch.setattr("stepmark.export.destination.is_object_store", lambda _: True)
        patch.setattr("stepmark.export.destination.SLOW_WRITE_SECONDS", 0.0)
        read_command_output(*command, "--step", step := find_middle_step(finished_run_dir))
    late_record = (tmp_path / "record").read_bytes()
    read_command_output(*command)
    (tmp_path / "record").write_bytes(late_record)
    assert read_archive_record(str(tmp_path)).get_committed_step() == step
    read_command_output(*command)
    expected = set(map(get_file_name, read_archive_record(str(tmp_path)).iterate_objects()))
    assert {path.name for path in (tmp_path / "objects").iterdir()} == expected


def test_overwrite_needs_room_for_only_two_exports(finished_run_dir, tmp_path, monkeypatch):
    def measure_bytes():
        statuses = (path.stat() for path in tmp_path.glob("rank-*"))
        return sum({status.st_ino: status.st_size for status in statuses}.values())

    def measure_and_rename(path, target):
        sizes.append(measure_bytes())
        return rename_file(path, target)

    command = ("export", tmp_path, "--dir", finished_run_dir, "--rank", 1, "--overwrite")
    read_command_output(*command)
    sizes, rename_file = [measure_bytes()], Path.replace
    monkeypatch.setattr(Path, "replace", measure_and_rename)
    read_command_output(*command)
    assert max(sizes) == 2 * sizes[0]


def test_export_needs_no_permission_to_read(finished_run_dir, tmp_path, monkeypatch):
    def refuse_read(self, name, *_):
        raise PermissionError(name)

    monkeypatch.setattr(_LocalDirectory, "read_into", refuse_read)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.0)  # Each write checks the claim.
    read_command_output("export", tmp_path, "--dir", finished_run_dir)
    assert assert_expected_export(tmp_path) == STEP_COUNT
