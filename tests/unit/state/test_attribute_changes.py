"""Changed attributes are restored or named, and unchanged ones keep the new process's values."""

import collections
import copy
import itertools
import pathlib
import sqlite3
import tempfile
import threading
import types

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.state import read_state
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names

torch = pytest.importorskip("torch")
nn = torch.nn


class Holder:
    """Its state_dict has the attributes in `saved_names`, and its load_state_dict copies them."""

    def __init__(self, *saved_names, **attributes):
        vars(self).update(attributes, saved_names=saved_names)

    def state_dict(self):
        return {name: getattr(self, name) for name in self.saved_names}

    def load_state_dict(self, saved):
        vars(self).update(copy.deepcopy(saved))


for_each_owner = pytest.mark.parametrize(
    "create_owner",
    [Holder, nn.Identity, lambda: torch.optim.SGD([nn.Parameter(torch.ones(1))])],
    ids=["object", "module", "optimizer"],
)


@for_each_owner
def test_unchanged_attribute_keeps_the_value_of_each_new_process(create_owner, tmp_path):
    def train(worker):
        owner, directory = create_owner(), tempfile.mkdtemp(dir=tmp_path)
        owner.directory, owner.paths = directory, {"log": [pathlib.Path(directory)]}
        owner.options = [types.SimpleNamespace(directory=directory, paths=[directory], count=0)]
        owner.paths["lock"] = threading.Lock()
        owner.phase = f"start {worker.generation}"
        for step in worker.steps([owner]):
            (options,) = owner.options
            assert owner.directory == str(owner.paths["log"][0]) == directory
            assert vars(options) == {"directory": directory, "paths": [directory], "count": step}
            options.count += 1
            owner.phase = "main" if step == 0 else owner.phase
        return owner.phase

    worker = LocalWorker(5, [1, 2, 4])
    assert worker.run_job(train) == "main"
    assert tmp_path.name.encode() not in bytes(worker.snapshot)


@for_each_owner
def test_changed_attribute_that_equals_a_later_initial_value_stays_changed(create_owner):
    def train(worker):
        owner = create_owner()
        owner.level = worker.generation
        owner.options = types.SimpleNamespace(level=worker.generation)
        for step in worker.steps([owner]):
            if step == 0:
                owner.level = owner.options.level = 2
        return owner.level, owner.options.level

    assert LocalWorker(3, [1, 2]).run_job(train) == (2, 2)


@for_each_owner
def test_added_deleted_and_shared_attributes_are_restored(create_owner):
    def train(worker):
        owner = create_owner()
        state = {"owner": owner, "totals": np.zeros(2), "flags": types.SimpleNamespace(first=1)}
        owner.state_alias, owner.view, owner.first = state, state["totals"][1:], True
        owner.rng, owner.buffers = np.random.default_rng(0), [np.zeros(1), np.ones(1)]
        owner.root = types.SimpleNamespace(children=[], first=True)
        for step in worker.steps(state):
            owner.view += owner.rng.random()
            owner.buffers.reverse()
            owner.buffers[0] += step
            owner.root.children.append(types.SimpleNamespace(parent=owner.root))
            if step == 1:
                del owner.first, owner.root.first, state["flags"].first
                owner.late = [step]
        assert all(child.parent is owner.root for child in owner.root.children)
        assert owner.state_alias is state
        flags = [hasattr(value, "first") for value in (owner, owner.root, state["flags"])]
        return repr([state["totals"], owner.buffers, owner.late, flags, len(owner.root.children)])

    check_job(train, step_count=4)


def test_swap_of_two_equal_buffers_is_a_change():
    def train(worker):
        first = np.zeros(1)
        holder = Holder(buffers=[first, np.zeros(1)])
        for _ in worker.steps([holder]):
            holder.buffers.reverse()
        return holder.buffers[0] is first

    check_job(train, step_count=2)


def test_attributes_of_a_tensor_and_a_buffer_are_restored():
    def train(worker):
        state = {"model": nn.BatchNorm1d(1), "initial": torch.ones(1), "new": None}
        for step in worker.steps(state):
            state["new"] = state["new"] if step else torch.ones(1)
            for tensor in (state["model"].running_mean, state["initial"], state["new"]):
                tensor.count = getattr(tensor, "count", 0) + 1
        return state["model"].running_mean.count, state["initial"].count, state["new"].count

    check_job(train, step_count=3)


