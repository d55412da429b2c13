"""The loader's lifecycle, prefetch, transforms and argument checks."""

import subprocess
import sys
import threading
import time

import numpy as np
import pytest

from stepmark.data import GeneratedDataset, Loader
from stepmark.errors import DataError, MismatchError, UsageError
from tests.unit.data.support import create_context, open_loader, read_batches, read_records

DATASET = GeneratedDataset(np.ndarray.tolist, record_count=200, shard_count=3)


def wait_for_prefetch(loader, expected_count):
    while loader.prefetched_count < expected_count:
        time.sleep(0.001)


def test_cursor_excludes_the_prefetched_batches(tmp_path):
    generated = []
    dataset = GeneratedDataset(lambda ids: generated.append(ids), record_count=200)
    loader = open_loader(dataset, tmp_path, prefetch=8)
    assert loader.get_cursor() is None
    loader.start(0, None)
    for _ in range(3):
        loader.fetch_batch()
    wait_for_prefetch(loader, 8)
    cursor = loader.get_cursor()
    loader.close()
    assert (len(generated), loader.prefetched_count) == (3 + 8, 0)

    loader = open_loader(dataset, tmp_path)
    loader.start(3, cursor)
    assert loader.fetch_batch().ids.tolist() == generated[3].tolist()
    with pytest.raises(MismatchError, match="cursor 3 does not match step 4"):
        open_loader(dataset, tmp_path).start(4, cursor)
    loader.close()


@pytest.mark.parametrize("attribute", ["step", "epoch", "ids", "records"])
@pytest.mark.parametrize("method", ["fetch_batch", "close"])
def test_stale_batch_cannot_be_read(tmp_path, attribute, method):
    loader = open_loader(DATASET, tmp_path)
    loader.start(0, None)
    batch = loader.fetch_batch()
    getattr(loader, method)()
    with pytest.raises(UsageError, match=f"batch.{attribute} of step 0"):
        getattr(batch, attribute)
    loader.close()


def test_calls_out_of_sequence_are_rejected(tmp_path):
    loader = Loader(DATASET, 200)
    with pytest.raises(UsageError, match="not open"):
        loader.start(0, None)
    loader.open(create_context(tmp_path))
    with pytest.raises(UsageError, match="before start"):
        loader.fetch_batch()
    with pytest.raises(MismatchError, match="cannot start at step 2: the loader has 1 steps"):
        loader.start(2, None)
    loader.start(1, 1)
    with pytest.raises(UsageError, match="after all 1 steps"):
        loader.fetch_batch()


def test_skip_steps_and_max_steps_select_a_range(tmp_path):
    batches = read_batches(open_loader(DATASET, tmp_path, epochs=2))
    selected = read_batches(
        open_loader(DATASET, tmp_path, epochs=2, skip_steps=27, skip_world_size=1, max_steps=5)
    )
    assert selected == [(step, *batch[1:]) for step, batch in enumerate(batches[27:32])]
    with pytest.raises(UsageError, match="skip_steps=30 exceeds the 29 steps"):
        open_loader(DATASET, tmp_path, skip_steps=30, skip_world_size=1)


@pytest.mark.parametrize(
    ("options", "expected_keys"),
    [
        ({"seed": 1}, ["seed"]),
        ({"batch_size": 8}, ["batch_size"]),
        ({"shuffle": False}, ["shuffle"]),
        ({"shuffle_blocks": 2}, ["shuffle_blocks"]),
        ({"skip_steps": 1, "skip_world_size": 1}, ["skip_steps"]),
        ({"dataset": GeneratedDataset(len, shard_sizes=[66, 67, 67])}, ["dataset"]),
        ({"dataset": GeneratedDataset(len, shard_sizes=[67, 67, 66], version="2")}, ["dataset"]),
        ({"epochs": 3, "prefetch": 1, "max_steps": 2}, []),
    ],
)
def test_fingerprint_names_what_changes_the_order(tmp_path, options, expected_keys):
    original = open_loader(DATASET, tmp_path).get_fingerprint()
    changed = open_loader(**{"dataset": DATASET, **options}, cache_directory=tmp_path)
    differences = changed.get_fingerprint().items() - original.items()
    assert [key for key, _ in differences] == expected_keys


