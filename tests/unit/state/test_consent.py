"""A restore replaces a saved value only with an option that names its key."""

import collections
import random
import time
from argparse import Namespace

import numpy as np
import pytest

from stepmark.errors import MismatchError
from stepmark.state import read_state
from tests.unit.state.helpers import LocalWorker


def run_first_steps(job, argument):
    (worker := LocalWorker(3, [-1], "old")).run_job(job, argument)
    return worker.snapshot


def resume_job(job, old, new, accepted_changes=()):
    worker = LocalWorker(6, (), "new", accepted_changes)
    worker.snapshot = run_first_steps(job, old)
    return worker.run_job(job, new)


def keep_state(worker, state):
    for _ in worker.steps(state):
        pass
    return state


@pytest.mark.parametrize("accepted", [[], ["state"], ["state:"], ["state:run"], ["state:lr"]])
def test_drawn_value_is_refused_unless_its_own_key_is_named(accepted):
    with pytest.raises(MismatchError, match=r"key 'run_id'.* add --allow-change state:run_id"):
        resume_job(keep_state, {"run_id": "a1", "lr": 1}, {"run_id": "b2", "lr": 5}, accepted)


def test_drawn_value_that_is_set_to_the_saved_one_is_kept():
    old = {"run_id": "a1", "lr": 1}
    new = {"run_id": read_state(run_first_steps(keep_state, old))["run_id"], "lr": 5}
    assert resume_job(keep_state, old, new, ["state:lr"]) == {"run_id": "a1", "lr": 5}


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ({3, 7}, {3, 7, 9}),
        ({3: 0, 7: 0}, {3: 0, 9: 0}),
        ([3, 7], [3]),
        (collections.deque(maxlen=2), collections.deque(maxlen=3)),
    ],
)
def test_other_members_need_the_key_of_their_container(old, new):
    expected = repr(new)
    with pytest.raises(MismatchError, match="state:sample"):
        resume_job(keep_state, {"sample": old}, {"sample": new.copy()}, ["state"])
    state = resume_job(keep_state, {"sample": old}, {"sample": new}, ["state:sample"])
    assert repr(state["sample"]) == expected


def test_refusal_of_many_keys_prints_one_option_for_their_parent():
    old, new = ({"options": dict.fromkeys("abcdefghij", value)} for value in (1, 2))
    with pytest.raises(MismatchError, match=r"and more .* add --allow-change state:options$"):
        resume_job(keep_state, old, new)


def test_start_time_keeps_its_saved_value():
    start_time = time.time()
    state = resume_job(keep_state, {"start": start_time}, {"start": time.time()})
    assert state == {"start": start_time}


ACCUMULATORS = {
    "array": (lambda: np.zeros(1), lambda total: total + 1, lambda total: total.item()),
    "number": (int, lambda total: total + 1, int),
    "list": (list, lambda total: [*total, 1], len),
    "dict": (lambda: {"sum": np.zeros(1)}, lambda t: {"sum": t["sum"] + 1}, lambda t: t["sum"][0]),
}


@pytest.mark.parametrize("padding_count", [0, 1500])
@pytest.mark.parametrize("kind", ACCUMULATORS)
def test_list_whose_items_began_equal_needs_a_confirmation(kind, padding_count):
    create_total, add_one, read_total = ACCUMULATORS[kind]

    def train(worker, names):
        totals = [create_total() for _ in range(len(names) + padding_count)]
        for _ in worker.steps({"unrelated": np.ones(3), "totals": totals}):
            totals[names.index("gains")] = add_one(totals[names.index("gains")])
        return read_total(totals[names.index("gains")])

    names = ["gains", "losses"]
    with pytest.raises(MismatchError, match=r"'totals' has items that began equal.*change state$"):
        resume_job(train, names, names[::-1])
    assert resume_job(train, names, names, ["state"]) == 6


def test_lists_whose_items_began_different_or_are_still_equal_need_no_option():
    def train(worker, _argument):
        state = {"weights": [np.zeros(2), np.ones(2)], "counts": [np.zeros(1), np.zeros(1)]}
        state["generators"] = [random.Random(0), random.Random(1)]
        for _ in worker.steps(state):
            for array in state["weights"] + state["counts"]:
                array += 1
            state["weights"][0] += state["generators"][0].random()
        return repr([state["weights"], state["counts"]])

    assert resume_job(train, 1, 2) == LocalWorker(6).run_job(train, 1)


def test_modules_and_parameter_groups_need_no_option():
    torch = pytest.importorskip("torch")

    def train(worker, _argument):
        models = [torch.nn.PReLU(), torch.nn.PReLU()]
        groups = [{"params": m.parameters(), "lr": 1 + i} for i, m in enumerate(models)]
        optimizer = torch.optim.Adam(groups)
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: step / 8)
        for _ in worker.steps({"models": models, "optimizer": optimizer, "scheduler": scheduler}):
            sum(model(-torch.ones(1)) for model in models).backward()
            optimizer.step()
            scheduler.step()
        return [model.weight.item() for model in models]

    assert resume_job(train, 1, 2) == LocalWorker(6).run_job(train, 1)


