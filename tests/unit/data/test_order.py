"""The record order: exactly-once delivery, seeking, stability and mixing."""

import hashlib
import math
import tracemalloc

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from stepmark.data import GeneratedDataset, Loader
from stepmark.data.order.permutation import compute_permutation, derive_key
from tests.unit.data.support import create_context, open_loader, read_batches

shard_size_lists = st.lists(
    st.sampled_from([0, 1]) | st.integers(0, 40) | st.integers(1000, 5000), min_size=1, max_size=12
).filter(any)


def read_ids(dataset, **options):
    batches = read_batches(open_loader(dataset, "unused", batch_size=4096, **options))
    return np.concatenate([batch[2] for batch in batches])


@settings(derandomize=True, deadline=None, max_examples=80)
@given(
    shard_sizes=shard_size_lists,
    world_size=st.integers(1, 9),
    batch_size=st.integers(1, 5) | st.integers(100, 3000),
    seed=st.integers(0, 2**64),
    shuffle=st.booleans(),
    shuffle_blocks=st.none() | st.integers(1, 3),
    resume_fraction=st.floats(0, 1),
)
@example([0, 1, 0], 8, 4, 0, True, None, 0.5)
@example([1, 5000, 0, 1], 3, 100, 0, True, 1, 0.5)
def test_each_epoch_applies_each_record_once_and_resumes_identically(
    shard_sizes, world_size, batch_size, seed, shuffle, shuffle_blocks, resume_fraction
):
    record_count = sum(shard_sizes)
    batch_size = max(batch_size, record_count // 300)
    steps_per_epoch = math.ceil(record_count / (world_size * batch_size))
    dataset = GeneratedDataset(lambda ids: (ids * 3).tolist(), shard_sizes=shard_sizes)
    ids_by_epoch = [[], []]
    for rank in range(world_size):
        loader = Loader(dataset, batch_size, seed, 2, 0, shuffle, shuffle_blocks=shuffle_blocks)
        loader.open(create_context("unused", rank, world_size))
        batches = read_batches(loader)
        assert [batch[0] for batch in batches] == list(range(2 * steps_per_epoch))
        for step, epoch, ids, records in batches:
            assert epoch == step // steps_per_epoch
            assert records == [record_id * 3 for record_id in ids]
            assert len(ids) == batch_size or (step + 1) % steps_per_epoch == 0
            ids_by_epoch[epoch] += ids
        resume_step = round(resume_fraction * len(batches))
        assert read_batches(loader, resume_step) == batches[resume_step:]
    for ids in ids_by_epoch:
        assert (sorted(ids) if shuffle else ids) == list(range(record_count))


@pytest.mark.parametrize("size", [0, 1, 2, 255, 256, 1000])
def test_permutation_equals_its_definition_in_python_integers(size):
    key = derive_key("blocks", 7, 0)

    def compute_sort_key(index):
        value = (key + index * 0x9E3779B97F4A7C15) % 2**64
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
        return (value ^ value >> 31) >> size.bit_length(), index

    assert compute_permutation(size, key).tolist() == sorted(range(size), key=compute_sort_key)


@pytest.mark.parametrize("version", ["1", "2"])
def test_order_of_each_sampler_version_is_unchanged(monkeypatch, version):
    monkeypatch.setenv("STEPMARK_SAMPLER_VERSION", version)
    dataset = GeneratedDataset(np.copy, shard_sizes=[70_000, 0, 1, 90_000])
    ids = read_ids(dataset, seed=7, epochs=2)
    assert open_loader(dataset, "unused").get_fingerprint()["sampler_version"] == version
    assert hashlib.sha256(ids.astype("<i8").tobytes()).hexdigest()[:16] == "88c81537940f97f1"


def test_batches_mix_shards_and_change_with_seed_and_epoch():
    dataset = GeneratedDataset(np.copy, record_count=400_000, shard_count=100)
    first_epoch, second_epoch = read_ids(dataset, seed=1, epochs=2).reshape(2, -1)
    for other in (np.arange(400_000), second_epoch, read_ids(dataset, seed=2)):
        assert abs(np.corrcoef(first_epoch, other)[0, 1]) < 0.15
        assert np.mean(first_epoch == other) < 0.001
    assert np.mean(np.abs(np.diff(first_epoch)) == 1) < 0.001
    assert min(len(set(batch // 4000)) for batch in first_epoch.reshape(-1, 250)) >= 30


def test_last_step_of_nine_billion_records_needs_little_memory():
    dataset = GeneratedDataset(np.copy, record_count=9 * 10**9, shard_count=20_000)
    step_count = math.ceil(9 * 10**9 / (512 * 256))
    loader = Loader(dataset, 256, seed=7)
    tracemalloc.start()
    try:
        loader.open(create_context("unused", 511, 512))
        [(step, _, ids, _)] = read_batches(loader, step_count - 1)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 50e6
    assert step == step_count - 1
    assert len(set(ids)) == 9 * 10**9 // 512 % 256
    assert 2**32 < max(ids) < 9 * 10**9