def test_constant_tensor_of_a_module_gets_its_saved_value():
    def train(worker):
        model = nn.Identity()
        model.projection = torch.full([2], worker.generation)
        for _ in worker.steps([model]):
            pass
        return model.projection.tolist()

    assert LocalWorker(3, [1, 2]).run_job(train) == [1, 1]


def test_constant_table_and_declared_attribute_of_an_object_are_not_stored():
    def train(worker):
        client = Holder(table=np.ones(1 << 20), token=None)
        for step in worker.steps({"c": client}, process_local=["state/c<attributes>/token"]):
            client.token = f"secret {step}"

    (worker := LocalWorker(3, [1, 2])).run_job(train)
    assert len(worker.snapshot) < 1 << 16
    assert b"secret" not in bytes(worker.snapshot)


def test_expensive_constant_attribute_is_reported_until_declared(monkeypatch, capsys):
    def train(worker, names):
        for _ in worker.steps({"sampler": Holder(table=[[1]])}, process_local=names):
            pass

    monkeypatch.setattr("stepmark.state.variables.snapshot_costs.EXPENSIVE_SECONDS", 0)
    name = "state/sampler<attributes>/table"
    for names in ([], [name]):
        LocalWorker(4, [9]).run_job(train, names)
        assert capsys.readouterr().err.count(f"to check that {name} is") == 1 - len(names)


def test_instance_that_joins_the_state_is_exported_with_its_unchanged_fields():
    def train(worker):
        state = {"owner": Holder(meter=types.SimpleNamespace(name="loss", total=0, first=True))}
        for _ in worker.steps(state):
            state["meter"] = state["owner"].meter
            state["meter"].total += 1
            vars(state["meter"]).pop("first", None)

    (worker := LocalWorker(2, [1])).run_job(train)
    assert read_state(worker.snapshot)["meter"] == {"name": "loss", "total": 2}


class InPlaceHolder(Holder):
    def load_state_dict(self, saved):
        for name, value in saved.items():
            getattr(self, name)[:] = value


@pytest.mark.parametrize("cls", [Holder, InPlaceHolder])
def test_aliases_survive_a_load_state_dict_that_copies_or_overwrites(cls):
    def train(worker):
        log, unused = [], []
        average = cls("current", "log", "unused", current=np.ones(2), log=log, unused=unused)
        state = {"average": average, "log": log}
        for step in worker.steps(state):
            if step == 0:
                average.first = average.current
            average.current = average.current + average.first
            log.append(step)
        assert average.log is state["log"] is log and average.unused is unused
        return average.current.tolist(), log

    check_job(train, step_count=3)


class Trainer:
    """Its state_dict omits the gradients, the scheduler, the best model and the counter."""

    def __init__(self):
        self.model, self.best, self.count = nn.Sequential(nn.Linear(2, 2), nn.Tanh()), None, 0
        self.optimizer = torch.optim.Adam(self.model.parameters(), 0.1)
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(self.optimizer, lambda step: 0.5**step)
        self.scaler, self.lock = torch.amp.GradScaler("cpu", growth_interval=1), threading.Lock()

    def state_dict(self):
        return [self.model.state_dict(), self.optimizer.state_dict()]

    def load_state_dict(self, saved):
        self.model.load_state_dict(saved[0])
        self.optimizer.load_state_dict(saved[1])

    def train(self, worker):
        for _ in worker.steps([self]):
            self.count += 1
            self.loss = self.model(torch.rand(2)).sum()
            self.scaler.scale(self.loss).backward()
            if self.count % 2 == 0:
                self.scaler.step(self.optimizer)
                self.scaler.update()
                self.scheduler.step()
                self.optimizer.zero_grad()
            self.best = copy.deepcopy(self.model) if self.count == 2 else self.best
        return self.loss.item(), self.model[0].weight.tolist(), self.best[0].weight.tolist()


def test_trainer_with_an_incomplete_state_dict_continues():
    check_job(lambda worker: Trainer().train(worker))


