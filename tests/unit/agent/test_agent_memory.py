"""Repairs and restores need little memory beside the snapshot buffers."""

import os
import re
import threading
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from stepmark.agent.actions import StartRestore, StartRewrite
from stepmark.agent.memory_reserve import CHUNK_BYTES, MemoryReserve
from stepmark.agent.transfers import Transfers
from stepmark.agent.workspaces import RESIDENT_BYTES, Spool
from stepmark.parts.archive import get_object_name, open_archive
from stepmark.parts.download import download_object, matches_digest
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import Placement, Restore, Rewrite
from stepmark.protocol.config import JobConfig, NodeConfig
from stepmark.quorum.record import Part
from stepmark.system_calls import create_memory_file
from tests.unit.storage.fragment_cluster import (
    CREDENTIALS,
    JOB_ID,
    TIMEOUT_SECONDS,
    FragmentCluster,
)

PART_BYTES = 160_000_001


def read_status_bytes(field):
    return 1024 * int(re.search(rf"{field}:\s+(\d+)", Path("/proc/self/status").read_text())[1])


def measure_peak_growth(function):
    """Return the result of function, and by how much it raised the resident memory."""
    Path("/proc/self/clear_refs").write_text("5")  # Resets VmHWM.
    before = read_status_bytes("VmRSS")
    result = function()
    return result, read_status_bytes("VmHWM") - before


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    with closing(FragmentCluster(tmp_path_factory.mktemp("storage"), 5)) as cluster:
        yield cluster
        for server in cluster.servers.values():
            server.store.delete(server.store.list_fragments())
            server.store.release_free_files()


@pytest.fixture(scope="module")
def damaged(storage):
    """An object in a 3 + 2 code that needs both parity fragments, two thirds of its size."""
    stored = storage.upload_object(np.random.default_rng(0).bytes(PART_BYTES), storage.holders, 2)
    for path in storage.list_paths(stored)[1:3]:
        path.unlink()
    return stored


@pytest.fixture
def buffers():
    buffers = [SharedBuffer(create_memory_file("test")) for _ in range(2)]
    yield buffers
    for buffer in buffers:
        os.close(buffer.descriptor)


@pytest.fixture
def transfers(storage, buffers, tmp_path, monkeypatch):
    # Later tests and their processes would inherit the main thread's nice value.
    monkeypatch.setattr("stepmark.agent.transfers.lower_thread_priority", lambda: None)
    config = NodeConfig(
        role="agent",
        name="agent",
        machine="agent",
        failure_domain="agent",
        launch_id=1,
        address=("127.0.0.1", 0),
        listener_descriptor=-1,
        data_dir=str(tmp_path),
        run_dir=str(tmp_path),
        coordinators=(),
        credentials=CREDENTIALS,
        job=JobConfig(failure_timeout=TIMEOUT_SECONDS),
    )
    transfers = Transfers(config, buffers)
    transfers.source.job_id = JOB_ID
    transfers.source.update_holders(storage.holders)
    with closing(transfers.source):
        yield transfers


def restore_object(transfers, stored, is_bounded=False):
    restore = Restore(0, 1, Part(stored.size, stored.digest, stored, None, b"", 0, ()), ())
    return transfers.restore_part(
        StartRestore(restore, 1, download=True), Transfer(JOB_ID), pytest.fail, is_bounded
    )


@pytest.mark.xfail(strict=True, reason="journal/bugs/milestone_backlog_downloads_whole_segments.md")
def test_archive_copy_downloads_only_its_share_of_a_merged_segment(storage, transfers):
    stored = storage.upload_object(bytes(8 << 20), storage.holders, 2)
    transfer = Transfer(JOB_ID)
    transfers._spool_sources(Rewrite(stored.key, (stored,), (100,), (), None), transfer)
    assert transfer.total_bytes < stored.size / 2


def test_repair_keeps_a_bounded_share_of_the_part_resident(storage, damaged, transfers):
    key = damaged.key._replace(attempt=99)
    rewrite = Rewrite(key, (damaged,), (damaged.size,), (), None)
    action = StartRewrite(rewrite, Placement(tuple(storage.holders), 2))
    result, growth = measure_peak_growth(lambda: transfers.rewrite_object(action, Transfer(JOB_ID)))
    assert (result.error, result.stored.digest) == (None, damaged.digest)
    assert growth < PART_BYTES / 2
    assert restore_object(transfers, result.stored) == (True, None)


