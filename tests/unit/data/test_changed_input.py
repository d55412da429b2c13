"""A resume with other input applies each remaining record once, or is refused."""

import json
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from stepmark.data import BinaryDataset, GeneratedDataset, Loader, MixedDataset, PackedDataset
from stepmark.errors import MismatchError, UsageError
from tests.unit.data.support import ThreadGroup, simulate_process_restart
from tests.unit.data.test_compositions import create_documents, create_numbers, property_settings

REFUSAL = "would skip some records and repeat others.*--allow-change order: it starts epoch"


@dataclass
class Job:
    """Each call of run_steps is a launch for which every changed fingerprint is accepted."""

    world_size: int = 3
    cache_directory: Path = Path()

    def __post_init__(self):
        self.step, self.fingerprint, self.cursors = 0, {}, [None] * self.world_size

    def run_steps(self, dataset, batch_size, accepted_changes=(), **options):
        """Return how often each record or token was applied."""

        def run_rank(context):
            loader, step, values = Loader(dataset, batch_size, **options), self.step, []
            changes = {"saved_fingerprint": self.fingerprint, "accepted_changes": accepted_changes}
            loader.open(replace(context, **changes))
            loader.start(step, self.cursors[context.rank])
            while step < loader.get_step_count():
                batch, step = loader.fetch_batch(), step + 1
                values += np.ravel(batch.records).tolist()
                self.epochs.add(batch.epoch)
            loader.close()
            return values, step, loader

        simulate_process_restart()
        self.epochs = set()
        results = ThreadGroup([self.cache_directory] * self.world_size).run_ranks(run_rank)
        values, steps, loaders = zip(*results, strict=True)
        [self.step], self.fingerprint = set(steps), loaders[0].get_fingerprint()
        self.cursors = [json.loads(json.dumps(loader.get_cursor())) for loader in loaders]
        return sum(map(Counter, values), Counter())


def create_mix(weights, size=4000):
    return MixedDataset([create_numbers(size), create_numbers(size, size)], weights)


def count_range(*arguments, repeat_count=1):
    return Counter(dict.fromkeys(range(*arguments), repeat_count))


def test_deleted_shard_is_refused_until_the_epoch_is_restarted(tmp_path, caplog):
    for index, ids in enumerate(np.arange(400_000).reshape(80, -1)):
        ids.tofile(tmp_path / f"{index:02}.bin")
    job, dataset = Job(4, tmp_path), BinaryDataset(tmp_path / "*.bin", 8, dtype=np.int64)
    applied = job.run_steps(dataset, 500, max_steps=100)
    (tmp_path / "79.bin").unlink()
    with pytest.raises(MismatchError, match=f"{REFUSAL} 0 .* repeats the up to 200000 "):
        job.run_steps(dataset, 500)
    first_half = job.run_steps(dataset, 500, ["order"], max_steps=200)
    assert "repeats the up to 200000 " in caplog.text
    assert len(applied & first_half) < 0.75 * len(applied)
    assert first_half + job.run_steps(dataset, 500, ["order"]) == count_range(395_000)


def test_other_weights_are_refused_until_the_epoch_is_restarted():
    job = Job(2)
    job.run_steps(create_mix([1, 1]), 100, epochs=2, max_steps=60)
    with pytest.raises(MismatchError, match=f"{REFUSAL} 1 "):
        job.run_steps(create_mix([3, 1]), 100, epochs=2)
    counts = job.run_steps(create_mix([3, 1]), 100, ["order"], epochs=2, max_steps=70)
    counts += job.run_steps(create_mix([3, 1]), 100, epochs=2)
    assert counts == count_range(4000, repeat_count=3) + count_range(4000, 8000)
    assert job.epochs == {1}


ORDER_CHANGES = [
    ([3000, 3000, 3000], {}),
    ([3000], {}),
    ([10], {}),
    ([2999, 3001], {}),
    ([3000, 3000], {"seed": 1}),
    ([3000, 3000], {"shuffle": False}),
    ([3000, 3000], {"shuffle_blocks": 2}),
]


@pytest.mark.parametrize(("shard_sizes", "options"), ORDER_CHANGES)
@pytest.mark.parametrize("step_count", [20, 21, 39])
def test_order_may_change_only_between_epochs(shard_sizes, options, step_count):
    job, changed = Job(), GeneratedDataset(np.copy, shard_sizes=shard_sizes)
    original = GeneratedDataset(np.copy, shard_sizes=[3000, 3000])
    job.run_steps(original, 100, epochs=3, max_steps=step_count)
    accepted_changes = ["order"] if step_count > 20 else []
    if accepted_changes:
        with pytest.raises(MismatchError, match=f"{REFUSAL} 1 "):
            job.run_steps(changed, 70, epochs=3, **options)
    counts = job.run_steps(changed, 70, accepted_changes, epochs=3, **options)
    assert counts == count_range(sum(shard_sizes), repeat_count=2)
    assert job.epochs == {1, 2}


