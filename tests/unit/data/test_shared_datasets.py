"""By default, only built-in datasets are read ahead, so user code may share objects."""

import io
import threading
import time

import pytest

from stepmark.data import GeneratedDataset, JsonlDataset, Loader, MixedDataset, PackedDataset
from tests.unit.data.support import open_loader, write_jsonl_shards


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
def test_built_in_dataset_is_read_ahead_of_user_code(tmp_path, kind):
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
