import errno
import io
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import xxhash

from stepmark.errors import CorruptionError
from stepmark.files import RESERVED_BYTES
from stepmark.parts.messages import FragmentHeader
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import FragmentId, ObjectKey, Version
from stepmark.storage.backups import create_backup
from stepmark.storage.control_files import fence_earlier_writers
from stepmark.storage.fragment_store import (
    BLOCK_BYTES,
    IO_BYTES,
    FragmentStore,
    get_fragment_path,
    open_fragment,
)
from tests.cluster.faults.scenario import flip_bit
from tests.unit.transport.mutations import iterate_mutations


@pytest.fixture
def store(tmp_path):
    return FragmentStore(tmp_path)


def create_id(attempt):
    return FragmentId(ObjectKey(1, attempt, 0, "part"), 2, 1)


def create_data(attempt, size):
    return random.Random(attempt).randbytes(size)


def write_fragment(store, attempt, size, begin=lambda: None, digest=None):
    data = create_data(attempt, size)
    digest = digest or xxhash.xxh3_64_intdigest(data)
    store.write(create_id(attempt), size, begin, io.BytesIO(data).readinto, lambda: digest)
    return get_fragment_path(store.data_dir, create_id(attempt))


def has_expected_data(store, attempt, size):
    with open_fragment(store.data_dir, create_id(attempt)) as (file, header):
        is_identical = file.read(header.size) == create_data(attempt, size)
    return is_identical and store.is_intact(create_id(attempt))


def list_files(store):
    return list(store.data_dir.glob("*/*"))


def raise_media_error(*_arguments):
    raise OSError(errno.EIO, "injected")


def test_sizes_around_boundaries_in_new_and_recycled_files(store):
    sizes = [unit + d for unit in (1, BLOCK_BYTES, 2 * IO_BYTES, IO_BYTES) for d in (-1, 0, 1)]
    for attempt, size in enumerate(sizes):
        write_fragment(store, attempt, size)
        assert has_expected_data(store, attempt, size)
        assert store.list_fragments() == [create_id(attempt)]
        store.delete([create_id(attempt)])
        assert len(list_files(store)) <= 1


@pytest.mark.parametrize("has_hard_links", [False, True])
def test_backup_keeps_a_fragment_whose_file_could_be_recycled(store, monkeypatch, has_hard_links):
    if not has_hard_links:
        monkeypatch.setattr(os, "link", raise_media_error)
    write_fragment(store, 1, IO_BYTES)
    staging_dir = fence_earlier_writers(store.data_dir)
    backup_dir = create_backup(store.data_dir, staging_dir, Version(1, 2))
    store.delete([create_id(1)])
    write_fragment(store, 2, IO_BYTES)
    assert create_backup(store.data_dir, staging_dir, Version(1, 2)) == backup_dir
    backup = FragmentStore(backup_dir)
    assert backup.list_fragments() == [create_id(1)]
    assert has_expected_data(backup, 1, IO_BYTES)


def test_flipped_bit_and_truncation_are_detected(store):
    for offset in (0, IO_BYTES, IO_BYTES + BLOCK_BYTES + 20):
        flip_bit(write_fragment(store, 1, IO_BYTES + 1), offset)
        assert not store.is_intact(create_id(1))
    for size in (0, BLOCK_BYTES, IO_BYTES + BLOCK_BYTES, IO_BYTES + 2 * BLOCK_BYTES - 1):
        os.truncate(write_fragment(store, 1, IO_BYTES + 1), size)
        assert not store.is_intact(create_id(1))


def test_every_mutation_of_the_trailer_is_refused(store):
    path = write_fragment(store, 1, 100)
    with open_fragment(store.data_dir, create_id(1)) as (_, header):
        trailer = encode_envelope(header)
    valid_envelopes = [
        encode_envelope(FragmentHeader(create_id(2), 100, header.digest)),
        encode_envelope(FragmentHeader(create_id(1), 1 << 60, header.digest)),
        encode_envelope("another type"),
    ]
    with path.open("r+b") as file:
        for mutated in (*iterate_mutations(trailer, 500), *valid_envelopes):
            os.pwrite(file.fileno(), mutated.ljust(BLOCK_BYTES, b"\xee"), BLOCK_BYTES)
            with pytest.raises(CorruptionError), open_fragment(store.data_dir, create_id(1)):
                pass


@pytest.mark.parametrize("function_name", ["pread", "preadv"])
def test_media_error_is_not_corruption(store, monkeypatch, function_name):
    write_fragment(store, 1, 100)
    monkeypatch.setattr(os, function_name, raise_media_error)
    with pytest.raises(OSError, match="injected"):
        store.is_intact(create_id(1))


def test_wrong_digest_leaves_no_file(store):
    with pytest.raises(CorruptionError, match="sender's digest"):
        write_fragment(store, 1, 100, digest=1)
    assert list_files(store) == []


@pytest.mark.parametrize("successful_count", [0, 1], ids=["file", "directory"])
def test_failed_fsync_leaves_no_file(store, monkeypatch, successful_count):
    calls = iter([os.fsync] * successful_count + [raise_media_error])
    monkeypatch.setattr(os, "fsync", lambda descriptor: next(calls)(descriptor))
    with pytest.raises(OSError, match="injected"):
        write_fragment(store, 1, 100)
    assert list_files(store) == []


