"""A read error deletes nothing, and no reader takes it for a loss."""

import asyncio
import errno
import os
import socket
import threading
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from stepmark.errors import CorruptionError
from stepmark.parts.blocks import BlockView
from stepmark.parts.download import download_object
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.protocol.control import JobStatus
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.fragment_batches import FragmentBatch, encode_keys
from stepmark.quorum.messages import ConfirmFragments
from stepmark.storage import startup
from stepmark.storage.control_files import STATE_FILE, write_state
from stepmark.storage.fragment_store import FragmentStore, get_fragment_path
from tests.unit.storage.fragment_cluster import GENERATION, JOB_ID, FragmentCluster

DATA = b"confirmed"
STATE = AcceptorState(node_id=1, job_id=JOB_ID)


@pytest.fixture
def cluster(tmp_path):
    with closing(FragmentCluster(tmp_path, 2)) as cluster:
        yield cluster


def fail_calls(patch, owner, name, error_number=errno.EIO):
    def raise_error(*_arguments):
        raise OSError(error_number, "injected")

    patch.setattr(owner, name, raise_error)


def download_data(cluster, stored):
    buffer = memoryview(bytearray(stored.size))
    download_object(cluster.create_source(), stored, BlockView(buffer), Transfer(JOB_ID))
    return bytes(buffer)


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ESTALE, errno.EPERM])
@pytest.mark.parametrize("function_name", ["pread", "preadv"], ids=["trailer", "data"])
def test_download_succeeds_after_read_errors(cluster, monkeypatch, function_name, error_number):
    stored = cluster.upload_object(DATA, cluster.holders, 1)
    with monkeypatch.context() as patch:
        fail_calls(patch, os, function_name, error_number)
        fail_calls(patch, socket.socket, "sendfile", error_number)
        with pytest.raises(TransferError, match="is on unavailable storage nodes"):
            download_data(cluster, stored)
    for fragment, node_id in stored.list_fragments():
        assert cluster.servers[node_id].machine.unreadable == {fragment}
    assert download_data(cluster, stored) == DATA


def test_fragment_is_unreadable_until_all_its_data_was_read(cluster, monkeypatch):
    stored = cluster.upload_object(DATA, cluster.holders, 1)
    fragment, node_id = stored.list_fragments()[0]
    server = cluster.servers[node_id]
    with monkeypatch.context() as patch:
        fail_calls(patch, os, "preadv")
        server.verifier.scrub_fragment(fragment)
    batch = FragmentBatch(encode_keys([fragment.key]), *fragment[1:])
    asyncio.run(server.verifier.verify_fragments(ConfirmFragments(GENERATION, 1, (), (batch,))))
    assert server.machine.unreadable == server.machine.inventory == {fragment}
    server.verifier.scrub_fragment(fragment)
    assert (server.machine.unreadable, server.machine.inventory) == (set(), {fragment})


def test_fragment_survives_a_read_that_returns_too_few_bytes(cluster, monkeypatch):
    stored = cluster.upload_object(DATA, cluster.holders, 1)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", lambda *_: b"")
        with pytest.raises(CorruptionError):
            download_data(cluster, stored)
    for fragment, node_id in stored.list_fragments():
        assert cluster.servers[node_id].store.restore_damaged_files() == [fragment]
    assert download_data(cluster, stored) == DATA


@pytest.mark.parametrize("is_discarded_again", [False, True])
def test_damaged_file_does_not_replace_a_fragment_from_a_backup(cluster, is_discarded_again):
    stored = cluster.upload_object(DATA, cluster.holders, 1)
    for fragment, node_id in stored.list_fragments():
        store = cluster.servers[node_id].store
        path = get_fragment_path(store.data_dir, fragment)
        backup = path.read_bytes()
        path.write_bytes(b"x" + backup[1:])
        store.set_aside(fragment)
        path.write_bytes(backup)
        if is_discarded_again:
            store.set_aside(fragment)
        assert store.restore_damaged_files() == [fragment]
    assert download_data(cluster, stored) == DATA


def test_damaged_file_is_deleted_when_it_is_retired(cluster):
    fragment, node_id = cluster.upload_object(DATA, cluster.holders, 1).list_fragments()[0]
    server = cluster.servers[node_id]
    server.verifier.discard_fragment(fragment)
    server.store.delete([fragment])
    assert list((server.store.data_dir / "fragments").iterdir()) == []


def test_probe_reads_the_file_in_which_a_scrub_hangs(cluster, monkeypatch):
    fragment, node_id = cluster.upload_object(DATA, cluster.holders, 1).list_fragments()[0]
    verifier, checked = cluster.servers[node_id].verifier, []
    is_blocked, is_released = threading.Event(), threading.Event()

    def block_first_check(_store, checked_fragment, *_arguments, **_keywords):
        checked.append(checked_fragment)
        if not is_blocked.is_set():
            is_blocked.set()
            is_released.wait()
        return True

    monkeypatch.setattr(FragmentStore, "is_intact", block_first_check)
    scrub = threading.Thread(target=verifier.scrub_fragment, args=(fragment,))
    scrub.start()
    is_blocked.wait()
    verifier.probe_active_fragments()
    is_released.set()
    scrub.join()
    verifier.probe_active_fragments()
    assert checked == [fragment, fragment]


def wait_for_state(data_dir, monkeypatch, quorum_answers):
    """Reads of the control file fail until quorum_answers is exhausted. Each takes one second."""
    write_state(data_dir, STATE)
    answers, read_bytes, clock = list(quorum_answers), Path.read_bytes, SimpleNamespace(now=1.0)

    def read_unless_failing(path):
        if answers and path.exists():
            raise OSError(errno.EIO, "injected")
        return read_bytes(path)

    def poll_quorum(*_arguments):
        clock.now += 1.0
        return answers.pop(0)

    config = SimpleNamespace(
        coordinators=(), job=SimpleNamespace(failure_timeout=1.0, retry_seconds=0.0)
    )
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", read_unless_failing)
        patch.setattr(startup, "_poll_quorum", poll_quorum)
        patch.setattr(startup, "time", SimpleNamespace(monotonic=lambda: clock.now))
        return asyncio.run(startup.wait_for_state(config, data_dir))


@pytest.mark.parametrize("quorum_answers", [[False] * 20, [True, True, True, False] * 5])
def test_node_keeps_its_identity_without_a_lasting_quorum(tmp_path, monkeypatch, quorum_answers):
    assert wait_for_state(tmp_path, monkeypatch, quorum_answers) == STATE


@pytest.mark.parametrize(("job_id", "expected"), [(7, True), (8, False)])
def test_only_the_quorum_of_its_own_job_replaces_an_unreadable_node(monkeypatch, job_id, expected):
    status = JobStatus(state="running", has_quorum=True, job_id=job_id)
    monkeypatch.setattr(startup, "ConnectionPool", MagicMock())
    monkeypatch.setattr(startup, "receive_message", lambda *_: status)
    config = MagicMock(job_id=7, read_coordinators=tuple)
    assert startup._poll_quorum(config, {("host", 1)}) == expected


def test_unreadable_control_file_is_set_aside_once_a_quorum_lasts(tmp_path, monkeypatch):
    assert wait_for_state(tmp_path, monkeypatch, [True] * 20).node_id != STATE.node_id
    (path,) = tmp_path.glob("unreadable-*")
    content = path.read_bytes()
    write_state(tmp_path, STATE)
    assert content == (tmp_path / STATE_FILE).read_bytes()
