"""TorchLoader's epochs have the records that the same objects give in a plain loop."""

import ctypes
import mmap
import random
import zlib
from collections import defaultdict
from contextlib import closing, suppress
from copy import deepcopy

import pytest
from isal import isal_zlib

torch = pytest.importorskip("torch")
pytest.importorskip("torchdata")

from torch.utils import data  # noqa: E402
from torchdata.stateful_dataloader import StatefulDataLoader  # noqa: E402
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler  # noqa: E402

from stepmark import DataError, MismatchError  # noqa: E402
from stepmark.data.source import EndOfInput, InputContext  # noqa: E402
from stepmark.integrations.torch import TorchLoader  # noqa: E402
from stepmark.state.codec.generators import get_global_states, set_global_states  # noqa: E402

RECORDS = list(range(24))
EPOCH_COUNT = 3


def run_job(loader, start=None, end_step=None, run_step=lambda batch: None, **options):
    """Return each step's epoch and records, and the `start` of a resume after them."""
    step, cursor, generator_states = start or (0, None, get_global_states())
    context = {
        name: options.pop(name)
        for name in options.keys() & {"is_input_changed", "reference_batches"}
    }
    with closing(TorchLoader(loader, EPOCH_COUNT, **options)) as source:
        source.open(InputContext(0, 1, None, lambda own: [own], lambda *_: None, **context))
        set_global_states(generator_states)
        source.start(step, cursor)
        batches = []
        with suppress(EndOfInput):
            for _ in range(step, end_step or source.get_step_count()):
                batch = source.fetch_batch()
                records = [] if batch.records is None else batch.records.tolist()
                batches.append((batch.epoch, records, run_step(batch)))
        return batches, (step + len(batches), deepcopy(source.get_cursor()), get_global_states())


def group_by_epoch(batches):
    epochs = defaultdict(list)
    for epoch, records, _ in batches:
        epochs[epoch] += records
    return list(epochs.values())


def check_resumes(create_job, steps, **options):
    """create_job returns a loader and the step's function. Return the uninterrupted batches."""

    def run_generation(start=None, end_step=None):
        torch.manual_seed(0)
        loader, run_step = create_job()
        return run_job(loader, start, end_step, run_step, **options)

    expected, _ = run_generation()
    batches, start = [], None
    for step in (*steps, None):
        later_batches, start = run_generation(start, step)
        batches += later_batches
    assert batches == expected
    return expected


class Shifted(data.Dataset):
    def __init__(self):
        self.epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return len(RECORDS)

    def __getitem__(self, index):
        return torch.tensor(index) + 100 * self.epoch


class Wrapper(data.Sampler):
    def __init__(self, inner):
        self.inner = inner

    def __len__(self):
        return len(self.inner)

    def __iter__(self):
        return iter(self.inner)


class OffsetWrapper(Wrapper):
    def set_epoch(self, epoch):
        self.inner.set_epoch(epoch + 10)


def create_nested_loader(kind):
    """Also return the object whose set_epoch a plain loop calls."""
    dataset, sampler = torch.tensor(RECORDS), data.DistributedSampler(RECORDS, 1, 0)
    if kind == "dataset":
        inner = Shifted()
        return {"dataset": data.Subset(data.ConcatDataset([inner]), RECORDS)}, inner
    if kind == "batch_sampler":
        batch_sampler = data.BatchSampler(sampler, 4, False)
        return {"dataset": dataset, "sampler": batch_sampler, "batch_size": None}, sampler
    if kind == "wrapper":
        return {"dataset": dataset, "sampler": Wrapper(Wrapper(sampler))}, sampler
    return {"dataset": dataset, "sampler": (outer := OffsetWrapper(sampler))}, outer


@pytest.mark.parametrize("kind", ["batch_sampler", "wrapper", "dataset", "forwarding_wrapper"])
def test_nested_objects_get_their_epoch(kind):
    options, component = create_nested_loader(kind)
    loader, expected = data.DataLoader(**{"batch_size": 4} | options), []
    for epoch in range(EPOCH_COUNT):
        component.set_epoch(epoch)
        expected.append(torch.cat(list(loader)).tolist())

    def create_job():
        options = {"batch_size": 4} | create_nested_loader(kind)[0]
        return StatefulDataLoader(**options), lambda batch: None

    assert group_by_epoch(check_resumes(create_job, [8, 12])) == expected


class Share(data.Sampler):
    """One of two ranks' halves of an order that depends on the epoch or the global generator."""

    def __init__(self, rank, uses_epoch):
        self.rank, self.uses_epoch, self.epoch, self.generator = rank, uses_epoch, 0, None

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return len(RECORDS) // 2

    def __iter__(self):
        generator = self.generator
        if generator is None and self.uses_epoch:
            generator = torch.Generator().manual_seed(self.epoch)
        return iter(torch.randperm(len(RECORDS), generator=generator)[self.rank :: 2].tolist())