def test_other_content_at_the_same_ids_continues_the_epoch():
    job = Job()
    counts = job.run_steps(create_numbers(100), 4, max_steps=3)
    counts += job.run_steps(GeneratedDataset(np.copy, record_count=100, version="2"), 4)
    assert counts == count_range(100)


@property_settings
@given(
    batch_sizes=st.lists(st.integers(1, 9), min_size=2, max_size=5),
    world_size=st.integers(1, 3),
    kind=st.sampled_from(["plain", "mixed", "packed"]),
)
def test_other_batch_size_continues_at_the_next_record(batch_sizes, world_size, kind):
    dataset = {
        "plain": create_numbers(50),
        "mixed": create_mix([1, 1], 25),
        "packed": PackedDataset(create_documents([7, 3] * 5), 2, pad_token=-1),
    }[kind]
    job, counts = Job(world_size), Counter()
    for batch_size in batch_sizes:
        counts += job.run_steps(dataset, batch_size, epochs=6, max_steps=job.step + 2)
    counts += job.run_steps(dataset, 1, epochs=6)
    del counts[-1]
    assert counts == count_range(50, repeat_count=6)


def test_mix_of_packed_datasets_continues_with_other_weights():
    datasets = [PackedDataset(create_documents([6] * 30, first), 2) for first in (0, 180)]
    job = Job()
    counts = job.run_steps(MixedDataset(datasets, [2, 1]), 3, epochs=None, max_steps=10)
    counts += job.run_steps(MixedDataset(datasets, [1, 2]), 3, epochs=None, max_steps=20)
    assert counts == count_range(360)


def test_packed_ranks_restart_the_lowest_of_their_epochs():
    job, packed = Job(2), PackedDataset(create_documents([4, 40]), 2, pad_token=-1)
    job.run_steps(packed, 1, epochs=3, shuffle=False, max_steps=25)
    assert [cursor["epoch"] for cursor in job.cursors] == [3, 1]
    counts = job.run_steps(packed, 1, ["order"], epochs=3, max_steps=30)
    counts += job.run_steps(packed, 1, epochs=3)
    assert counts == count_range(44, repeat_count=2)


def test_other_skip_steps_move_the_position_by_whole_batches():
    job, dataset = Job(1), create_numbers(10)
    job.run_steps(dataset, 2, shuffle=False, skip_steps=1, skip_world_size=1, max_steps=1)
    assert job.run_steps(
        dataset, 2, shuffle=False, skip_steps=2, skip_world_size=1, max_steps=2
    ) == count_range(6, 8)
    job.run_steps(dataset, 2, ["order"], skip_steps=2, skip_world_size=1, max_steps=3)
    with pytest.raises(MismatchError, match="skip_steps=0 instead of 2"):
        job.run_steps(dataset, 2)


@pytest.fixture
def stored_job():
    """Releases up to 0.2.0 saved only the step. This one is 24 records into epoch 1."""
    job = Job()
    job.applied = job.run_steps(create_numbers(60), 4, epochs=2, max_steps=7)
    job.cursors = [7] * job.world_size
    return job


def test_stored_cursor_continues_with_another_batch_size(stored_job):
    counts = stored_job.applied + stored_job.run_steps(create_numbers(60), 7, epochs=2)
    assert counts == count_range(60, repeat_count=2)


@pytest.mark.parametrize(("record_count", "seed", "epoch"), [(60, 1, 1), (84, 0, 0), (10, 0, 0)])
def test_stored_cursor_is_refused_unless_its_order_is_known(stored_job, record_count, seed, epoch):
    dataset = create_numbers(record_count)
    with pytest.raises(MismatchError, match=f"{REFUSAL} {epoch} "):
        stored_job.run_steps(dataset, 4, epochs=2, seed=seed)
    counts = stored_job.run_steps(dataset, 4, ["order"], epochs=2, seed=seed)
    assert counts == count_range(record_count, repeat_count=2 - epoch)


def test_batch_size_may_grow_beyond_the_skipped_steps_of_a_new_job():
    job, options = Job(world_size=1), {"skip_steps": 60, "skip_world_size": 1, "shuffle": False}
    counts = job.run_steps(create_numbers(1000), 10, max_steps=10, **options)
    counts += job.run_steps(create_numbers(1000), 20, **options)
    assert counts == count_range(600, 1000)


class SizedRecords(BinaryDataset):
    """As in Parquet, the size of a block in memory does not depend on its record count."""

    def __init__(self, path, block_bytes):
        super().__init__(path, record_size=8, dtype="<i8")
        self.block_bytes = block_bytes

    def open(self, context):
        return replace(super().open(context), block_bytes=self.block_bytes)


