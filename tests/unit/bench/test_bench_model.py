"""The synthetic job's definition, and whether its checks notice wrong results."""

import zlib
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from stepmark.bench import workload
from stepmark.bench.arrays import StateArrays
from stepmark.bench.demo import count_applied_ids
from stepmark.bench.model import compute_expected_output, describe_difference
from stepmark.bench.pinning import plan_cores
from stepmark.bench.spec import JobSpec, format_spec, parse_spec
from stepmark.errors import UsageError

SPEC = JobSpec(
    steps=4, state_mb=0.2, hash_rounds=1, exchange_mb=0.001, records=1000, shards=9, batch_size=100
)
KEY = workload.derive_key(bytes(32))


def create_arrays(spec=SPEC, rank=0):
    arrays = StateArrays(spec, rank, 3)
    arrays.fill_arrays()
    return arrays


def test_spec_survives_its_argument_form():
    spec = replace(SPEC, near_end=True, frozen_fraction=0.25, seed=0, hash_rounds=0)
    assert parse_spec(format_spec(spec)) == spec


@pytest.mark.parametrize(
    ("args", "message"),
    [
        (["--state-mb", "nan"], "state_mb=nan"),
        (["--steps", "0"], "steps=0"),
        (["--steps", "many"], "many"),
        (["--state"], "--state"),
    ],
)
def test_bad_job_arguments_are_named(args, message):
    with pytest.raises(UsageError, match=message):
        parse_spec(args)


def test_default_shards_are_skewed_and_hold_every_record():
    sizes = workload.create_dataset(JobSpec()).get_shard_sizes()
    assert (len(sizes), sizes.sum()) == (20_000, 9 * 10**9)
    assert sizes.max() > 20 * np.median(sizes)


def test_default_state_has_300_uneven_arrays():
    sizes = [array.nbytes for array in StateArrays(JobSpec(), 0, 1).dense]
    assert (len(sizes), sum(sizes)) == (300, 400 * 10**6)
    assert max(sizes) > 10 * np.median(sizes) > 100 * min(sizes)


def test_a_step_rewrites_every_byte_of_an_incompressible_state():
    arrays = create_arrays()
    before = np.concatenate(arrays.dense).view(np.uint8)
    arrays.apply_key(KEY)
    assert (np.concatenate(arrays.dense).view(np.uint8) != before).all()
    assert len(zlib.compress(before)) >= len(before) == 200_000


@pytest.mark.parametrize("name", ["frozen", "dense"])
def test_the_closed_form_finds_one_wrong_bit(name):
    arrays = create_arrays(replace(SPEC, frozen_fraction=0.4))
    arrays.apply_key(KEY)
    assert arrays.compare_words(KEY) == (25_000, 0)
    getattr(arrays, name)[-1][-1] ^= np.uint64(1)
    assert arrays.compare_words(KEY) == (24_999, 1)


def test_the_closed_form_finds_a_lost_step_and_another_ranks_state():
    arrays = create_arrays()
    assert arrays.compare_words(KEY) == (0, 25_000)
    arrays.dense = create_arrays(rank=1).dense
    assert arrays.compare_words(0) == (0, 25_000)


def test_state_skew_keeps_the_mean():
    spec = replace(SPEC, state_skew=0.5)
    sizes = [workload.count_state_words(spec, rank, 3) for rank in range(3)]
    assert sizes == [12_500, 25_000, 37_500]


@pytest.mark.parametrize(("records", "steps", "epochs"), [(1000, 4, 1), (1000, 8, 2), (2, 3, 3)])
def test_the_model_applies_each_record_once_per_epoch(records, steps, epochs):
    output = compute_expected_output(replace(SPEC, records=records, steps=steps, emit_ids=True), 3)
    assert count_applied_ids(output) == Counter(list(range(records)) * epochs)


def test_near_end_includes_the_last_short_batches():
    output = compute_expected_output(JobSpec(steps=2, hash_rounds=0, near_end=True), 2)
    assert b"rank=1 step=0 records=326 " in output
    assert f"rank=1 step=1 records={4_500_000_000 % 326} ".encode() in output


def test_a_lost_repeated_or_truncated_line_is_a_difference():
    expected = compute_expected_output(SPEC, 3)
    lines = expected.splitlines(keepends=True)
    assert describe_difference(expected, expected) is None
    assert "line 2 " in describe_difference(b"".join(lines[:1] + lines[2:]), expected)
    assert "line 3 " in describe_difference(b"".join(lines[:2] + lines[1:]), expected)
    assert "line 15 " in describe_difference(expected[:-1], expected)


def test_cores_are_planned_from_those_available(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {0, 2, 3, 4, 6, 7})
    plan = plan_cores(2, 2, 1, first_core=1)
    assert (plan.rank_cores, plan.storage_cores) == ([{2, 3}, {4, 6}], {7})
    assert plan_cores(2, 1, 0, 0).storage_cores == {0, 2}
    assert plan_cores(9, 0, 2, 0).rank_cores == [{0, 2, 3, 4}] * 9
    with pytest.raises(UsageError, match="need 7 cores, and 6 are available"):
        plan_cores(3, 2, 1, 0)
