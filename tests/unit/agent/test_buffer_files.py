"""Snapshot files on a disk that works, is full, is slow, hangs, corrupts or is in memory."""

import fcntl
import mmap
import os
import tempfile
import threading
from contextlib import ExitStack
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.agent import buffer_files
from stepmark.agent.buffer_files import CHUNK_BYTES, RESERVED_BYTES, BufferFiles, is_in_memory
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.parts.transfer import Transfer
from stepmark.system_calls import create_memory_file

SIZE = 2 * CHUNK_BYTES + 3 * mmap.PAGESIZE
CONTENT = np.random.default_rng(0).bytes(SIZE)
LONG_TIMEOUT_SECONDS = 600.0


@pytest.fixture
def descriptors(tmp_path):
    with ExitStack() as stack:
        files = [stack.enter_context(tempfile.TemporaryFile(dir=tmp_path)) for _ in range(2)]
        if is_in_memory(files[0].fileno()):
            pytest.skip("the temporary directory is on tmpfs")
        yield [file.fileno() for file in files]


@pytest.fixture
def files(descriptors):
    files = BufferFiles(descriptors, 1, LONG_TIMEOUT_SECONDS)
    yield files
    files._executor.shutdown()  # Before the descriptors are closed.


def create_buffer(content=bytes(SIZE)):
    buffer = memoryview(mmap.mmap(-1, SIZE))
    buffer[:] = content
    return buffer


def save_content(files, index=0):
    return files.save_buffer(index, create_buffer(CONTENT), Transfer(0))


def load_content(files, buffer, index=0):
    def is_intact():
        return bytes(buffer) == CONTENT[: len(buffer)]

    return files.load_buffer(index, buffer, is_intact, Transfer(0))


def set_free_bytes(monkeypatch, size):
    monkeypatch.setattr(os, "fstatvfs", lambda _: SimpleNamespace(f_bavail=size, f_frsize=1))


@pytest.mark.parametrize("has_direct_io", [True, False])
@pytest.mark.parametrize("size", [SIZE, SIZE - 1, CHUNK_BYTES, 5])
def test_load_returns_the_saved_bytes(files, monkeypatch, size, has_direct_io):
    def refuse_direct_io(descriptor, command, *arguments, call=fcntl.fcntl):
        if command == fcntl.F_SETFL:
            raise OSError("Invalid argument")
        return call(descriptor, command, *arguments)

    if not has_direct_io:
        monkeypatch.setattr(fcntl, "fcntl", refuse_direct_io)
    assert save_content(files, 1)
    assert load_content(files, create_buffer()[:size], 1)
    assert (files.error, list(files.lost_indexes)) == ("", [])


@pytest.mark.parametrize(("size", "error"), [(SIZE, "digest"), (CHUNK_BYTES, "shorter")])
def test_damaged_copy_is_reported_as_lost(files, descriptors, size, error):
    assert save_content(files)
    os.ftruncate(descriptors[0], CHUNK_BYTES)
    os.ftruncate(descriptors[0], size)
    assert not load_content(files, create_buffer())
    assert error in files.error
    assert list(files.lost_indexes) == [0]


def test_copies_yield_their_space_to_fragments(files, descriptors, monkeypatch):
    required_bytes = RESERVED_BYTES + 2 * SIZE
    set_free_bytes(monkeypatch, required_bytes + SIZE)
    assert save_content(files, 0)
    set_free_bytes(monkeypatch, required_bytes)
    assert not save_content(files, 1)
    assert "free for fragments" in files.error
    files.start_space_check(SIZE)
    files._space_check.result()
    assert [os.fstat(descriptor).st_size for descriptor in descriptors] == [SIZE, 0]
    set_free_bytes(monkeypatch, required_bytes - 1)
    files.start_space_check(SIZE)
    files._space_check.result()
    assert [os.fstat(descriptor).st_size for descriptor in descriptors] == [0, 0]
    assert list(files.lost_indexes) == [0, 1]


def test_read_that_a_hung_disk_completes_late_leaves_the_buffer_unchanged(files, monkeypatch):
    assert save_content(files)
    has_recovered, buffer = threading.Event(), create_buffer()

    def read_late(*arguments, read=os.preadv):
        has_recovered.wait()
        return read(*arguments)

    monkeypatch.setattr(os, "preadv", read_late)
    monkeypatch.setattr(files, "_timeout_seconds", 0.01)
    try:
        assert not load_content(files, buffer)
        monkeypatch.setattr(files, "_timeout_seconds", LONG_TIMEOUT_SECONDS)
        assert not save_content(files, 1)  # At once.
        assert files.error == "the disk does not respond"
    finally:
        has_recovered.set()
    files._overdue.result()
    assert bytes(buffer) == bytes(SIZE)
    assert save_content(files)
    assert files.error == ""


def test_cancelled_save_does_not_wait_for_the_disk(files, monkeypatch):
    transfer, has_recovered = Transfer(0), threading.Event()

    def write_late(_descriptor, chunk, _offset):
        transfer.cancelled.set()
        has_recovered.wait()
        return len(chunk)

    monkeypatch.setattr(os, "pwrite", write_late)
    try:
        assert not files.save_buffer(0, create_buffer(), transfer)
    finally:
        has_recovered.set()
    assert files.error == ""


def test_slow_save_is_abandoned(files, monkeypatch):
    """Each chunk takes 400 s of this clock, which is within the timeout of one call."""
    written_offsets = []

    def write_chunk(_descriptor, chunk, offset):
        written_offsets.append(offset)
        return len(chunk)

    monkeypatch.setattr(os, "pwrite", write_chunk)
    clock = SimpleNamespace(monotonic=lambda: 400.0 * len(written_offsets))
    monkeypatch.setattr(buffer_files, "time", clock)
    assert not save_content(files)
    assert (files.error, len(written_offsets)) == ("the disk moves less than 20 MB/s", 2)


def test_directory_in_memory_gets_no_copy():
    with open(create_memory_file("test"), "rb") as file:
        files = BufferFiles([file.fileno()], 1, LONG_TIMEOUT_SECONDS)
        assert not save_content(files)
        files._executor.shutdown()
        assert "tmpfs" in files.error
        assert os.fstat(file.fileno()).st_size == 0


def test_released_buffer_takes_no_memory_and_its_views_stay_valid():
    with open(create_memory_file("test"), "rb") as file:
        view = SharedBuffer(file.fileno()).get_view(SIZE)
        view[:] = CONTENT
        other = SharedBuffer(file.fileno())
        other.release_pages()
        assert other.measure_allocated_bytes() == 0
        assert bytes(view) == bytes(SIZE)
