"""A resume with other input applies each remaining record once, or is refused."""

import json
import sys
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from stepmark.data import BinaryDataset, GeneratedDataset, Loader, MixedDataset, PackedDataset
from stepmark.errors import MismatchError
from tests.unit.data.support import ThreadGroup, simulate_process_restart
from tests.unit.data.test_compositions import create_documents, create_numbers, property_settings

REFUSAL = "would skip some records and repeat others.*--allow-change order: it starts epoch"
STORED_DIGESTS = Path(__file__).parents[2] / "fixtures/function_digests_7c01453.json"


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
    job.run_steps(dataset, 2, shuffle=False, skip_steps=1, max_steps=1)
    assert job.run_steps(dataset, 2, shuffle=False, skip_steps=2, max_steps=2) == count_range(6, 8)
    job.run_steps(dataset, 2, ["order"], skip_steps=2, max_steps=3)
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
    job, options = Job(world_size=1), {"skip_steps": 60, "shuffle": False}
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


GENERATOR_SOURCE = """
import argparse, functools
import numpy as np

args = argparse.Namespace(seed=1, epochs=2)
config = {"scale": 3, "max_steps": 4}
TABLE = np.full(100, 5)
T = 6  # It is also an attribute of arrays.


class Labels:
    def __init__(self):
        self.offset = 7

    def add_offset(self, ids, options):
        return ids + self.offset + options.seed + 8


def generate(labels, factor, ids):
    'Version 1'
    values = [labels.add_offset(id, args) * config["scale"] for id in ids]
    return np.array(values).T * factor + TABLE[ids]


function = functools.partial(generate, Labels(), 9)
"""


def create_generated_mix(source):
    namespace = {"__name__": "generator_job"}
    exec(source, namespace)
    return MixedDataset([GeneratedDataset(namespace["function"], record_count=100)], [1])


@pytest.mark.parametrize(
    "old", ["seed=1", 'scale": 3', "100, 5", "offset = 7", "seed + 8", "Labels(), 9"]
)
def test_edit_that_reaches_the_function_of_a_generated_dataset_is_refused(old):
    job = Job(world_size=1)
    job.run_steps(create_generated_mix(GENERATOR_SOURCE), 5, max_steps=2)
    dataset = create_generated_mix(GENERATOR_SOURCE.replace(old, f"{old}0"))
    with pytest.raises(MismatchError, match="--allow-change dataset"):
        job.run_steps(dataset, 5, ["code"])
    job.run_steps(dataset, 5, ["code", "dataset"], max_steps=4)
    job.run_steps(dataset, 5, ["args"])
    assert job.step == 20


def test_edit_that_does_not_reach_the_function_of_a_generated_dataset_is_accepted():
    job, source = Job(world_size=1), f"\n\n{GENERATOR_SOURCE}"
    job.run_steps(create_generated_mix(GENERATOR_SOURCE), 5, max_steps=2)
    for old in ("epochs=2", 'max_steps": 4', "T = 6", "Version 1"):
        source = source.replace(old, f"{old}0")
    job.run_steps(create_generated_mix(source), 5, ["code", "args"])
    assert job.step == 20


