"""The order and the epoch length of a mix."""

import hashlib
import itertools
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.data import Loader, MixedDataset, PackedDataset, opening
from stepmark.data.order import sampler_version
from stepmark.data.order.mix_schedule import AccumulatorSchedule, TableSchedule
from stepmark.errors import MismatchError
from tests.unit.data.support import create_context, read_batches
from tests.unit.data.test_compositions import create_documents, create_numbers


def assert_independent(orders):
    for first, second in itertools.combinations(orders, 2):
        assert sorted(first) == sorted(second) == list(range(1000))
        assert (first == second).sum() < 10


def test_datasets_of_equal_size_have_independent_orders():
    [batch] = Loader(MixedDataset([create_numbers(1000)] * 2, [1, 1]), 2000)
    assert_independent([batch.records[batch.ids % 2 == index] for index in range(2)])


def test_datasets_in_different_packed_mixes_have_independent_orders():
    first, second, third = (create_documents([1] * 1000, 1000 * index) for index in range(3))
    packed = [PackedDataset(MixedDataset([first, second], [1, 1]), 1), PackedDataset(third, 1)]
    [batch] = Loader(MixedDataset(packed, [2, 1]), 3000, epochs=None, max_steps=1)
    assert_independent([batch.records[batch.records // 1000 == i] % 1000 for i in range(3)])


@pytest.mark.parametrize("world_size", [1, 4, 512])
@pytest.mark.parametrize(
    "sizes",
    [[300_007, 7, 100_003], [300_007, 7, 5, 11, 100_003], [8_000_000_011, 100_003, 999_899_999]],
)
def test_epoch_of_a_mix_weighted_by_size_has_the_sum_of_the_sizes(sizes, world_size):
    loader = Loader(MixedDataset(map(create_numbers, sizes), sizes), 1)
    loader.open(create_context("", 0, world_size))
    excess_count = loader.get_step_count() * world_size - sum(sizes)
    assert 0 <= excess_count <= 2 * (world_size - 1)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    schedule_type=st.sampled_from([AccumulatorSchedule, TableSchedule]),
    weights=st.lists(st.floats(0.01, 10), min_size=1, max_size=12),
    world_size=st.integers(1, 5),
    start=st.sampled_from([0, 251_990, 10**13]),
)
def test_counts_and_positions_agree_with_the_enumeration(schedule_type, weights, world_size, start):
    shares, rank = [weight / sum(weights) for weight in weights], world_size - 1
    schedule = schedule_type(shares, rank, world_size)
    counts = [schedule.count_records(i, start * world_size)[rank] for i in range(len(shares))]
    for position, dataset in enumerate(schedule.get_datasets(start, 30).tolist(), start):
        global_position = position * world_size + rank
        assert schedule.locate_record(dataset, int(counts[dataset])) == global_position
        counts[dataset] += 1
        counts_after = schedule.count_records(dataset, global_position + 1)
        assert counts_after[rank] == counts[dataset]
        assert schedule.find_end({dataset: int(counts_after.sum())}) == global_position + 1
        all_counts = [schedule.count_records(i, global_position) for i in range(len(shares))]
        assert np.array_equal(schedule.count_all_records(global_position), all_counts)
    datasets, totals = list(range(len(shares))), np.sum(all_counts, axis=1).tolist()
    assert np.array_equal(schedule.divide_records(datasets, totals), all_counts)


def test_mix_order_of_sampler_version_2_is_unchanged():
    loader = Loader(MixedDataset(map(create_numbers, [900, 7, 5000]), [3, 0.1, 2]), 10_000, seed=7)
    loader.open(replace(create_context("", 2, 5), sampler_version=2))
    ids = np.array(read_batches(loader)[0][2], "<i8")
    assert hashlib.sha256(ids).hexdigest()[:16] == "9bae51d547370545"


def test_large_batch_equals_its_parts():
    schedule = AccumulatorSchedule([0.4, 0.35, 0.25], 1, 3)
    parts = [schedule.get_datasets(start, 1000) for start in range(0, 300_000, 1000)]
    assert np.array_equal(schedule.get_datasets(0, 300_000), np.concatenate(parts))


def test_fingerprint_distinguishes_the_weights_that_the_schedule_does():
    def compute_fingerprint(weights, version=2):
        loader = Loader(MixedDataset([create_numbers(5)] * 2, weights), 1)
        loader.open(replace(create_context(""), sampler_version=version))
        return loader.get_fingerprint()["dataset"]

    assert compute_fingerprint([3, 1]) == compute_fingerprint([0.3, 0.1])
    assert compute_fingerprint([3, 1]) != compute_fingerprint([3, 1 + 1e-9])
    assert compute_fingerprint([3, 1], 1) == compute_fingerprint([3, 1 + 1e-9], 1)


def test_mix_that_was_read_before_the_version_is_known_must_have_that_version(monkeypatch):
    monkeypatch.setattr(sampler_version, "used_versions", set())
    monkeypatch.setattr(opening, "used_versions", sampler_version.used_versions)
    monkeypatch.setenv("STEPMARK_SAMPLER_VERSION", "1")
    list(Loader(MixedDataset([create_numbers(5)] * 2, [1, 1]), 10))
    sampler_version.select_sampler_version({})
    with pytest.raises(MismatchError, match="set STEPMARK_SAMPLER_VERSION=2"):
        sampler_version.select_sampler_version(None)
    with pytest.raises(MismatchError, match="sampler_version '99'; this release supports 1 to"):
        sampler_version.select_sampler_version({"sampler_version": "99"})