def test_reordered_layers_keep_their_values():
    torch = pytest.importorskip("torch")

    def train(worker, names):
        heads = torch.nn.ModuleList(torch.nn.PReLU(init=0) for _ in names)
        for _ in worker.steps({"heads": heads}):
            heads[names.index("gains")].weight.data += 1
        return heads[names.index("gains")].weight.item()

    with pytest.raises(MismatchError, match=r"2 names of names another order.*'heads'"):
        resume_job(train, ["gains", "losses"], ["losses", "gains"])
    assert resume_job(train, ["gains", "losses"], ["gains", "losses"]) == 6


@pytest.mark.parametrize(
    "create_settings",
    [
        lambda names: Namespace(tasks=names),
        lambda names: Namespace(tasks=",".join(names)),
        lambda names: {"data": {"tasks": dict.fromkeys(names, 1.0)}},
    ],
)
def test_reordered_names_in_settings_need_a_confirmation(create_settings):
    def train(worker, settings):
        weights = [np.random.rand(2) for _ in range(3)]
        return keep_state(worker, {"model": {"weights": weights}})

    old, new = create_settings(["a", "b", "c"]), create_settings(["b", "a", "c"])
    with pytest.raises(
        MismatchError, match=r"tasks another order or other values.*'model/weights'"
    ):
        resume_job(train, old, new)
    resume_job(train, old, new, ["state"])
    resume_job(train, *(create_settings(names) for names in (["a", "b"], ["b", "a"])))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reordered_list_exchanges_values")
def test_layers_that_a_changed_index_selects_keep_their_values():
    torch = pytest.importorskip("torch")

    def train(worker, gains_index):
        heads = torch.nn.ModuleList(torch.nn.PReLU(init=0) for _ in range(2))
        for _ in worker.steps({"heads": heads}):
            heads[gains_index].weight.data += 1
        return heads[gains_index].weight.item()

    assert resume_job(train, 0, 1) == 6


@pytest.mark.parametrize("padding_count", [0, 1500])
@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("create_total", [int, lambda: np.zeros(())])
def test_renamed_key_is_refused_unless_its_earlier_name_is_given(
    create_total, is_nested, padding_count
):
    def train(worker, name):
        totals = {name: create_total()} | {f"constant{i}": 0 for i in range(padding_count)}
        for _ in worker.steps({"totals": totals} if is_nested else totals):
            totals[name] += 1
        return totals[name]

    option = "state:totals/count" if is_nested else "state:count"
    with pytest.raises(MismatchError, match=f"Keep the earlier name.*--allow-change {option}$"):
        resume_job(train, "count", "total", ["state"])
    assert resume_job(train, "count", "total", [option]) == 3
    assert resume_job(train, "count", "count") == 6


def test_renamed_attribute_is_refused_and_a_removed_one_is_not():
    torch = pytest.importorskip("torch")

    def train(worker, names):
        vars(model := torch.nn.Linear(1, 1)).update(dict.fromkeys(names, 0))
        for _ in worker.steps({"model": model}):
            vars(model).update({name: vars(model)[name] + 1 for name in names})
        return vars(model)[names[0]]

    with pytest.raises(MismatchError, match=r"lack state key 'model<attributes>/count'"):
        resume_job(train, ["count"], ["total"])
    assert resume_job(train, ["count"], ["total"], ["state:model<attributes>/count"]) == 3
    assert resume_job(train, ["count", "total"], ["count"]) == 6


class Counter:
    def __init__(self, inner=None):
        self.count, self.inner = 0, inner

    def state_dict(self):
        return {"count": self.count, "inner": self.inner}

    def load_state_dict(self, saved):
        self.count = saved["count"]


def count_steps(worker, names):
    counters = {name: Counter(Counter()) for name in names}
    for _ in worker.steps(state := {"counters": counters}):
        for counter in counters.values():
            counter.count += 1
    return {name: counter.count for name, counter in state["counters"].items()}


@pytest.mark.parametrize("accepted", ["state", "state:counters/b"])
def test_removed_object_is_discarded_with_consent(accepted):
    with pytest.raises(MismatchError, match="add --allow-change state:counters/b"):
        resume_job(count_steps, "ab", "ac")
    assert resume_job(count_steps, "ab", "ac", [accepted]) == {"a": 6, "c": 3}


def test_model_and_its_optimizer_may_be_removed():
    torch = pytest.importorskip("torch")

    def train(worker, names):
        models = {name: torch.nn.Linear(1, 1) for name in names}
        state = {f"{n}_optimizer": torch.optim.Adam(m.parameters()) for n, m in models.items()}
        for _ in worker.steps(state := state | models):
            for name, model in models.items():
                model(torch.ones(1)).backward()
                state[f"{name}_optimizer"].step()
        return sorted(state), models["a"].weight.item()

    assert resume_job(train, "ab", "a", ["state"]) == LocalWorker(6).run_job(train, "a")