def test_transform_randomness_depends_only_on_seed_epoch_and_id(tmp_path):
    def draw_values(**options):
        loader = open_loader(DATASET, tmp_path, epochs=2, transform=lambda _, rng: rng, **options)
        return {
            (epoch, record_id): rng.random()
            for _, epoch, ids, generators in read_batches(loader)
            for record_id, rng in zip(ids, generators, strict=True)
        }

    values = draw_values()
    assert values == draw_values(batch_size=50, shuffle=False, prefetch=0)
    assert len({*values.values(), *draw_values(seed=1).values()}) == 800
    assert 0.45 < np.mean(list(values.values())) < 0.55


@pytest.mark.parametrize("prefetch", [None, 0, 8])
def test_transform_error_is_raised_at_its_step_and_never_skipped(tmp_path, prefetch):
    loader = open_loader(
        DATASET, tmp_path, shuffle=False, prefetch=prefetch, transform=lambda x, _: 1 / (x - 15)
    )
    loader.start(0, None)
    assert [loader.fetch_batch().step for _ in range(2)] == [0, 1]
    for _ in range(2):
        with pytest.raises(ZeroDivisionError, match="record id 15, epoch 0"):
            loader.fetch_batch()
    assert loader.get_cursor()["step"] == 2


def test_close_does_not_wait_for_a_blocked_transform(tmp_path):
    entered, released = threading.Event(), threading.Event()
    threads = []

    def block_transform(record, rng):
        threads.append(threading.current_thread())
        entered.set()
        released.wait()

    loader = open_loader(DATASET, tmp_path, prefetch=8, transform=block_transform)
    loader.start(1, None)
    entered.wait()
    loader.close()
    released.set()
    threads[0].join()
    assert len(threads) == 1


def test_user_dataset_needs_only_the_protocol(tmp_path):
    class Letters:
        def get_shard_sizes(self):
            return [2, 0, 3]

        def get_fingerprint(self):
            return "letters"

        def read_records(self, ids):
            return ["abcde"[index] for index in ids]

    assert sorted(read_records(Letters(), tmp_path)) == list(enumerate("abcde"))


@pytest.mark.parametrize(
    ("create", "message"),
    [
        (lambda: Loader(DATASET, 0), "batch_size must be at least 1, got 0"),
        (lambda: Loader(DATASET, 1.5), "batch_size must be an integer"),
        (lambda: Loader(DATASET, 1, seed=None), "seed must be an integer"),
        (lambda: Loader(DATASET, 1, transform=3), "transform must be a function"),
        (lambda: Loader("data/*.jsonl", 1), "got str"),
        (lambda: GeneratedDataset(len), "record_count must be an integer"),
        (lambda: GeneratedDataset(len, record_count=2**50), "record_count must be at most"),
        (lambda: GeneratedDataset(len, shard_sizes=[1, -2]), r"shard_sizes\[1\] must be at least"),
        (lambda: GeneratedDataset(len, shard_sizes=[1.5]), "dtype float64"),
        (lambda: GeneratedDataset(len, shard_sizes=[1], record_count=1), "cannot be combined"),
    ],
)
def test_invalid_arguments_are_named(create, message):
    with pytest.raises(UsageError, match=message):
        create()


def test_dataset_without_records_is_an_error(tmp_path):
    with pytest.raises(DataError, match="no records"):
        open_loader(GeneratedDataset(len, shard_sizes=[0, 0]), tmp_path)


def test_import_does_not_load_optional_libraries():
    code = "import sys, stepmark.data; print({'pyarrow', 'fsspec'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"
