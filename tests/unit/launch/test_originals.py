"""A run directory forgets its original only after it has been launched with --archive itself."""

import shutil

import pytest

from stepmark.launch.originals import find_originals
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import ArchiveState, ControlRecord, Version
from stepmark.reader.run_directory import write_launch_info
from stepmark.storage.control_files import write_state
from stepmark.transport.handshake import Credentials

URL = "/archive"


def write_record(run_dir, published_sequence):
    archive = ArchiveState(URL, step=1, published_sequence=published_sequence)
    record = ControlRecord(7, Version(1, published_sequence + 1)).replace_index(archive=archive)
    (data_dir := run_dir / "storage").mkdir(parents=True, exist_ok=True)
    write_state(data_dir, AcceptorState(node_id=1, encoded_record=encode_envelope(record)))


def record_launch(run_dir, has_archive):
    """As a launcher does, unless the nodes refuse it."""
    credentials, originals = Credentials(bytes(32), "job", None, False), find_originals(run_dir)
    options = {"is_copy": not has_archive, "originals": originals}
    write_launch_info(run_dir, (), False, run_dir / "token", credentials, **options)


@pytest.fixture
def copy_directory(tmp_path):
    write_record(tmp_path / "original", 10)
    record_launch(tmp_path / "original", has_archive=True)
    return shutil.copytree(tmp_path / "original", tmp_path / "copy")


@pytest.mark.parametrize("launch_count", [0, 1, 2])
def test_copy_that_catches_up_without_the_archive_keeps_its_original(copy_directory, launch_count):
    for _ in range(launch_count):
        record_launch(copy_directory, has_archive=False)
        write_record(copy_directory, 20)
    write_record(copy_directory, 20)
    assert list(find_originals(copy_directory).values()) == [URL]


def test_moved_directory_forgets_its_original_once_it_has_written_the_archive(copy_directory):
    record_launch(copy_directory, has_archive=True)
    assert list(find_originals(copy_directory).values()) == [URL]
    write_record(copy_directory, 20)
    assert not find_originals(copy_directory)


@pytest.mark.parametrize("name", ["copy", "third"], ids=["restored backup", "second move"])
def test_copy_of_a_moved_directory_forgets_the_first_original(copy_directory, name):
    record_launch(copy_directory, has_archive=True)
    write_record(copy_directory, 20)
    backup = shutil.copytree(copy_directory, copy_directory.with_name("backup"))
    assert [path for path, _ in find_originals(backup)] == [str(copy_directory)]
    shutil.rmtree(copy_directory)
    run_dir = backup.rename(copy_directory.with_name(name))
    assert not find_originals(run_dir)
    record_launch(run_dir, has_archive=False)
    assert not find_originals(run_dir)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copy_forgets_lagging_original")
def test_copy_that_is_killed_before_its_refusal_keeps_its_original(copy_directory):
    write_record(copy_directory, 10)
    record_launch(copy_directory, has_archive=True)
    write_record(copy_directory, 20)
    assert find_originals(copy_directory)
