"""TorchLoader's resume reproduces every variable that its loader reaches, or names it."""

import functools
import itertools
import os
import random
import tempfile
import threading
import types
from contextlib import closing

import numpy as np
import pytest

torch = pytest.importorskip("torch")
for name in ("torchdata", "datasets", "webdataset"):
    pytest.importorskip(name)

import datasets  # noqa: E402
from torch.utils import data  # noqa: E402
from torchdata.stateful_dataloader import StatefulDataLoader  # noqa: E402

from stepmark.errors import DataError, MismatchError, UsageError  # noqa: E402
from stepmark.integrations.torch import TorchLoader, variable_monitors  # noqa: E402
from tests.cluster.pytorch import loader_kinds as kinds  # noqa: E402
from tests.cluster.pytorch.loader_runs import (  # noqa: E402
    STEP_COUNT,
    Run,
    read_with_resumes,
    take_snapshot_at,
)

draw_count = 0


class RareDraws(kinds.Augmented):
    """Only the first record of an epoch shows the result of `draw`."""

    def __init__(self, draw, **attributes):
        vars(self).update(attributes, draw=draw)

    def __getitem__(self, index):
        return index or self.draw(self)


def increment_item(items, key):
    items[key] += 1
    return float(items[key])


def increment_global(dataset):
    global draw_count
    draw_count += 1
    return draw_count


def create_global_counter():
    global draw_count
    draw_count = 0
    return RareDraws(increment_global)


HIDDEN_VARIABLES = {
    "17_generators": lambda: RareDraws(
        lambda self: self.generators[16].random(), generators=list(map(random.Random, range(17)))
    ),
    "list_item_99": lambda: RareDraws(
        lambda self: increment_item(self.offsets, 99), offsets=[0] * 100
    ),
    "array_item": lambda: RareDraws(
        lambda self: increment_item(self.offsets, (99, 99)), offsets=np.zeros((100, 100))
    ),
    "new_dict_key": lambda: RareDraws(
        lambda self: self.seen.setdefault(len(self.seen), len(self.seen)), seen={}
    ),
    "after_1200_attributes": lambda: RareDraws(
        lambda self: self.generator.random(),
        **{f"attribute_{index}": index for index in range(1200)},
        generator=random.Random(0),
    ),
    "c_iterator": lambda: RareDraws(lambda self: next(self.cycle), cycle=itertools.cycle([1, 2])),
    "builtin_method": lambda: RareDraws(lambda self: self.call(), call=random.Random(0).random),
    "global": create_global_counter,
}


@pytest.mark.parametrize("kind", HIDDEN_VARIABLES)
def test_variable_is_reproduced_at_any_size(kind):
    def create_options():
        return {"dataset": HIDDEN_VARIABLES[kind]()}

    assert read_with_resumes(create_options, [17, 44]) == read_with_resumes(create_options, [])


@pytest.mark.parametrize("interval_factor", [0, 1e9])
def test_variable_of_a_loader_process_is_reproduced_at_any_report_interval(
    interval_factor, monkeypatch
):
    monkeypatch.setattr(variable_monitors, "REPORT_INTERVAL_FACTOR", interval_factor)

    def create_options():
        sampler = [*range(1, 5), 0, *range(5, 44), 0]  # Process 0 reads record 0 twice.
        return {
            "dataset": HIDDEN_VARIABLES["17_generators"](),
            "sampler": sampler,
            "num_workers": 2,
        }

    assert read_with_resumes(create_options, [17]) == read_with_resumes(create_options, [])


@pytest.mark.parametrize("snapshot_steps", [1, 3])
def test_loader_process_repeats_the_saved_report_after_a_seek(snapshot_steps, monkeypatch):
    options = {"dataset": kinds.RECORDS, "num_workers": 2, "snapshot_every_n_steps": snapshot_steps}
    monkeypatch.setattr(variable_monitors, "REPORT_INTERVAL_FACTOR", 0)
    snapshot = take_snapshot_at(options, 20)
    monkeypatch.setattr(variable_monitors, "REPORT_INTERVAL_FACTOR", 1e9)
    run = Run(options, 20, snapshot)
    assert run.read_until(22) == Run(options).read_until(22)[20:]
    assert run.reread_count <= 8


class FixedCount(kinds.Resumable):
    """After a seek, a constant local ends the epoch too late."""

    def __iter__(self):
        start_index = self.index
        while self.index - start_index < 40:
            self.index += 1
            yield self.index


class SlicedCount(kinds.Resumable):
    """After a seek, the hidden counter of islice ends the epoch too late."""

    def __iter__(self):
        yield from itertools.islice(self.skip_records(kinds.RECORDS), 40)