@pytest.mark.parametrize(("uses_epoch", "seeds"), [(True, [1, 2]), (False, [1, 1])])
def test_shares_of_a_sampler_without_a_generator_do_not_overlap(uses_epoch, seeds):
    def read_share(rank):
        def create_job():
            torch.manual_seed(seeds[rank])
            loader = StatefulDataLoader(RECORDS, 4, sampler=Share(rank, uses_epoch))
            return loader, lambda batch: torch.rand(1 + rank).tolist()

        return group_by_epoch(check_resumes(create_job, [4]))

    epochs = [first + second for first, second in zip(read_share(0), read_share(1), strict=True)]
    assert list(map(sorted, epochs)) == [RECORDS] * EPOCH_COUNT
    assert epochs[0] != epochs[1]


@pytest.mark.parametrize(
    ("sizes", "step"), [((2, 4), 12), ((2, 4), 24), ((2, 4), 16), ((4, 2), 3), ((4, 1), 14)]
)
def test_changed_batch_size_applies_each_record_once(sizes, step):
    def create_loader(size):
        return StatefulDataLoader(RECORDS, size, sampler=data.DistributedSampler(RECORDS, 1, 0))

    first, start = run_job(create_loader(sizes[0]), None, step)
    second, start = run_job(create_loader(sizes[1]), start, step + 2, is_input_changed=True)
    third, _ = run_job(create_loader(sizes[1]), start)
    expected, _ = run_job(create_loader(sizes[0]))
    assert group_by_epoch(first + second + third) == group_by_epoch(expected)


@pytest.mark.parametrize("length", [8, 40])
def test_dataset_of_another_length_begins_the_next_epoch(length):
    _, start = run_job(StatefulDataLoader(RECORDS, 4), None, 6)
    batches, _ = run_job(StatefulDataLoader(range(length), 4), start, is_input_changed=True)
    assert batches[0][0] == 1 and group_by_epoch(batches) == [list(range(length))] * 2


class BudgetSampler(data.Sampler):
    """Later epochs have fewer batches."""

    def __init__(self):
        self.set_epoch(0)

    def set_epoch(self, epoch):
        order, size = random.Random(epoch).sample(RECORDS, len(RECORDS)), 2 + 2 * epoch
        self.batches = [order[start : start + size] for start in range(0, len(order), size)]

    def __len__(self):
        return len(self.batches)

    def __iter__(self):
        return iter(self.batches)


@pytest.mark.parametrize("num_workers", [0, 1])
def test_epoch_may_be_shorter_than_the_first(num_workers):
    def create_job():
        options = {"batch_sampler": BudgetSampler(), "num_workers": num_workers}
        return StatefulDataLoader(RECORDS, **options), lambda batch: None

    batches = check_resumes(create_job, [12, 17, 18, 19, 22])
    assert len(batches) == 12 + 6 + 4
    assert list(map(sorted, group_by_epoch(batches))) == [RECORDS] * EPOCH_COUNT


def test_loader_that_ends_before_its_length_is_refused():
    def collate_records(records):
        return torch.tensor(records) if records[0] < 8 else next(iter(()))

    with pytest.raises(DataError, match=r"ended at step 2, before its len\(\) of 6"):
        run_job(StatefulDataLoader(RECORDS, 4, collate_fn=collate_records))


def test_evaluation_may_share_the_generator_of_the_sampler():
    def create_job():
        generator = torch.Generator().manual_seed(0)
        sampler = data.RandomSampler(RECORDS, True, 200, generator)
        validation_loader = data.DataLoader(RECORDS, 24, shuffle=True, generator=generator)
        loader = StatefulDataLoader(RECORDS, 20, sampler=sampler, generator=generator)
        return loader, lambda batch: batch.step % 3 or next(iter(validation_loader)).tolist()

    check_resumes(create_job, [5, 8, 17])


@pytest.mark.parametrize("num_workers", [0, 1])
def test_evaluation_may_iterate_over_the_training_loader(num_workers):
    def create_job():
        sampler = StatefulDistributedSampler(RECORDS, 1, 0)
        options = {"num_workers": num_workers, "persistent_workers": num_workers > 0}
        loader = StatefulDataLoader(RECORDS, 2, sampler=sampler, **options)
        return loader, lambda batch: batch.step % 6 != 5 or int(sum(map(sum, loader)))

    batches = check_resumes(create_job, [7, 12, 22])
    assert list(map(sorted, group_by_epoch(batches))) == [RECORDS] * EPOCH_COUNT
    assert [total for _, _, total in batches[5::6]] == [sum(RECORDS)] * 6


class LazyGeneratorSampler(data.RandomSampler):
    def __iter__(self):
        if self.generator is None:
            self.generator = torch.Generator().manual_seed(5)
        return super().__iter__()


