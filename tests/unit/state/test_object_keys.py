"""Items under keys that are objects are restored or named, also after the code has changed."""

import dataclasses
import enum

import numpy as np
import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import LocalWorker, list_lost_names


class Phase(enum.Enum):
    TRAIN = 1
    TEST = 2


@dataclasses.dataclass(frozen=True)
class Task:
    name: str


class Agent:
    pass


class Counter:
    def __init__(self, increment):
        self.total, self.options = 0, {"increment": increment, "call_count": 0}

    def state_dict(self):
        return {"total": self.total}

    def load_state_dict(self, saved):
        self.total = saved["total"]


def create_keys(kind):
    """Return two keys, and the value through which the state also holds them."""
    if kind == "parameter":
        model = pytest.importorskip("torch").nn.Linear(1, 1)
        return list(model.parameters()), model
    keys = {
        "enum": list(Phase),
        "dataclass": [Task("a"), Task("b")],
        "tuple": [(Task("a"), 1), (Task("b"), 1)],
    }.get(kind, [Agent(), Agent()])
    return keys, keys if kind == "listed" else None


def change_program(worker):
    worker.program = str(worker.generation)
    return worker.generation % 2 == 0


def train(worker, kind, added_count, new_order, has_aliases=True):
    is_changed, (keys, owner) = change_program(worker), create_keys(kind)
    totals = {key: np.zeros(1) for key in keys[:: new_order if is_changed else 1]}
    aliases = [totals[key] for key in keys] if has_aliases else None
    del keys
    added = [[] for _ in range(added_count * is_changed)]
    for _ in worker.steps({"added": added, "totals": totals, "owner": owner}):
        for total, increment in zip(aliases or totals.values(), (1, 10), strict=True):
            total += increment
    return [total.item() for total in aliases or totals.values()]


@pytest.mark.parametrize("change", [(0, 1), (0, -1), (1, 1), (2, 1), (3, -1), (4, 1)])
@pytest.mark.parametrize("kind", ["enum", "dataclass", "tuple", "listed", "parameter"])
def test_aliases_of_shifted_items_stay_valid(kind, change):
    assert LocalWorker(3, [1, 2], "", ["state:added"]).run_job(train, kind, *change) == [3, 30]


@pytest.mark.parametrize(("added_count", "new_order"), [(0, -1), (1, 1), (2, 1), (3, 1), (4, 1)])
@pytest.mark.parametrize("kind", ["enum", "dataclass"])
def test_shifted_items_stay_under_their_keys(kind, added_count, new_order):
    def train_by_key(worker):
        is_changed, keys = change_program(worker), create_keys(kind)[0]
        totals = {key: np.zeros(1) for key in keys[:: new_order if is_changed else 1]}
        added = [[] for _ in range(added_count * is_changed)]
        for _ in worker.steps({"added": added, "totals": totals}):
            totals[keys[0]] += 1
            totals[keys[1]] += 10
        return [totals[key].item() for key in keys]

    assert LocalWorker(3, [1], "", ["state:added"]).run_job(train_by_key) == [3, 30]


def test_aliases_under_indistinguishable_keys_are_named():
    assert LocalWorker(3, [1]).run_job(train, "unlisted", 0, -1, False) == [3, 30]
    assert list_lost_names(train, "unlisted", 0, -1) == ["aliases"]


def test_members_of_a_set_keep_their_fields_when_one_is_added():
    def train_tasks(worker):
        tasks = [Task(name) for name in ("abc" if change_program(worker) else "bc")]
        for _ in worker.steps(state := {"tasks": set(tasks)}):
            pass
        return [task.name for task in tasks], sorted(task.name for task in state["tasks"])

    assert LocalWorker(2, [1], "", ["state:tasks"]).run_job(train_tasks) == (
        list("abc"),
        list("abc"),
    )


def train_counters(worker, kind):
    is_changed, keys = change_program(worker), create_keys(kind)[0]
    counters = [Counter(1), Counter(100 if is_changed else 10)]
    for _ in worker.steps(dict(list(zip(keys, counters, strict=True))[:: -1 if is_changed else 1])):
        for counter in counters:
            counter.total += counter.options["increment"]
            counter.options["call_count"] += 1
    return [counter.total for counter in counters]


def test_shifted_objects_get_their_own_state_dicts_and_new_settings():
    worker = LocalWorker(3, [1], accepted_changes=["state:[('instance', 1)]"])
    assert worker.run_job(train_counters, "dataclass") == [3, 210]


def test_objects_under_indistinguishable_keys_are_refused():
    with pytest.raises(MismatchError, match="cannot be told from another"):
        LocalWorker(3, [1]).run_job(train_counters, "unlisted")


def test_reordered_scalars_under_keys_that_hash_by_identity_are_refused():
    def train_rates(worker):
        entries = list(zip(agents := [Agent(), Agent()], (0.1, 0.5), strict=True))
        rates = dict(entries[:: -1 if change_program(worker) else 1])
        for _ in worker.steps({"agents": agents, "rates": rates}):
            pass

    with pytest.raises(MismatchError, match="'rates' other initial entries"):
        LocalWorker(3, [1]).run_job(train_rates)
