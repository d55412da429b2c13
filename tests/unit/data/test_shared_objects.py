"""Objects that a transform shares with the steps or with its dataset."""

import multiprocessing
import threading

import numpy as np
import pytest

from stepmark.data import GeneratedDataset
from tests.unit.data.support import open_loader, read_batches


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
    loader = open_loader(dataset, tmp_path, 1, shuffle=False, transform=count_tokens)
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


def assign_field(record, rng):
    record[0] = record[0] + 1
    return int(record[0][0])


def write_to_array(record, rng):
    record[0] += 1
    return int(record[0][0])


@pytest.mark.parametrize("create_record", [lambda value: {0: value}, lambda value: [value]])
@pytest.mark.parametrize(
    "transform",
    [
        assign_field,
        pytest.param(
            write_to_array,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="transform_mutates_dataset_rows"
            ),
        ),
    ],
)
def test_transform_gets_the_original_record_in_each_epoch(tmp_path, create_record, transform):
    rows = [create_record(np.zeros(1)) for _ in range(4)]
    dataset = GeneratedDataset(lambda ids: [rows[index] for index in ids], record_count=4)
    batches = read_batches(open_loader(dataset, tmp_path, 4, epochs=2, transform=transform))
    assert [records for *_, records in batches] == [[1] * 4] * 2