def create_seedable_sampler(records):
    return pytest.importorskip("accelerate.data_loader").SeedableRandomSampler(records, data_seed=5)


@pytest.mark.parametrize("create_sampler", [LazyGeneratorSampler, create_seedable_sampler])
def test_sampler_may_create_its_generator_in_the_first_epoch(create_sampler):
    def create_job():
        return StatefulDataLoader(RECORDS, 2, sampler=create_sampler(RECORDS)), lambda batch: None

    sampler = create_sampler(RECORDS)
    expected = [list(sampler) for _ in range(EPOCH_COUNT)]
    assert group_by_epoch(check_resumes(create_job, [1, 11, 12, 13, 23, 30])) == expected


@pytest.mark.parametrize("num_workers", [0, 1])
def test_step_may_use_a_generator_that_the_sampler_has_created(num_workers):
    def create_job():
        sampler = LazyGeneratorSampler(RECORDS)
        loader = StatefulDataLoader(RECORDS, 2, sampler=sampler, num_workers=num_workers)

        def run_step(batch):
            draw = torch.rand(1, generator=sampler.generator).item()
            return draw, batch.step % 5 != 1 or torch.cat(list(loader)).tolist()

        return loader, run_step

    sampler = LazyGeneratorSampler(RECORDS)
    batches = check_resumes(create_job, [3, 12, 13, 23])
    assert group_by_epoch(batches) == [list(sampler) for _ in range(EPOCH_COUNT)]
    assert len({draw for _, _, (draw, _) in batches}) == len(batches)


class ReplacedGeneratorSampler(data.RandomSampler):
    def set_epoch(self, epoch):
        self.generator = torch.Generator().manual_seed(epoch)


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="step_iterates_over_late_generator")
@pytest.mark.parametrize(
    "create_sampler",
    [
        create_seedable_sampler,
        lambda records: ReplacedGeneratorSampler(records, True, 96, torch.Generator()),
    ],
)
def test_step_may_iterate_over_a_sampler_that_each_epoch_reseeds(create_sampler):
    def create_job():
        loader = StatefulDataLoader(RECORDS, 8, sampler=create_sampler(RECORDS))
        return loader, lambda batch: len(list(loader))

    check_resumes(create_job, [8])


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="step_iterates_over_late_generator")
def test_pass_before_the_first_batch_may_create_the_generator_of_the_sampler():
    loader = StatefulDataLoader(RECORDS, 2, sampler=LazyGeneratorSampler(RECORDS))
    with closing(TorchLoader(loader, EPOCH_COUNT)) as source:
        source.open(InputContext(0, 1, None, lambda own: [own], lambda *_: None))
        next(iter(loader))
        source.fetch_batch()
        start = 1, deepcopy(source.get_cursor()), get_global_states()
    run_job(StatefulDataLoader(RECORDS, 2, sampler=LazyGeneratorSampler(RECORDS)), start)


def test_resume_keeps_progress_that_a_dataset_has_in_an_extension_object():
    stream = zlib.compress(bytes(range(256)), 0)

    class Dataset:
        def __init__(self):
            self.decompressor = isal_zlib.decompressobj()

        def __len__(self):
            return 40

        def __getitem__(self, index):
            try:
                return len(self.decompressor.decompress(stream[index : index + 1])) * (index == 39)
            except isal_zlib.error:
                return 0

    expected, _ = run_job(StatefulDataLoader(Dataset()))
    _, start = run_job(StatefulDataLoader(Dataset()), end_step=30)
    assert run_job(StatefulDataLoader(Dataset()), start)[0] == expected[30:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dataset_progress_in_c_object")
def test_resume_keeps_progress_that_a_dataset_has_in_a_c_library():
    class Dataset:
        def __init__(self):
            ctypes.CDLL(None).srand48(1)

        def __len__(self):
            return 40

        def __getitem__(self, index):
            return ctypes.CDLL(None).lrand48() * (index == 39)

    expected, _ = run_job(StatefulDataLoader(Dataset()))
    _, start = run_job(StatefulDataLoader(Dataset()), end_step=30)
    assert run_job(StatefulDataLoader(Dataset()), start)[0] == expected[30:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dataset_progress_in_c_object")
def test_resume_keeps_the_position_of_a_mapping_of_the_dataset():
    class Dataset:
        def __init__(self):
            self.mapping = mmap.mmap(-1, 256)
            self.mapping[:] = bytes(range(256))

        def __len__(self):
            return 40

        def __getitem__(self, index):
            return self.mapping.read(1)[0] * (index == 39)

    expected, _ = run_job(StatefulDataLoader(Dataset()))
    _, start = run_job(StatefulDataLoader(Dataset()), end_step=30)
    assert run_job(StatefulDataLoader(Dataset()), start)[0] == expected[30:]
