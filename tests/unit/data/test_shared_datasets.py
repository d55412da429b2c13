"""By default, only file datasets are read ahead, so user code may share objects."""

import io
import multiprocessing
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from stepmark.data import (
    GeneratedDataset,
    JsonlDataset,
    Loader,
    MixedDataset,
    PackedDataset,
    generated,
    lock_waits,
)
from stepmark.errors import UsageError
from tests.unit.data.support import open_loader, write_jsonl_shards

OVERLAP_TIMEOUT_SECONDS = 1
DEADLOCK_TIMEOUT_SECONDS = 30


class FileRecords:
    def __init__(self, file):
        self.file = file

    def get_shard_sizes(self):
        return [8]

    def get_fingerprint(self):
        return "bytes"

    def read_records(self, ids):
        self.file.seek(ids[0])
        time.sleep(0.01)  # Another thread would move the offset.
        return list(self.file.read(len(ids)))


@pytest.mark.parametrize("rules_version", ["2", None])
@pytest.mark.parametrize("is_same_dataset", [False, True])
def test_loaders_and_steps_may_share_a_file(monkeypatch, rules_version, is_same_dataset):
    if rules_version:
        monkeypatch.setenv("STEPMARK_RULES_VERSION", rules_version)
    first = FileRecords(file := io.BytesIO(bytes(range(8))))
    second = MixedDataset([first if is_same_dataset else FileRecords(file)], [1])
    for batch in Loader(first, 2, shuffle=False):
        assert batch.records == batch.ids.tolist()
        evaluation = [other.records for other in Loader(second, 4, shuffle=False)]
        assert evaluation == [[0, 1, 2, 3], [4, 5, 6, 7]]
        time.sleep(0.005)
        file.seek(7)


@pytest.mark.parametrize("kind", ["transform", "generated", "tokenize"])
def test_built_in_dataset_is_read_ahead_of_user_code(tmp_path, monkeypatch, kind):
    reading_threads, calling_threads, has_read_ahead = set(), set(), threading.Event()

    def record_read(ids):
        reading_threads.add(threading.current_thread())
        if ids[-1] >= 200:
            has_read_ahead.set()
        return [{"id": index} for index in ids.tolist()]

    class ObservedDataset(JsonlDataset):
        max_read_ahead_records = 0

        def take_records(self, window, offsets):
            record_read(offsets)
            return super().take_records(window, offsets)

    def get_tokens(record, rng=None):
        calling_threads.add(threading.current_thread())
        return [record["id"]]

    dataset, options = (
        ObservedDataset(write_jsonl_shards(tmp_path, [2000])),
        {"transform": get_tokens},
    )
    if kind == "generated":
        monkeypatch.setenv("STEPMARK_RULES_VERSION", "4")  # A stored job keeps its thread.
        dataset = GeneratedDataset(record_read, record_count=2000)
    elif kind == "tokenize":
        dataset, options = PackedDataset(dataset, 1, get_tokens, pad_token=0), {}
    loader = open_loader(dataset, tmp_path, 40, shuffle=False, **options)
    loader.start(0, None)
    assert [tokens[0] for tokens in loader.fetch_batch().records] == list(range(40))
    assert has_read_ahead.wait(60)
    loader.close()
    assert calling_threads == {threading.current_thread()}
    [thread] = reading_threads
    thread.join(60)
    assert not thread.is_alive()


def test_generated_dataset_may_share_a_file_with_the_steps():
    records = FileRecords(file := io.BytesIO(bytes(range(8))))
    for batch in Loader(GeneratedDataset(records.read_records, record_count=8), 2, shuffle=False):
        assert batch.records == batch.ids.tolist()
        time.sleep(0.005)
        file.seek(7)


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


def test_read_of_a_shared_dataset_may_exceed_the_lock_timeout(monkeypatch):
    monkeypatch.setattr(generated, "_LOCK_TIMEOUT_SECONDS", 0.1)
    assert read_with_two_loaders(True, 1) == [[0, 1], [0, 1, 2, 3]]