@pytest.mark.parametrize("is_mixed", [False, True])
def test_longer_records_in_the_same_blocks_continue_the_epoch(tmp_path, is_mixed):
    for index in range(40):
        np.arange(10 * index, 10 * index + 10).tofile(tmp_path / f"{index:02}.bin")

    def create_dataset(block_bytes):
        dataset = SizedRecords(tmp_path / "*.bin", block_bytes)
        return MixedDataset([dataset], [1]) if is_mixed else dataset

    job = Job(2, tmp_path)
    counts = job.run_steps(create_dataset(2**21), 5, max_steps=13)
    counts += job.run_steps(create_dataset(2**22), 5, max_steps=26)
    counts += job.run_steps(create_dataset(2**22), 5)
    assert counts == count_range(400)


def wrap_dataset(inner):
    """The result calls `inner` only to read, and its fingerprint omits that of `inner`."""
    return SimpleNamespace(
        get_shard_sizes=lambda: [100], get_fingerprint=str, read_records=inner.read_records
    )


@pytest.mark.parametrize("change", ["code", "args"])
@pytest.mark.parametrize(
    "compose", [lambda inner: inner, lambda inner: MixedDataset([inner], [1]), wrap_dataset]
)
def test_changed_program_must_confirm_a_generated_dataset(change, compose):
    job, table = Job(world_size=1), np.arange(-1_234_500, 3_000_000)
    dataset = compose(GeneratedDataset(lambda ids: table[ids + 1_234_500], record_count=100))
    counts = job.run_steps(dataset, 5, [change], max_steps=2, shuffle=False)
    table[1_234_599] = 500
    with pytest.raises(MismatchError, match=r'--allow-change dataset.*version="1"'):
        job.run_steps(dataset, 5, [change], shuffle=False)
    counts += job.run_steps(dataset, 5, [change, "dataset"], max_steps=4, shuffle=False)
    counts += job.run_steps(dataset, 5, shuffle=False)
    assert counts == Counter([*range(99), 500])


@pytest.mark.parametrize("kind", ["scratch tensor", "paths"])
def test_version_confirms_a_generated_dataset(kind):
    def create_dataset(launch):
        value = np.array([f"launch{launch}/7"], object)
        if kind == "scratch tensor":
            value = pytest.importorskip("torch").full([1, 2**19], launch)
        return GeneratedDataset(lambda ids: ids * len(value), record_count=100, version="1")

    job = Job(world_size=1)
    counts = job.run_steps(create_dataset(1), 5, max_steps=2)
    assert counts + job.run_steps(create_dataset(2), 5, ["code", "args"]) == count_range(100)


def test_version_does_not_cover_the_code_of_a_stored_job(monkeypatch):
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "2")
    job, dataset = Job(world_size=1), GeneratedDataset(np.copy, record_count=100, version="1")
    counts = job.run_steps(dataset, 5, max_steps=2)
    job.cursors[0]["function_digest"] = 1
    with pytest.raises(MismatchError, match="--allow-change dataset"):
        job.run_steps(dataset, 5, ["code"])
    assert counts + job.run_steps(dataset, 5, ["code", "dataset"]) == count_range(100)


@pytest.mark.parametrize("world_size", [4, 3])
def test_skip_steps_continues_another_job_or_is_refused(world_size):
    dataset, job = create_numbers(960), Job(world_size)
    counts = Job(4).run_steps(dataset, None, global_batch_size=24, max_steps=20)
    counts += Job(world_size).run_steps(dataset, None, global_batch_size=24, skip_steps=20)
    assert counts == count_range(960)
    counts = Job(4).run_steps(dataset, 6, max_steps=20)
    with pytest.raises(UsageError, match=f"pass skip_world_size={world_size}"):
        job.run_steps(dataset, 24 // world_size, skip_steps=20)
    if world_size == 4:
        assert counts + job.run_steps(dataset, 6, skip_steps=20, skip_world_size=4) == count_range(
            960
        )
    else:
        with pytest.raises(UsageError, match="also had 3 workers; got skip_world_size=4"):
            job.run_steps(dataset, 8, skip_steps=20, skip_world_size=4)


def test_job_of_earlier_rules_needs_no_skip_world_size(monkeypatch):
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "3")
    counts = Job(1).run_steps(create_numbers(10), 2, shuffle=False, skip_steps=3)
    assert counts == count_range(6, 10)


def test_job_may_switch_to_global_batch_size():
    dataset, job = create_numbers(960), Job(4)
    counts = job.run_steps(dataset, 6, max_steps=20)
    with pytest.raises(MismatchError, match=f"{REFUSAL} 0 .* repeats the up to 480 "):
        job.run_steps(dataset, None, global_batch_size=24)
    counts += job.run_steps(dataset, 6)
    counts += job.run_steps(dataset, None, global_batch_size=24, epochs=2)
    assert counts == count_range(960, repeat_count=2)
