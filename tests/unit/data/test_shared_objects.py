"""Objects that a transform shares with the steps or with its dataset."""

import copy
import dataclasses
import datetime
import io
import multiprocessing
import threading
import time
from collections import OrderedDict, UserDict, namedtuple
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.data import GeneratedDataset, Loader, PackedDataset, record_copies
from stepmark.errors import UsageError
from tests.unit.data.support import open_loader


@pytest.mark.parametrize("method_name", ["encode", "__call__"])
@pytest.mark.parametrize("is_forked", [False, True])
def test_step_does_not_change_the_options_of_a_prefetched_call(tmp_path, method_name, is_forked):
    from tokenizers import Tokenizer, models, pre_tokenizers
    from transformers import PreTrainedTokenizerFast

    configured, called = threading.Event(), threading.Event()

    class PausingTokenizer(PreTrainedTokenizerFast):
        def set_truncation_and_padding(self, **options):
            super().set_truncation_and_padding(**options)
            if record_ids[-1] == 1 and not configured.is_set():
                configured.set()
                called.wait(0.5)  # It times out while the other call waits for this one.

    def count_tokens(record, rng):
        record_ids.append(record)
        return len(tokenizer.encode("word " * 10))

    def call_tokenizer():
        getattr(tokenizer, method_name)("word " * 10, truncation=True, max_length=3)

    backend = Tokenizer(models.WordLevel({"word": 0}, unk_token="word"))
    backend.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer, record_ids = PausingTokenizer(tokenizer_object=backend), []
    dataset = GeneratedDataset(list, record_count=2)
    loader = open_loader(dataset, tmp_path, 1, shuffle=False, prefetch=8, transform=count_tokens)
    loader.start(0, None)
    try:
        assert loader.fetch_batch().records == [10]
        assert configured.wait(60)
        if is_forked:
            process = multiprocessing.Process(target=call_tokenizer, daemon=True)
            process.start()
            process.join(60)
            assert process.exitcode == 0
        else:
            call_tokenizer()
        called.set()
        assert loader.fetch_batch().records == [10]
    finally:
        loader.close()


@pytest.mark.parametrize("is_packed", [False, True])
def test_padding_side_of_an_evaluation_does_not_reach_a_batch(is_packed):
    from tokenizers import Tokenizer, models
    from transformers import PreTrainedTokenizerFast

    def encode_record(record, rng=None):
        time.sleep(0.002)
        return tokenizer.encode("word", padding="max_length", max_length=2)

    backend = Tokenizer(models.WordLevel({"pad": 0, "word": 1}, unk_token="word"))
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend, pad_token="pad")
    dataset = GeneratedDataset(list, record_count=6)
    loader = Loader(dataset, 1, transform=encode_record)
    if is_packed:
        loader = Loader(PackedDataset(dataset, 2, encode_record, pad_token=0), 1)
    records = []
    for batch in loader:
        records += map(list, batch.records)
        tokenizer.padding_side = "left"
        time.sleep(0.02)  # Another thread would encode the later records.
        tokenizer.padding_side = "right"
    assert records == [[1, 0]] * 6


@dataclasses.dataclass(frozen=True)
class Row:
    value: object


class Sample:
    def __init__(self, value):
        self.value = value


def read_two_epochs(row, transform):
    dataset = GeneratedDataset(lambda ids: [row for _ in ids], record_count=1)
    return [batch.records[0] for batch in Loader(dataset, 1, epochs=2, transform=transform)]


def increment_value(record, rng):
    value = record.value if hasattr(record, "value") else record[0]
    value[0] += 1
    return int(value[0])


