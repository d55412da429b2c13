"""Two loaders read one dataset, which keeps a file offset."""

import io
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from stepmark.data import GeneratedDataset, Loader

OVERLAP_TIMEOUT_SECONDS = 1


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