def test_slow_read_of_a_shared_dataset_has_no_timeout(monkeypatch):
    monkeypatch.setattr(generated, "_LOCK_TIMEOUT_SECONDS", 0.5)
    is_reading, events = threading.Event(), []

    def read_records(ids):
        is_reading.set()
        time.sleep(len(ids) == 4)
        events.append(len(ids))
        return ids.tolist()

    dataset = GeneratedDataset(read_records, record_count=8)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(list, iterate_records(dataset, 4))
        assert is_reading.wait(60)
        assert list(iterate_records(dataset, 2)) == [[0, 1]]
    assert events == [4, 2]


def test_slow_read_that_waits_for_its_own_thread_has_no_timeout(monkeypatch):
    monkeypatch.setattr(generated, "_LOCK_TIMEOUT_SECONDS", 0.1)
    is_reading = threading.Event()

    def read_records(ids):
        is_reading.set()
        with ThreadPoolExecutor(1) as pool:
            pool.submit(time.sleep, len(ids) == 4).result()
        return ids.tolist()

    dataset = GeneratedDataset(read_records, record_count=8)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(list, iterate_records(dataset, 4))
        assert is_reading.wait(60)
        assert list(iterate_records(dataset, 2)) == [[0, 1]]


def test_read_that_awaits_an_event_of_the_other_loader_is_refused(monkeypatch):
    monkeypatch.setattr(generated, "_LOCK_TIMEOUT_SECONDS", 0.1)
    # The threads of pytest and of earlier tests would count as ones that may set the event.
    earlier_threads, list_threads = set(threading.enumerate()), threading.enumerate
    monkeypatch.setattr(threading, "enumerate", lambda: [*{*list_threads()} - earlier_threads])
    monkeypatch.setattr(lock_waits, "_list_task_ids", set)
    is_reading, is_released = threading.Event(), threading.Event()

    def read_records(ids):
        is_reading.set()
        is_released.wait()
        return ids.tolist()

    dataset = GeneratedDataset(read_records, record_count=8)
    (timer := threading.Timer(60, is_released.set)).start()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(list, iterate_records(dataset, 4))
        try:
            assert is_reading.wait(60)
            with pytest.raises(UsageError, match="create a dataset for each loader"):
                list(iterate_records(dataset, 2))
        finally:
            is_released.set()
            timer.cancel()


def iterate_records(dataset, batch_size, max_steps=1):
    loader = Loader(dataset, batch_size, shuffle=False, max_steps=max_steps, prefetch=0)
    return (batch.records for batch in loader)


@pytest.mark.parametrize("is_same_dataset", [False, True])
def test_caller_may_hold_a_lock_that_the_read_of_another_loader_waits_for(
    monkeypatch, is_same_dataset
):
    """With one dataset, an error ends the deadlock. Its remedy is a dataset for each loader."""
    monkeypatch.setattr(generated, "_LOCK_TIMEOUT_SECONDS", 0.1)
    job_lock, is_reading = threading.RLock(), threading.Event()

    def read_records(ids):
        is_reading.set()
        assert job_lock.acquire(timeout=DEADLOCK_TIMEOUT_SECONDS)
        job_lock.release()
        return ids.tolist()

    dataset, other = (GeneratedDataset(read_records, record_count=8) for _ in range(2))
    with ThreadPoolExecutor(1) as executor, job_lock:
        future = executor.submit(list, iterate_records(dataset, 4))
        assert is_reading.wait(60)
        if is_same_dataset:
            with pytest.raises(UsageError, match=r"GeneratedDataset\.read_records"):
                list(iterate_records(dataset, 2))
        else:
            assert list(iterate_records(other, 2, max_steps=2)) == [[0, 1], [2, 3]]
    assert future.result() == [[0, 1, 2, 3]]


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