def test_failed_fsync_of_a_deletion_frees_the_space(store, monkeypatch):
    write_fragment(store, 1, IO_BYTES)
    monkeypatch.setattr(os, "fsync", raise_media_error)
    with pytest.raises(OSError, match="injected"):
        store.delete([create_id(1)])
    assert list_files(store) == []


def test_full_disk_refuses_before_receiving_and_releases_recycled_files(store, monkeypatch):
    write_fragment(store, 1, IO_BYTES)
    store.delete([create_id(1)])
    usage = shutil.disk_usage(store.data_dir)._replace(free=RESERVED_BYTES)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with pytest.raises(OSError, match="bytes are free"):
        write_fragment(store, 2, 100, begin=pytest.fail)
    assert list_files(store) == []


def test_stalled_write_never_reaches_a_recycled_file(store):
    write_fragment(store, 1, IO_BYTES)
    store.delete([create_id(1)])
    barrier = threading.Barrier(2)
    with ThreadPoolExecutor(1) as executor:
        stalled = executor.submit(
            write_fragment, store, 2, IO_BYTES, lambda: (barrier.wait(), barrier.wait())
        )
        barrier.wait()
        for attempt in (3, 4, 5):
            store.delete([create_id(2), create_id(attempt - 1)])
            write_fragment(store, attempt, IO_BYTES)
        barrier.wait()
        stalled.result()
    assert has_expected_data(store, 2, IO_BYTES)
    assert has_expected_data(store, 5, IO_BYTES)


def test_restart_removes_partial_files_and_ignores_unknown_names(store):
    write_fragment(store, 1, 100)
    (store.data_dir / "incoming" / "7").write_bytes(b"partial")
    (store.data_dir / "fragments" / "notes.txt").write_bytes(b"")
    assert FragmentStore(store.data_dir).list_fragments() == [create_id(1)]
    assert not any((store.data_dir / "incoming").iterdir())


def test_file_of_a_cancelled_write_is_reused(store):
    def reset_connection():
        raise ConnectionResetError

    inode = write_fragment(store, 1, 2 * IO_BYTES).stat().st_ino
    store.delete([create_id(1)])
    for attempt in (2, 3):
        with pytest.raises(ConnectionResetError):
            write_fragment(store, attempt, 2 * IO_BYTES, begin=reset_connection)
        assert [path.stat().st_ino for path in (store.data_dir / "incoming").iterdir()] == [inode]
    assert write_fragment(store, 4, IO_BYTES).stat().st_ino == inode
    assert has_expected_data(store, 4, IO_BYTES)
    assert store.list_fragments() == [create_id(4)]


def test_large_deletion_keeps_only_the_files_that_one_checkpoint_reuses(store):
    for attempts in ((1, 2), (3, 4), (5, 6)):
        for attempt in attempts:
            write_fragment(store, attempt, IO_BYTES)
        store.delete([])
    store.delete(store.list_fragments())
    assert len(list((store.data_dir / "incoming").iterdir())) == 2


def test_small_cancelled_write_does_not_displace_a_free_file(store):
    def reset_connection():
        raise ConnectionResetError

    inode = write_fragment(store, 1, IO_BYTES).stat().st_ino
    store.delete([create_id(1)])
    with pytest.raises(ConnectionResetError):
        write_fragment(store, 2, 100, begin=reset_connection)
    assert [path.stat().st_ino for path in (store.data_dir / "incoming").iterdir()] == [inode]


def test_file_is_not_reused_under_a_fragment_name(store, monkeypatch):
    def abort_connection(_directory):
        raise ConnectionAbortedError  # As from a FUSE file system.

    write_fragment(store, 1, IO_BYTES)
    store.delete([create_id(1)])
    monkeypatch.setattr("stepmark.storage.fragment_store.sync_directory", abort_connection)
    with pytest.raises(ConnectionAbortedError):
        write_fragment(store, 2, IO_BYTES)
    assert store.list_fragments() == []


def test_disk_is_full_until_the_refused_fragment_would_fit(store, monkeypatch):
    usage = shutil.disk_usage(store.data_dir)._replace(free=RESERVED_BYTES + 99)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    assert not store.is_full()
    with pytest.raises(OSError, match="is full"):
        write_fragment(store, 1, 100)
    assert store.is_full()
    usage = usage._replace(free=RESERVED_BYTES + 100)
    assert not store.is_full()


def test_failed_delete_keeps_no_other_fragment_and_is_retried(store, tmp_path):
    paths = [get_fragment_path(tmp_path, create_id(attempt)) for attempt in (1, 2)]
    for path in paths:
        path.write_bytes(b"retired")
    obstacle = paths[0].with_name(paths[0].name + ".damaged")
    obstacle.mkdir()
    with pytest.raises(IsADirectoryError):
        store.delete([create_id(1), create_id(2)])
    assert store.list_fragments() == [create_id(1)]
    obstacle.rmdir()
    store.delete([])
    assert not store.list_fragments()


def test_late_backup_replaces_only_the_previous_late_one(store):
    staging_dir = fence_earlier_writers(store.data_dir)
    for generation, is_late in enumerate([True, False, True, False, True]):
        create_backup(store.data_dir, staging_dir, Version(generation, 0), is_late)
    names = {path.name for path in store.data_dir.glob("backup-*")}
    assert names == {"backup-g1-s0", "backup-g3-s0", "backup-late-g4-s0"}
    assert not any(staging_dir.iterdir())