def test_import_keeps_a_bounded_share_of_the_part_resident(storage, damaged, transfers, tmp_path):
    source = replace(damaged, holders=())
    content = np.random.default_rng(0).bytes(PART_BYTES)
    open_archive(str(tmp_path / "archive")).directory.write(get_object_name(source), content)
    key = source.key._replace(attempt=97)
    rewrite = Rewrite(key, (source,), (source.size,), (), str(tmp_path / "archive"))
    action = StartRewrite(rewrite, Placement(tuple(storage.holders), 2))
    result, growth = measure_peak_growth(lambda: transfers.rewrite_object(action, Transfer(JOB_ID)))
    assert (result.error, result.stored.digest) == (None, damaged.digest)
    assert growth < PART_BYTES / 2


def test_repair_fails_if_its_temporary_file_is_corrupted(storage, transfers, monkeypatch):
    stored = storage.upload_object(bytes(1000), storage.holders, 2)
    upload = Uploader.upload_object

    def corrupt_and_upload(uploader, view, *arguments):
        view.list_ranges(0, 1)[0][0] ^= 1
        return upload(uploader, view, *arguments)

    monkeypatch.setattr(Uploader, "upload_object", corrupt_and_upload)
    rewrite = Rewrite(stored.key._replace(attempt=98), (stored,), (stored.size,), (), None)
    action = StartRewrite(rewrite, Placement(tuple(storage.holders), 2))
    result = transfers.rewrite_object(action, Transfer(JOB_ID))
    assert result.stored is None
    assert "was corrupted" in result.error


@pytest.mark.parametrize("is_corrupted", [False, True])
def test_merge_stores_only_the_bytes_of_its_sources(storage, transfers, monkeypatch, is_corrupted):
    contents = [np.random.default_rng(size).bytes(size) for size in (700_001, 5, 600_000)]
    sources = tuple(storage.upload_object(content, storage.holders, 2) for content in contents)
    sizes = (300_000, 5, 600_000)

    def download_and_corrupt(source, stored, view, *arguments):
        digests = download_object(source, stored, view, *arguments)
        view.list_ranges(0, 1)[0][0] ^= is_corrupted
        return digests

    monkeypatch.setattr("stepmark.agent.transfers.download_object", download_and_corrupt)
    rewrite = Rewrite(sources[0].key._replace(attempt=97), sources, sizes, (), None)
    action = StartRewrite(rewrite, Placement(tuple(storage.holders), 2))
    result = transfers.rewrite_object(action, Transfer(JOB_ID))
    if is_corrupted:
        assert result.stored is None and "was corrupted" in result.error
    else:
        expected = b"".join(content[:size] for content, size in zip(contents, sizes, strict=True))
        assert matches_digest(memoryview(expected), result.stored.digest)
        assert restore_object(transfers, result.stored) == (True, None)


def test_restore_decodes_within_the_snapshot_buffers(damaged, buffers, transfers):
    for buffer in buffers:
        buffer.prefault_pages(PART_BYTES)
    result, growth = measure_peak_growth(lambda: restore_object(transfers, damaged))
    assert result == (True, None)
    assert matches_digest(buffers[1].get_view(PART_BYTES), damaged.digest)
    assert growth < PART_BYTES / 4


def test_restore_with_bounded_memory_keeps_a_quarter_of_the_part_for_parity(
    damaged, buffers, transfers
):
    assert restore_object(transfers, damaged, is_bounded=True) == (True, None)
    assert matches_digest(buffers[1].get_view(PART_BYTES), damaged.digest)
    assert buffers[0].measure_allocated_bytes() < PART_BYTES / 4 + RESIDENT_BYTES


def test_reserve_is_resident_until_it_is_released():
    reserve, size = MemoryReserve(), 4 * CHUNK_BYTES
    before = read_status_bytes("RssAnon")
    reserve.resize(size).result()
    held = read_status_bytes("RssAnon")
    reserve.resize(0).result()
    assert held - before == pytest.approx(size, abs=CHUNK_BYTES / 2)
    assert held - read_status_bytes("RssAnon") == pytest.approx(size, abs=CHUNK_BYTES / 2)


def test_bounded_restore_decodes_in_memory_if_the_disk_hangs(damaged, transfers, monkeypatch):
    release, allocate_buffer, calls = threading.Event(), Spool.allocate_buffer, []

    def hang(spool, size):
        calls.append(size)
        assert release.wait(10 * TIMEOUT_SECONDS)
        return allocate_buffer(spool, size)

    monkeypatch.setattr(Spool, "allocate_buffer", hang)
    try:
        assert restore_object(transfers, damaged, is_bounded=True) == (True, None) and calls
    finally:
        release.set()