def test_object_in_an_attribute_of_a_module_continues():
    def train(worker):
        model = nn.Identity()
        model.average = Holder("values", values=[], count=0)
        for step in worker.steps([model]):
            model.average.count += step
            model.average.values.append(model.average.count)
        return model.average.values

    check_job(train, step_count=4)


class Reader:
    """Its load_state_dict seeks in the file, and notes where."""

    def __init__(self, file):
        self.file, self.start_offset = file, 0

    def state_dict(self):
        return self.file.tell()

    def load_state_dict(self, offset):
        self.start_offset = self.file.seek(offset)


@pytest.mark.parametrize("counter", ["none", "omitted", "declared"])
def test_only_load_state_dict_changes_an_object_with_a_file(counter, tmp_path):
    (path := tmp_path / "input").write_bytes(bytes(range(10)))
    name = "state/reader<attributes>/count"

    def train(worker):
        with path.open("rb") as file:
            state = {"reader": (reader := Reader(file)), "data": b""}
            for _ in worker.steps(state, process_local=[name] * (counter == "declared") + ["file"]):
                state["data"] += reader.file.read(1)
                if counter != "none":
                    reader.count = getattr(reader, "count", 0) + 1
        return state["data"]

    if counter == "omitted":
        assert list_lost_names(train) == [name]
    else:
        check_job(train)


def test_iterator_that_load_state_dict_does_not_replace_is_named():
    def train(worker):
        holder = Holder(numbers=itertools.count(), squares=(n * n for n in range(9)))
        for _ in worker.steps({"holder": holder}):
            next(holder.numbers), next(holder.squares)

    names = [f"state/holder<attributes>/{name}" for name in ("numbers", "squares")]
    assert list_lost_names(train) == names


def test_index_of_a_resource_that_a_step_opened_is_named_and_not_restored():
    def train(worker):
        holder = Holder(index=None, connection=None)
        batches = worker.steps({"holder": holder})
        assert holder.index is None
        for step in batches:
            if holder.index != step // 3:
                holder.index, holder.connection = step // 3, sqlite3.connect(":memory:")

    names = [f"state/holder<attributes>/{name}" for name in ("connection", "index")]
    assert list_lost_names(train) == names


def test_iterator_that_set_extra_state_ignores_is_named():
    class Model(nn.Module):
        def get_extra_state(self):
            return 0

        def set_extra_state(self, _saved):
            pass

    def train(worker):
        model = Model()
        model.numbers = itertools.count()
        for _ in worker.steps({"model": model}):
            next(model.numbers)

    assert list_lost_names(train) == ["state/model<attributes>/numbers"]


@pytest.mark.parametrize("initial_count", [4000, 6000])
def test_user_dict_of_over_5000_objects_is_saved(initial_count):
    def create_entries(keys):
        return collections.UserDict({key: types.SimpleNamespace(count=0) for key in keys})

    def train(worker):
        state = {"owner": nn.Identity(), "entries": create_entries(range(initial_count))}
        state["owner"].entries = create_entries(range(initial_count))
        for step in worker.steps(state):
            for entries in (state["entries"], state["owner"].entries):
                entries |= create_entries(range(len(entries), 6000))
                entries[5999 - step].count += 1
        return state["entries"], state["owner"].entries

    assert LocalWorker(2, [1]).run_job(train) == LocalWorker(2).run_job(train)


def create_chain(length):
    chain = None
    for _ in range(length):
        chain = types.SimpleNamespace(next=chain, count=0)
    return chain


@for_each_owner
def test_deeply_nested_attribute_is_named_only_if_it_changes(create_owner):
    def train(worker, increment):
        state = {"owner": create_owner()}
        state["owner"].chain = create_chain(3000)
        for _ in worker.steps(state):
            state["owner"].chain.next.count += increment

    LocalWorker(2, [1]).run_job(train, 0)
    assert list_lost_names(train, 1) == ["state/owner<attributes>/chain"]


def test_library_object_that_becomes_unsupported_is_refused_at_its_use():
    def train(worker):
        model = nn.Identity()
        model.entries = collections.UserDict()
        for step in worker.steps({"model": model}):
            model.entries[step] = threading.Event()

    with pytest.raises(UsageError, match="'model<attributes>/entries' held a collections"):
        LocalWorker(2, [1]).run_job(train)