@pytest.mark.parametrize(
    "create_value",
    [
        lambda: [0],
        lambda: {0: 0},
        lambda: np.zeros(1),
        lambda: np.zeros(1, [("count", int)])[0],
        lambda: pytest.importorskip("torch").zeros(1),
    ],
)
def test_transform_gets_the_original_record_in_each_epoch(create_value):
    value = create_value()
    rows = [cls({0: value}) for cls in (dict, OrderedDict, UserDict)] + [[value], (value,)]
    rows += [cls(value=value) for cls in (Row, SimpleNamespace, namedtuple("Pair", "value"))]
    for row in rows:
        assert read_two_epochs(row, increment_value) == [1, 1]
        assert read_two_epochs(row, lambda record, _: type(record)) == [type(row)] * 2
    assert read_two_epochs(value, lambda record, rng: increment_value([record], rng)) == [1, 1]


def test_write_to_another_object_is_refused():
    with pytest.raises(UsageError, match=r"has modified a Sample.*copy\.deepcopy"):
        read_two_epochs(Sample([0]), increment_value)
    results = read_two_epochs(Sample([0]), lambda row, _: increment_value(copy.deepcopy(row), _))
    assert results == [1, 1]


def test_other_objects_may_be_read():
    image_module = pytest.importorskip("PIL.Image")
    image_module.new("L", (2, 2), 7).save(file := io.BytesIO(), "PNG")
    row = Path("a") / "b.png", datetime.date(2020, 1, 2), image_module.open(file), Sample(3)

    def read_fields(record, rng):
        path, date, image, sample = record
        return str(path), path.stem, date.day, image.convert("RGB").getpixel((0, 0)), sample.value

    assert read_two_epochs(row, read_fields) == [("a/b.png", "b", 2, (7, 7, 7), 3)] * 2


def test_read_only_array_is_not_copied():
    row = np.frombuffer(bytes(8))
    assert read_two_epochs(row, lambda record, _: record is row) == [True, True]


def test_tokenize_gets_the_original_record_in_each_epoch():
    def append_separator(record):
        record.append(0)
        return record

    rows = [[1], [2]]
    dataset = GeneratedDataset(lambda ids: [rows[index] for index in ids], record_count=2)
    packed = PackedDataset(dataset, 8, append_separator, pad_token=9)
    batches = [batch.records.tolist() for batch in Loader(packed, 1, epochs=2, shuffle=False)]
    assert batches == [[[1, 0, 2, 0] * 2]]


def test_step_gets_the_original_record_in_each_epoch():
    rows = [[0]]
    for batch in Loader(GeneratedDataset(lambda ids: rows, record_count=1), 1, epochs=2):
        assert increment_value(batch.records, None) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="transform_mutates_dataset_rows")
def test_step_gets_the_original_object_of_another_class_in_each_epoch():
    rows = [Sample([0])]
    for batch in Loader(GeneratedDataset(lambda ids: rows, record_count=1), 1, epochs=2):
        assert increment_value(batch.records[0], None) == 1


def test_step_gets_the_original_object_although_it_compares_by_value():
    class ComparableSample(Sample):
        def __eq__(self, other):
            return self.value == other.value

    rows = [(ComparableSample([0]), Sample([0]))]
    (batch,) = Loader(GeneratedDataset(lambda ids: rows, record_count=1), 1, epochs=1)
    assert list(map(id, batch.records[0])) == list(map(id, rows[0]))


def test_step_writes_to_the_records_that_the_state_holds(monkeypatch):
    rows, counts = [{0: 0}], np.zeros((2, 1))
    is_state_object = {id(rows[0]), id(counts)}.__contains__
    monkeypatch.setattr(record_copies, "_is_state_object", lambda value: is_state_object(id(value)))
    dataset = GeneratedDataset(lambda ids: [(rows[0], counts[1])], record_count=1)
    for batch in Loader(dataset, 1, epochs=2):
        for value in batch.records[0]:
            value[0] += 1
    assert (rows, counts.tolist()) == ([{0: 2}], [[0], [2]])


def test_step_of_a_stored_job_gets_the_objects_of_its_dataset(monkeypatch):
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "4")
    rows = [[0]]
    for batch in Loader(GeneratedDataset(lambda ids: rows, record_count=1), 1):
        assert batch.records[0] is rows[0]