class HeldRecord(kinds.Resumable):
    """A seek loses the first record, which waits in an attribute of a local."""

    def __init__(self, state=None):
        self.state = state

    def __iter__(self):
        held = types.SimpleNamespace(records=())
        for record in self.skip_records(kinds.RECORDS):
            if record:
                yield record + (self.state["step"] / 100 if self.state else 0)
            else:
                held.records = (record,)
        yield from held.records


@pytest.mark.parametrize("cls", [FixedCount, SlicedCount, HeldRecord])
def test_every_local_of_a_stream_is_compared(cls):
    def create_options():
        return {"dataset": cls()}

    assert read_with_resumes(create_options, [17]) == read_with_resumes(create_options, [])


def test_local_that_prevents_a_seek_is_named_and_can_be_declared(caplog):
    for process_local, reread_count in [([], 17), (["iterator.start_index"], 5)]:
        snapshot = take_snapshot_at(
            {"dataset": kinds.PendingOffset()}, 17, process_local=process_local
        )
        run = Run({"dataset": kinds.PendingOffset()}, 17, snapshot, process_local=process_local)
        assert run.reread_count == reread_count
    assert "process_local=['iterator.start_index']" in caplog.text


class BufferedStream(kinds.Resumable):
    """Its shuffle buffer is not in its state_dict."""

    def __init__(self, state):
        self.state = state

    def __iter__(self):
        buffer = []
        for record in self.skip_records(range(400)):
            buffer.append(record)
            if len(buffer) == 32:
                yield buffer.pop(record * 7 % 32) + self.state["step"] / 1000
        yield from buffer


@pytest.mark.parametrize(("cls", "record_count"), [(BufferedStream, 400), (HeldRecord, 46)])
def test_stream_that_reads_the_state_loses_no_record_without_reference_batches(cls, record_count):
    def create_run(*arguments):
        state = {"step": 0}
        return Run({"dataset": cls(state)}, *arguments, state=state, max_batches=200)

    first = create_run()
    results = first.read_until(21) + create_run(21, first.snapshot).read_until(200)
    assert results == create_run().read_until(200)
    assert sorted(int(r) for records, _ in results for r in records) == list(range(record_count))


def test_buffer_that_depends_on_earlier_states_is_refused_by_name():
    class ScaledBuffer(BufferedStream):
        def skip_records(self, records):
            return (record + self.state["step"] for record in super().skip_records(records))

    first, second = {"step": 0}, {"step": 0}
    snapshot = take_snapshot_at({"dataset": ScaledBuffer(first)}, 21, state=first, max_batches=200)
    with pytest.raises(MismatchError, match=r"iterator\.buffer"):
        Run({"dataset": ScaledBuffer(second)}, 21, snapshot, second, max_batches=200)


def test_dataset_that_reaches_a_trained_model_resumes():
    def read_steps(step, end_step, snapshot=None):
        torch.manual_seed(0)
        model = torch.nn.Sequential(torch.nn.Linear(1, 2), torch.nn.BatchNorm1d(2))
        optimizer = torch.optim.Adam(model.parameters())
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 3)
        state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}

        def run_step(step):
            model(torch.rand(3, 1))[0].sum().backward()
            optimizer.step()
            scheduler.step()

        dataset = kinds.Augmented(lambda _: state["model"][0].weight.sum().item())
        run = Run({"dataset": dataset}, step, snapshot, state)
        return run.read_until(end_step, run_step), run.snapshot

    results, snapshot = read_steps(0, 17)
    assert results + read_steps(17, 30, snapshot)[0] == read_steps(0, 30)[0]


def create_changeable_run(*arguments):
    inner = RareDraws(lambda _: 0, labels=torch.zeros(1000), rows=[{"y": 0} for _ in range(2000)])
    inner.difficulty = 1
    sampler = data.WeightedRandomSampler([1.0] * 46, 46)
    options = {"dataset": data.ConcatDataset([data.Subset(inner, range(46))]), "sampler": sampler}
    return Run(options, *arguments), inner, sampler


LOOP_CHANGES = {
    "dataset.labels": lambda dataset, _: increment_item(dataset.labels, 999),
    "dataset.rows": lambda dataset, _: increment_item(dataset.rows[1999], "y"),
    "dataset.difficulty": lambda dataset, _: delattr(dataset, "difficulty"),
    "dataset.is_hard": lambda dataset, _: setattr(dataset, "is_hard", True),
    "dataset.draw": lambda dataset, _: setattr(dataset, "draw", lambda _: 1),
    "sampler.weights": lambda _, sampler: increment_item(sampler.weights, 45),
}


