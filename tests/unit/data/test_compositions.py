"""Mixing and packing, with real collectives between threads."""

import json
import math
import random
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.data import GeneratedDataset, Loader, MixedDataset, PackedDataset
from stepmark.errors import DataError, MismatchError, UsageError
from tests.unit.data.support import ThreadGroup, create_context, open_loader

PAD, SEPARATOR = -1, -2
property_settings = settings(derandomize=True, deadline=None, max_examples=30)


def create_numbers(count, first=0):
    return GeneratedDataset(lambda ids: ids + first, record_count=count)


def create_documents(lengths, first=0):
    """Every token is unique."""
    documents = np.split(first + np.arange(sum(lengths)), np.cumsum(lengths)[:-1])
    return GeneratedDataset(lambda ids: [documents[i] for i in ids], record_count=len(lengths))


def read_with_resumes(dataset, world_size, batch_size, **options):
    """Return [(epoch, ids, records) of each rank] of each step, and check resumes against it."""

    def read_rank(context):
        def read_from(step, cursor):
            loader = Loader(dataset, batch_size, **options)
            loader.open(context)
            loader.start(step, json.loads(cursor))
            while step < loader.get_step_count():
                batch, step = loader.fetch_batch(), step + 1
                yield (
                    batch.epoch,
                    batch.ids.tolist(),
                    batch.records.tolist(),
                    json.dumps(loader.get_cursor()),
                )
            loader.close()

        batches = list(read_from(0, "null"))
        steps = sorted({*range(1, len(batches), 1 + len(batches) // 4), len(batches)} - {0})
        return batches, {step: list(read_from(step, batches[step - 1][3])) for step in steps}

    results = ThreadGroup([Path()] * world_size).run_ranks(read_rank)
    for batches, resumed in results:
        assert resumed == {step: batches[step:] for step in resumed}
    steps = list(zip(*([batch[:3] for batch in batches] for batches, _ in results), strict=True))
    assert all(len({epoch for epoch, _, _ in step}) == 1 for step in steps)
    return steps


@property_settings
@given(
    parts=st.lists(
        st.tuples(st.integers(1, 20), st.sampled_from([1, 3, 0.7, math.pi])), min_size=1, max_size=4
    ),
    world_size=st.integers(1, 4),
    batch_size=st.integers(1, 9),
)
def test_mix_repeats_a_dataset_only_once_it_is_exhausted(parts, world_size, batch_size):
    sizes, weights = zip(*parts, strict=True)
    mix = MixedDataset([create_numbers(size, 100 * i) for i, size in enumerate(sizes)], weights)
    use_counts = [np.zeros(size, int) for size in sizes]
    for step in read_with_resumes(mix, world_size, batch_size, epochs=2):
        assert step[0][0] == min(counts.min() for counts in use_counts) < 2
        for _, ids, records in step:
            assert len(ids) == batch_size
            for mixed_id, record in zip(ids, records, strict=True):
                record_id, index = divmod(mixed_id, len(sizes))
                assert record == 100 * index + record_id
                use_counts[index][record_id] += 1
        assert all(np.ptp(counts) <= 1 for counts in use_counts)
    assert min(counts.min() for counts in use_counts) >= 2


@pytest.mark.parametrize("weights", [[3, 1], [0.99, 0.01], [math.pi, math.e, 0.1]])
def test_one_step_of_many_ranks_follows_the_weights_at_any_position(weights):
    mix, ids = MixedDataset([create_numbers(1000)] * len(weights), weights), []
    for rank in range(100):
        loader = Loader(mix, 2, epochs=None, prefetch=0)
        loader.open(create_context("", rank, 100))
        loader.start(10**12, None)
        ids += loader.fetch_batch().ids.tolist()
    counts = np.bincount(np.array(ids) % len(weights), minlength=len(weights))
    assert counts == pytest.approx(200 * np.array(weights) / sum(weights), abs=6)


def test_nested_mix_multiplies_the_weights():
    inner = MixedDataset([create_numbers(30), create_numbers(10, 100)], [3, 1])
    [batch] = Loader(MixedDataset([inner, create_numbers(40, 200)], [1, 1]), 80)
    assert sorted(batch.records) == [*range(30), *range(100, 110), *range(200, 240)]


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (lambda ids: ids, lambda ids: list(map(str, ids)), [0, "0", 1, "1"]),
        (lambda ids: {"x": ids}, lambda ids: (ids, -ids), [{"x": 0}, (0, 0), {"x": 1}, (1, -1)]),
        (lambda ids: {"x": list(ids)}, lambda ids: {"x": -ids}, {"x": [0, 0, 1, -1]}),
        (lambda ids: (list(ids),), lambda ids: (-ids,), ([0, 0, 1, -1],)),
    ],
)
def test_mix_keeps_a_form_that_all_records_share(first, second, expected):
    datasets = [GeneratedDataset(generate, record_count=2) for generate in (first, second)]
    [batch] = Loader(MixedDataset(datasets, [1, 1]), 4, shuffle=False)
    assert batch.records == expected


def test_transform_has_a_new_generator_for_each_repetition():
    mix = MixedDataset([create_numbers(2), create_numbers(10)], [1, 1])
    [batch] = Loader(mix, 20, transform=lambda record, rng: rng.random())
    assert len(set(batch.records)) == 20


@property_settings
@given(
    lengths=st.lists(st.sampled_from([0, 1, 3, 4, 8, 40]), min_size=1, max_size=12),
    sequence_length=st.integers(1, 9),
    world_size=st.integers(1, 4),
    batch_size=st.integers(1, 4),
    epochs=st.integers(1, 2),
)
def test_packing_uses_every_token_once_in_each_epoch(
    lengths, sequence_length, world_size, batch_size, epochs
):
    packed = PackedDataset(
        create_documents(lengths), sequence_length, separator_token=SEPARATOR, pad_token=PAD
    )
    steps = read_with_resumes(packed, world_size, batch_size, epochs=epochs)
    assert all(any(ids for _, ids, _ in step) for step in steps)
    counts = Counter()
    for batches in zip(*steps, strict=True):
        tokens = [token for _, _, rows in batches for row in rows for token in row]
        assert PAD not in tokens[: len(tokens) - sequence_length + 1]
        assert all(
            tokens[i + 1] in (token + 1, SEPARATOR) for i, token in enumerate(tokens) if token >= 0
        )
        counts.update(token for token in tokens if token >= 0)
    assert counts == dict.fromkeys(range(sum(lengths)), epochs)


@pytest.mark.parametrize("is_packed_first", [False, True])
def test_endless_packed_mix_has_full_batches(is_packed_first):
    datasets = [create_documents([5, 20, 1] * 30), create_documents([2, 3], first=1000)]
    dataset = PackedDataset(MixedDataset(datasets, [3, 1]), 4)
    if is_packed_first:
        dataset = MixedDataset([PackedDataset(documents, 4) for documents in datasets], [3, 1])
    steps = read_with_resumes(dataset, 3, 2, epochs=None, max_steps=20)
    tokens = np.array([[rows for _, _, rows in step] for step in steps])
    assert tokens.shape == (20, 3, 2, 4)
    assert np.bincount(tokens[tokens < 1000]).max() == 1
    assert ((tokens < 1000).mean() == 0.75) == is_packed_first


def test_remainder_is_used_when_the_job_is_extended():
    packed = PackedDataset(create_documents([2, 3]), 3, drop_remainder=True)
    loader = open_loader(packed, "", shuffle=False)
    loader.start(0, None)
    assert loader.fetch_batch().records.tolist() == [[0, 1, 2]]
    assert loader.get_step_count() == 1
    extended = open_loader(packed, "", shuffle=False, epochs=2)
    extended.start(1, loader.get_cursor())
    assert extended.fetch_batch().records.tolist() == [[3, 4, 0], [1, 2, 3]]
    loader.close()
    extended.close()


def test_changed_tokenizer_is_refused_on_resume():
    documents = create_documents([10])
    loader = open_loader(PackedDataset(documents, 3), "", 1, epochs=None, prefetch=0)
    loader.start(0, None)
    loader.fetch_batch()
    changed = open_loader(PackedDataset(documents, 3, np.negative), "", 1, epochs=None)
    with pytest.raises(MismatchError, match="tokenize has changed"):
        changed.start(1, loader.get_cursor())


@pytest.mark.parametrize(
    ("tokenize", "error_type", "message"),
    [
        (lambda record: {"input_ids": [1]}, DataError, "record id 0 gave {'input_ids'"),
        (lambda record: [1.5], DataError, "flat sequence of integers"),
        (lambda record: np.ones((1, 3), int), DataError, "flat sequence of integers"),
        (lambda record: "text", DataError, "flat sequence of integers"),
        (lambda record: [], DataError, "no tokens"),
        (lambda record: [random.getrandbits(60)], UsageError, "deterministic"),
    ],
)
def test_invalid_tokenizer_is_rejected(tokenize, error_type, message):
    with pytest.raises(error_type, match=message):
        next(
            iter(
                Loader(
                    PackedDataset(create_numbers(99), 4, tokenize), 1, epochs=None, shuffle=False
                )
            )
        )


@pytest.mark.parametrize(
    ("create", "message"),
    [
        (lambda data: MixedDataset([data], [1, 2]), "one positive number"),
        (lambda data: MixedDataset([data], [math.nan]), "one positive number"),
        (lambda data: MixedDataset([data, data], [1, 1e-9]), "at least 1e-05"),
        (lambda data: MixedDataset(["a.jsonl"], [1]), "got str"),
        (lambda data: Loader(PackedDataset(data, 4), 1), "pad_token or drop_remainder"),
        (lambda data: Loader(PackedDataset(data, 4), 1, skip_steps=1), "skip_steps=1"),
        (lambda data: Loader(MixedDataset([PackedDataset(data, 4)], [1]), 1), "epochs=None"),
    ],
)
def test_invalid_arguments_are_rejected(create, message):
    with pytest.raises(UsageError, match=message):
        create(create_numbers(5))


def test_unshuffled_stream_without_tokens_is_left_out(tmp_path):
    def create_loader(tokenize):
        packed = PackedDataset(create_numbers(4), 1, tokenize)
        options = {"global_batch_size": 4, "shuffle": False, "epochs": None, "max_steps": 1200}
        (loader := Loader(packed, **options)).open(create_context(tmp_path))
        return loader

    loader, resumed = (create_loader(lambda number: [number] * int(number != 2)) for _ in "ab")
    loader.start(0, None)
    for step in range(1100):
        batch = loader.fetch_batch()
        assert (batch.epoch, batch.records.tolist()) == (step, [[0], [1], [3]])
    resumed.start(1100, loader.get_cursor())
    assert resumed.fetch_batch().ids.tolist() == loader.fetch_batch().ids.tolist()
    assert resumed.get_cursor() == loader.get_cursor()
    with pytest.raises(DataError, match="no tokens"):
        create_loader(lambda number: []).start(0, None)
