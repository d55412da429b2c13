"""A crash during the undo of a refused launch leaves readable votes for the next launch."""

import errno
import itertools
import os
import shutil
from contextlib import ExitStack, suppress
from unittest.mock import Mock

import pytest

from stepmark.errors import UsageError
from stepmark.launch.plan import plan_local_cluster
from stepmark.launch.undo import BACKUP_NAME, INTENT_NAME, complete_undo, undo_launch
from stepmark.protocol.config import JobConfig
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import encode_envelope
from stepmark.reader.run_directory import list_node_directories
from stepmark.storage.backups import link_node_files
from stepmark.storage.control_files import STATE_FILE, read_state


class Crash(BaseException):
    pass


def write_nodes(run_dir, node_count, record):
    """Each node's vote names the fragment `record`, which replaces its other fragments."""
    for index in range(node_count):
        shutil.rmtree(data_dir := run_dir / f"storage-{index}", ignore_errors=True)
        (data_dir / "fragments").mkdir(parents=True)
        (data_dir / "fragments" / record).touch()
        state = AcceptorState(node_id=index + 1, encoded_record=record.encode())
        (data_dir / STATE_FILE).write_bytes(encode_envelope(state))


def read_nodes(run_dir):
    return {
        path.name: (
            (state := read_state(path)) and state.encoded_record.decode(),
            {fragment.name for fragment in path.glob("fragments/*")},
        )
        for path in list_node_directories(run_dir)
    }


def crash_during_undo(run_dir, call_index):
    """The refused launch has added two nodes to three. Return their contents before it."""
    write_nodes(run_dir, 3, "old")
    expected = read_nodes(run_dir)
    (run_dir / BACKUP_NAME).mkdir()
    for path in list_node_directories(run_dir):
        link_node_files(path, run_dir / BACKUP_NAME / path.name)
    write_nodes(run_dir, 5, "new")
    counter = itertools.count()

    def add_crash(function):
        def call_function(*arguments, **options):
            if (run_dir / INTENT_NAME).exists() and next(counter) == call_index:
                raise Crash
            return function(*arguments, **options)

        return call_function

    with pytest.MonkeyPatch.context() as patch, suppress(Crash):
        for name in ("replace", "unlink", "rmdir"):
            patch.setattr(os, name, add_crash(getattr(os, name)))
        undo_launch(run_dir, [run_dir / "storage-3", run_dir / "storage-4"])
    return expected


@pytest.fixture(autouse=True)
def skip_fsync(monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)


def test_undo_is_completed_after_a_crash_at_any_call(tmp_path):
    for call_index in itertools.count():
        expected = crash_during_undo(run_dir := tmp_path / str(call_index), call_index)
        has_crashed, nodes = (run_dir / INTENT_NAME).exists(), read_nodes(run_dir)
        if any(record == "new" for record, _ in nodes.values()):
            assert [("new" in fragments) for _, fragments in nodes.values()] == [True] * 5
        assert all(record in fragments for record, fragments in nodes.values() if record)
        complete_undo(run_dir)
        assert read_nodes(run_dir) == expected and not (run_dir / INTENT_NAME).exists()
        if not has_crashed:
            break
    assert call_index > 20


def test_next_launch_starts_no_node_that_the_refused_one_has_added(tmp_path):
    def list_planned_nodes():
        with ExitStack() as resources:
            plan = plan_local_cluster(resources, tmp_path, JobConfig(storage_nodes=3), 0, 1)
            return [node.name for node in plan.nodes if node.role == "storage"]

    expected_names = list_planned_nodes()
    expected = crash_during_undo(tmp_path, 5)
    assert list_planned_nodes() == expected_names
    assert read_nodes(tmp_path) == expected


def test_undo_is_abandoned_if_an_earlier_release_has_committed_since_the_crash(tmp_path):
    crash_during_undo(tmp_path, 5)
    write_nodes(tmp_path, 3, "later")
    expected = read_nodes(tmp_path)
    complete_undo(tmp_path)
    assert read_nodes(tmp_path) == expected and not (tmp_path / INTENT_NAME).exists()


def test_copy_that_a_full_disk_has_truncated_is_repeated(tmp_path, monkeypatch):
    def create_empty_file(_source, target, **_):
        open(target, "wb").close()
        raise OSError(errno.ENOSPC, "disk is full")

    crash_during_undo(tmp_path, 0)
    for path in tmp_path.glob(f"{BACKUP_NAME}/*/fragments/old"):
        path.write_bytes(b"data")
    for path in tmp_path.glob("*/fragments/old"):
        path.unlink()
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EXDEV, "another device")))
    with pytest.MonkeyPatch.context() as patch, pytest.raises(UsageError, match="disk is full"):
        patch.setattr(shutil, "copyfile", create_empty_file)
        complete_undo(tmp_path)
    complete_undo(tmp_path)
    assert [path.read_bytes() for path in tmp_path.glob("*/fragments/*")] == [b"data"] * 3


@pytest.mark.parametrize("target", ["os.replace", "stepmark.launch.undo.read_state"])
def test_disk_error_refuses_the_launch_and_keeps_the_intent(tmp_path, target):
    expected = crash_during_undo(tmp_path, 5)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(UsageError, match="disk is full"):
        patch.setattr(target, Mock(side_effect=OSError(errno.ENOSPC, "disk is full")))
        complete_undo(tmp_path)
    assert read_nodes(tmp_path) != expected
    complete_undo(tmp_path)
    assert read_nodes(tmp_path) == expected