@pytest.mark.parametrize("row_count", [100, 200_000])
@pytest.mark.parametrize(
    "expression",
    [
        "pandas.DataFrame({'key': keys, 'name': keys.astype(str)})",
        "pandas.Series(keys, index=keys / 2)",
        "pandas.array(keys, 'Int64')",
        "numpy.array(keys.astype(str), object).reshape(100, -1).T",
        "numpy.array([keys[:10], keys[10:]], object)",
        "datasets.Dataset.from_dict({'key': keys}).with_transform(lambda _: 1 / 0)",
        "datasets.Dataset.from_dict({'key': numpy.sort(keys)}).select(keys)",
        "pyarrow.table({'key': keys})",
        "pyarrow.chunked_array([keys[:50], keys[50:]])",
        "torch.from_numpy(keys).reshape(100, -1).T",
        "torch.from_numpy(keys.repeat(4).astype('uint16'))",
        "torch.from_numpy(keys).bfloat16().expand(2**20, -1)",
    ],
)
def test_generated_dataset_is_refused_only_if_its_table_has_changed(expression, row_count):
    def create_dataset(seed):
        return create_generated_mix(
            f"import numpy, {expression.partition('.')[0]}\n"
            f"keys = numpy.random.default_rng({seed}).permutation({row_count})\n"
            f"table = {expression}\n"
            "function = lambda ids: ids % len(table)"
        )

    job = Job(world_size=1)
    job.run_steps(create_dataset(0), 5, max_steps=2)
    with pytest.raises(MismatchError, match="--allow-change dataset"):
        job.run_steps(create_dataset(1), 5, ["args"])
    job.run_steps(create_dataset(0), 5, ["args"])
    assert job.step == 20


def test_large_object_array_does_not_hide_a_changed_setting():
    source = (
        "import numpy, types\nargs = types.SimpleNamespace(seed={})\n"
        "table = numpy.array([[0] * (100 + i % 7) for i in range(1000)], object)\n"
        "get_seed = lambda: args.seed\n"
        "function = lambda ids: ids % len(table) + get_seed()"
    )
    job = Job(world_size=1)
    job.run_steps(create_generated_mix(source.format(1)), 5, max_steps=2)
    with pytest.raises(MismatchError, match="--allow-change dataset"):
        job.run_steps(create_generated_mix(source.format(2)), 5, ["args"])
    job.run_steps(create_generated_mix(source.format(1)), 5, ["args"])
    assert job.step == 20


def test_changed_table_is_refused_if_the_function_modifies_it_in_place():
    source = (
        "import numpy\ntable = numpy.arange(1000) + {}\n"
        "function = lambda ids: table.clip(0, 50, out=table)[ids]"
    )
    job = Job(world_size=1)
    job.run_steps(create_generated_mix(source.format(1)), 5, max_steps=2)
    with pytest.raises(MismatchError, match="--allow-change dataset"):
        job.run_steps(create_generated_mix(source.format(2)), 5, ["args"])
    job.run_steps(create_generated_mix(source.format(1)), 5, ["args"])
    assert job.step == 20


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="scratch_tensor_refuses_extension")
def test_contents_of_a_scratch_tensor_may_change():
    source = (
        "import torch\nbuffer = torch.full([2**19], {})\n"
        "function = lambda ids: buffer.zero_()[ids].tolist()"
    )
    job = Job(world_size=1)
    job.run_steps(create_generated_mix(source.format(1)), 5, max_steps=2)
    job.run_steps(create_generated_mix(source.format(2)), 5, ["args"])
    assert job.step == 20


@pytest.mark.xfail(
    strict=True, raises=MismatchError, reason="object_array_of_paths_refuses_extension"
)
def test_directory_in_an_object_array_of_paths_may_change():
    source = (
        "import numpy\npaths = numpy.array(['launch{}/7'], object)\n"
        "function = lambda ids: ids + int(paths[0][-1])"
    )
    job = Job(world_size=1)
    job.run_steps(create_generated_mix(source.format(1)), 5, max_steps=2)
    job.run_steps(create_generated_mix(source.format(2)), 5, ["args"])
    assert job.step == 20


@pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="the digests cover 3.11's bytecode")
@pytest.mark.parametrize(("source", "digest"), json.loads(STORED_DIGESTS.read_text()).items())
def test_stored_function_digest_is_accepted_only_for_its_function(source, digest):
    job = Job(world_size=1)
    job.run_steps(create_generated_mix(source), 5, max_steps=2)
    job.cursors[0]["function_digest"] = digest
    with pytest.raises(MismatchError, match="--allow-change dataset"):
        job.run_steps(create_generated_mix(f"{source} + 1"), 5, ["code"])
    job.run_steps(create_generated_mix(source), 5, ["args"])
    assert job.step == 20