SAVED_NAMES = ("dataset.labels", "dataset.rows", "dataset.is_hard")


@pytest.mark.parametrize("name", SAVED_NAMES)
def test_change_by_the_loop_is_restored_before_any_batch_shows_it(name):
    run, expected, sampler = create_changeable_run()
    run.read_until(17, lambda step: step == 16 and LOOP_CHANGES[name](expected, sampler))
    resumed, dataset, _ = create_changeable_run(17, run.snapshot)
    resumed.source.close()
    assert torch.equal(dataset.labels, expected.labels)
    assert (dataset.rows, vars(dataset).get("is_hard")) == (
        expected.rows,
        vars(expected).get("is_hard"),
    )


@pytest.mark.parametrize("name", [name for name in LOOP_CHANGES if name not in SAVED_NAMES])
def test_change_by_the_loop_is_refused_by_name_before_any_batch_shows_it(name):
    run, *objects = create_changeable_run()
    run.read_until(17, lambda step: step == 16 and LOOP_CHANGES[name](*objects))
    with pytest.raises(MismatchError, match=f"have other values: [^(]*{name}"):
        create_changeable_run(17, run.snapshot)


def test_refused_checkpoint_resumes_once_its_variable_is_declared():
    dataset = kinds.Resumable()
    run = Run({"dataset": dataset})
    run.read_until(17, lambda step: setattr(dataset, "note", b"%d" % step))
    with pytest.raises(MismatchError, match=r"process_local=\['dataset.note'\]"):
        Run({"dataset": kinds.Resumable()}, 17, run.snapshot)
    resumed = Run({"dataset": kinds.Resumable()}, 17, run.snapshot, process_local=["dataset.note"])
    assert resumed.read_until(30) == Run({"dataset": kinds.Resumable()}).read_until(30)[17:]


@pytest.mark.parametrize("change_step", [24, 30])
def test_state_that_loader_processes_read_may_change_only_between_epochs(change_step):
    def read_steps(step, end_step, snapshot=None):
        options = {"offset": 0}
        dataset = kinds.Augmented(lambda index: options["offset"] * (index == 45))
        run = Run({"dataset": dataset, "num_workers": 2}, step, snapshot, {"options": options})
        results = run.read_until(end_step, lambda i: i == change_step and options.update(offset=1))
        return results, run.snapshot

    results, snapshot = read_steps(0, 41)
    if change_step == 24:
        assert results + read_steps(41, 50, snapshot)[0] == read_steps(0, 50)[0]
    else:
        with pytest.raises(MismatchError, match="options"):
            read_steps(41, 50, snapshot)


def test_stream_in_the_state_resumes():
    def create_run(*arguments):
        dataset = kinds.Resumable()
        return Run({"dataset": dataset}, *arguments, state={"dataset": dataset})

    first = create_run()
    results = first.read_until(44) + create_run(44, first.snapshot).read_until(STEP_COUNT)
    assert results == create_run().read_until(STEP_COUNT)


def test_loop_may_draw_from_the_generator_of_the_loader():
    def read_steps(step, end_step, snapshot=None):
        generator, draws = torch.Generator().manual_seed(1), []
        run = Run(
            {"dataset": kinds.RECORDS, "shuffle": True, "generator": generator}, step, snapshot
        )
        results = run.read_until(
            end_step, lambda _: draws.append(torch.rand((), generator=generator))
        )
        return list(zip(results, draws, strict=True)), run.snapshot

    results, snapshot = read_steps(0, 17)
    assert results + read_steps(17, 30, snapshot)[0] == read_steps(0, 30)[0]


def test_verified_objects_are_the_mutable_ones_that_the_loader_reaches():
    inputs, seen, generator = torch.zeros(8), [], torch.Generator()
    inner = data.TensorDataset(inputs)
    dataset = data.ConcatDataset([data.Subset(inner, range(8))])
    loader = StatefulDataLoader(
        dataset, shuffle=True, generator=generator, collate_fn=lambda batch: seen.append(batch)
    )
    listed_ids = set(map(id, TorchLoader(loader).list_verified_objects()))
    assert listed_ids >= set(
        map(id, [loader, dataset, inner, inputs, seen, generator, loader.sampler])
    )
    assert listed_ids.isdisjoint(map(id, [None, 0, (), loader.collate_fn]))


class CachedFile(kinds.Augmented):
    file = None

    def __init__(self, path):
        self.path, self.cache = path, {}
        self.directory = tempfile.mkdtemp(dir=path.parent)

    def __getitem__(self, index):
        self.file = self.file or self.path.open("rb")
        if index not in self.cache:
            self.file.seek(index)
            self.cache[index] = self.file.read(1)[0]
        return self.cache[index]


