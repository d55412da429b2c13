"""Two loaders read one dataset, which keeps a file offset."""

import io
import multiprocessing
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from stepmark.data import GeneratedDataset, Loader, generated

OVERLAP_TIMEOUT_SECONDS = 1
DEADLOCK_TIMEOUT_SECONDS = 30


def read_with_two_loaders(is_same_dataset, overlap_timeout):
    """The first read of a whole batch waits between `seek` and `read` for the other loader's."""
    file, has_sought, has_read = io.BytesIO(bytes(range(8))), threading.Event(), threading.Event()

    def read_records(ids):
        file.seek(ids[0])
        if len(ids) == 4:
            has_sought.set()
            has_read.wait(overlap_timeout)
        records = list(file.read(len(ids)))
        has_read.set()
        return records

    def list_records(dataset, batch_size):
        return [batch.records for batch in Loader(dataset, batch_size, shuffle=False, max_steps=1)]

    first, second = (GeneratedDataset(read_records, record_count=8) for _ in range(2))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(list_records, first, 4)
        assert has_sought.wait(60)
        return list_records(first if is_same_dataset else second, 2) + future.result()


def test_two_loaders_do_not_read_a_dataset_at_the_same_time():
    assert read_with_two_loaders(True, OVERLAP_TIMEOUT_SECONDS) == [[0, 1], [0, 1, 2, 3]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="loaders_race_on_file_offset")
def test_two_datasets_may_share_a_file():
    assert read_with_two_loaders(False, 60) == [[0, 1], [0, 1, 2, 3]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="loaders_race_on_file_offset")
def test_read_of_a_shared_dataset_may_exceed_the_lock_timeout(monkeypatch):
    monkeypatch.setattr(generated, "_LOCK_TIMEOUT_SECONDS", 0.1)
    assert read_with_two_loaders(True, 60) == [[0, 1], [0, 1, 2, 3]]


def iterate_records(dataset, batch_size, max_steps=1):
    loader = Loader(dataset, batch_size, shuffle=False, max_steps=max_steps, prefetch=0)
    return (batch.records for batch in loader)


def test_caller_may_hold_a_lock_that_the_read_of_another_loader_waits_for(monkeypatch, caplog):
    monkeypatch.setattr(generated, "_LOCK_TIMEOUT_SECONDS", 0.1)
    job_lock, is_reading = threading.RLock(), threading.Event()

    def read_records(ids):
        is_reading.set()
        assert job_lock.acquire(timeout=DEADLOCK_TIMEOUT_SECONDS)
        job_lock.release()
        return ids.tolist()

    dataset = GeneratedDataset(read_records, record_count=8)
    with ThreadPoolExecutor(1) as executor, job_lock:
        future = executor.submit(list, iterate_records(dataset, 4))
        assert is_reading.wait(60)
        assert list(iterate_records(dataset, 2, max_steps=2)) == [[0, 1], [2, 3]]
    assert future.result() == [[0, 1, 2, 3]]
    assert caplog.text.count("GeneratedDataset.read_records") == 1


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_child_continues_an_iterator_during_the_read_of_another_loader():
    is_reading, has_child_ended = threading.Event(), threading.Event()

    def read_records(ids):
        if len(ids) == 4:
            is_reading.set()
            has_child_ended.wait(60)
        return ids.tolist()

    def read_in_child():
        generated._LOCK_TIMEOUT_SECONDS = 2 * DEADLOCK_TIMEOUT_SECONDS
        os._exit(next(batches) != [2, 3])  # The exit handlers belong to the parent.

    dataset = GeneratedDataset(read_records, record_count=8)
    batches = iterate_records(dataset, 2, max_steps=2)
    assert next(batches) == [0, 1]
    with ThreadPoolExecutor(1) as executor:
        executor.submit(list, iterate_records(dataset, 4))
        assert is_reading.wait(60)
        child = multiprocessing.get_context("fork").Process(target=read_in_child)
        child.start()
        child.join(DEADLOCK_TIMEOUT_SECONDS)
        child.kill()
        child.join()
        has_child_ended.set()
    assert child.exitcode == 0
