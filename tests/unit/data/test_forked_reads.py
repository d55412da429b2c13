"""A forked process reads a dataset that a thread of its parent is reading."""

import multiprocessing
import threading

from stepmark import JsonlDataset
from stepmark.data.files.file_reader import FileReader
from tests.unit.data.support import create_context

TIMEOUT_SECONDS = 30


def test_process_that_is_forked_during_a_read_gets_its_records(tmp_path, monkeypatch):
    (tmp_path / "0.jsonl").write_text("10\n11\n12\n")
    dataset = JsonlDataset(tmp_path / "0.jsonl")
    dataset.open(create_context(tmp_path / "cache"))
    is_reading, has_forked, read_block = threading.Event(), threading.Event(), FileReader.read_block

    def read_after_fork(*arguments):
        if not is_reading.is_set():
            is_reading.set()
            has_forked.wait()
        return read_block(*arguments)

    def check_records():
        assert dataset.read_records([2, 0]) == [12, 10]

    monkeypatch.setattr(FileReader, "read_block", read_after_fork)
    child = multiprocessing.get_context("fork").Process(target=check_records)
    results = []
    thread = threading.Thread(target=lambda: results.extend(dataset.read_records([1])))
    thread.start()
    try:
        assert is_reading.wait(TIMEOUT_SECONDS)
        child.start()
    finally:
        has_forked.set()
        thread.join()
    child.join(TIMEOUT_SECONDS)
    child.kill()
    child.join()
    assert (child.exitcode, results) == (0, [11])