@pytest.mark.parametrize(
    ("process_local", "reread_count"), [([], 44), (["dataset.cache", "dataset.file"], 7)]
)
def test_dataset_with_a_cache_and_a_lazily_opened_file_resumes(
    process_local, reread_count, tmp_path
):
    (path := tmp_path / "records").write_bytes(bytes(kinds.RECORDS))

    def create_run(*arguments):
        return Run(
            {"dataset": CachedFile(path), "shuffle": True}, *arguments, process_local=process_local
        )

    first = create_run()
    results, second = first.read_until(44), create_run(44, first.snapshot)
    assert results + second.read_until(STEP_COUNT) == create_run().read_until(STEP_COUNT)
    assert second.reread_count == reread_count


def test_process_id_does_not_prevent_a_seek():
    def create_options():
        dataset = kinds.Augmented(lambda _: setattr(dataset, "reader_pid", os.getpid()) or 0)
        dataset.creator_pid = os.getpid()
        return {"dataset": dataset}

    assert Run(create_options(), 17, take_snapshot_at(create_options(), 17)).reread_count == 5


def test_unseeded_constant_in_the_state_dict_resumes():
    class Unseeded(kinds.Augmented):
        def __init__(self, seed):
            self.seed = seed

        def __getitem__(self, index):
            return index + self.seed

        def state_dict(self):
            return {"seed": self.seed}

        def load_state_dict(self, state):
            self.seed = state["seed"]

    run = Run({"dataset": Unseeded(2)}, 17, take_snapshot_at({"dataset": Unseeded(1)}, 17))
    assert run.read_until(30) == Run({"dataset": Unseeded(1)}).read_until(30)[17:]


@pytest.mark.parametrize("num_workers", [0, 2])
def test_hugging_face_stream_of_files_resumes_with_a_seek(num_workers, tmp_path, monkeypatch):
    monkeypatch.setattr(variable_monitors, "REPORT_INTERVAL_FACTOR", 0)
    for index in range(4):
        shard = datasets.Dataset.from_dict({"id": range(100 * index, 100 * index + 100)})
        shard.to_parquet(tmp_path / f"{index}.parquet", batch_size=30)
    stream = datasets.IterableDataset.from_parquet(f"{tmp_path}/*.parquet")

    def create_options():
        return {
            "dataset": stream.map(dict, batched=True, batch_size=16),
            "num_workers": num_workers,
        }

    snapshot = take_snapshot_at(create_options(), 141, max_batches=200)
    run = Run(create_options(), 141, snapshot, max_batches=200)
    assert run.read_until(200) == Run(create_options(), max_batches=200).read_until(200)[141:]
    assert run.reread_count == 5


@pytest.mark.parametrize("num_workers", [0, 1])
def test_dataset_is_not_digested_at_each_batch(num_workers, monkeypatch):
    monkeypatch.setattr(variable_monitors, "REPORT_INTERVAL_FACTOR", 1e9)
    pass_count = torch.zeros(()).share_memory_()

    def create_reader(cls, *arguments):
        pass_count.add_(1)
        return cls(*arguments)

    run = Run({"dataset": kinds.RECORDS, "num_workers": num_workers})
    counting_reader = functools.partial(create_reader, variable_monitors.LoaderVariableReader)
    monkeypatch.setattr(variable_monitors, "LoaderVariableReader", counting_reader)
    run.read_until(20)
    assert pass_count == 1 + num_workers


def test_expensive_variable_is_named_until_it_is_declared(monkeypatch, caplog):
    monkeypatch.setattr(variable_monitors, "EXPENSIVE_SECONDS", 0)
    for process_local in ([], ["dataset.tensors"]):
        Run({"dataset": data.TensorDataset(torch.zeros(4))}, process_local=process_local)
    assert caplog.text.count("to digest dataset.tensors.") == 1


def test_last_batch_that_changes_and_cannot_be_copied_is_an_error():
    class ClearedBuffer(data.IterableDataset):
        def __iter__(self):
            yield (buffer := [threading.Lock(), 1])
            buffer.clear()

    run = Run({"dataset": ClearedBuffer(), "batch_size": 1}, max_batches=1)
    with closing(run.source), pytest.raises(DataError, match="changed the batch of step 0"):
        run.source.fetch_batch()


def test_process_local_must_be_a_list():
    with pytest.raises(UsageError, match="process_local must be a list of strings"):
        TorchLoader(StatefulDataLoader([1]), process_local="dataset.cache")
