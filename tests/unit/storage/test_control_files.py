import errno
import logging
import os
from pathlib import Path

import pytest

from stepmark.errors import CorruptionError, StepmarkError, UsageError
from stepmark.files import lock_directory
from stepmark.quorum import envelope
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.record import Version
from stepmark.storage.control_files import (
    STATE_FILE,
    fence_earlier_writers,
    load_or_create_state,
    read_state,
    write_state,
)
from stepmark.storage.warning_log import WarningLog
from tests.records import build_record
from tests.unit.transport.mutations import iterate_mutations

RECORD = build_record(7, Version(2, 3), 4, (1,), node_names={1: "storage-0"})
STATE = AcceptorState(1, 7, 2, 9, RECORD.version, encode_envelope(RECORD))


def raise_media_error(*_arguments):
    raise OSError(errno.EIO, "injected")


def test_every_mutation_of_an_envelope_is_detected():
    encoded = encode_envelope(STATE)
    assert decode_envelope(encoded + bytes(10), AcceptorState) == STATE
    for mutated in iterate_mutations(encoded):
        with pytest.raises(CorruptionError):
            decode_envelope(mutated, AcceptorState)


@pytest.mark.parametrize("content", [b"", encode_envelope(STATE)[:-1], encode_envelope(RECORD)])
def test_corrupt_file_gives_a_new_identity(tmp_path, content):
    (tmp_path / STATE_FILE).write_bytes(content)
    state = load_or_create_state(tmp_path)
    assert state == AcceptorState(state.node_id) == read_state(tmp_path)
    assert state.node_id != STATE.node_id


def test_unreadable_file_is_kept(tmp_path, monkeypatch):
    write_state(tmp_path, STATE)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", raise_media_error)
        assert read_state(tmp_path) is None
        with pytest.raises(OSError, match="injected"):
            load_or_create_state(tmp_path)
    assert load_or_create_state(tmp_path) == STATE


def test_file_of_a_newer_release_is_refused_and_kept(tmp_path, monkeypatch):
    version = envelope.FORMAT_VERSION + 1
    with monkeypatch.context() as patch:
        patch.setattr(envelope, "FORMAT_VERSION", version)
        write_state(tmp_path, STATE)
    content = (tmp_path / STATE_FILE).read_bytes()
    with pytest.raises(StepmarkError, match=f"format version {version}"):
        load_or_create_state(tmp_path)
    assert (tmp_path / STATE_FILE).read_bytes() == content


def test_failed_fsync_keeps_the_previous_state_and_may_be_retried(tmp_path, monkeypatch):
    previous = load_or_create_state(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="injected"):
        patch.setattr(os, "fsync", raise_media_error)
        write_state(tmp_path, STATE)
    assert read_state(tmp_path) == previous
    write_state(tmp_path, STATE)
    assert load_or_create_state(tmp_path) == STATE


def test_directory_has_one_owner(tmp_path):
    descriptor = lock_directory(tmp_path)
    with pytest.raises(UsageError, match="in use"):
        lock_directory(tmp_path)
    os.close(descriptor)


def test_repeated_warning_is_logged_once(caplog):
    warnings = WarningLog(logging.getLogger(__name__))
    for number in range(3):
        warnings.log_warning("first %d", number)
        warnings.log_warning("second %d", number)
    messages = [record.getMessage() for record in caplog.records if record.name == __name__]
    assert messages == ["first 0", "second 0"]


def test_restart_on_a_full_disk_reuses_the_space_of_the_last_staging_directory(
    tmp_path, monkeypatch
):
    def create_only_directory(path, *arguments):
        if any(tmp_path.iterdir()):
            raise OSError(errno.ENOSPC, "No space left on device")
        create_directory(path, *arguments)

    create_directory = os.mkdir
    monkeypatch.setattr(os, "mkdir", create_only_directory)
    first, second = fence_earlier_writers(tmp_path), fence_earlier_writers(tmp_path)
    assert first != second and list(tmp_path.iterdir()) == [second]
