"""Values whose identity or hidden fields decide a result. Plain Python gives the expected one."""

import enum
import math
import random
from collections import Counter, OrderedDict, defaultdict, deque
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from stepmark.errors import MismatchError, UsageError
from stepmark.state import compute_state_digests, flatten_state, read_state
from stepmark.state.export import Alias
from tests.unit.state.helpers import (
    LocalWorker,
    check_job,
    list_lost_names,
    restore_copy,
    take_snapshot,
)


class Person:
    def __init__(self, number):
        self.number, self.contact_count = number, 0


class WordCounts(defaultdict):
    def __init__(self, factory=int):
        super().__init__(factory)


class CountingCache(OrderedDict):
    hit_count = 0

    def __getitem__(self, key):
        self.hit_count += 1
        return super().__getitem__(key)


class ReversedList(list):
    def __iter__(self):
        return reversed(self)


class Schedule:
    def __init__(self):
        self.warmup_factor = 0.1

    def state_dict(self):
        return {}

    def load_state_dict(self, _state):
        pass


class Rule:
    def __init__(self, function):
        self.function = function


def create_people(numbers):
    """Their addresses are in another order at each call, as they are in each process."""
    people = [Person(0) for _ in numbers]
    random.SystemRandom().shuffle(people)
    for person, number in zip(people, numbers, strict=True):
        person.number = number
    return people


def resume_changed_job(job, old_argument, new_argument, accepted_changes=()):
    (first := LocalWorker(3, kill_steps=[-1], program="old")).run_job(job, old_argument)
    second = LocalWorker(6, program="new", accepted_changes=accepted_changes)
    second.snapshot = first.snapshot
    return second.run_job(job, new_argument)


def test_datetime_keeps_its_fold():
    repeated = datetime.fromtimestamp(1730613900, ZoneInfo("America/New_York"))
    assert repeated.fold == 1
    assert restore_copy({"time": repeated})["time"].timestamp() == 1730613900
    assert read_state(take_snapshot({"time": repeated}))["time"].fold == 1
    assert compute_state_digests([repeated]) != compute_state_digests([repeated.replace(fold=0)])


@pytest.mark.parametrize("size", [0, 2000], ids=["small", "packed"])
@pytest.mark.parametrize("nan", [np.nan, math.nan], ids=["numpy", "math"])
def test_nan_is_found_by_identity(nan, size):
    other = float("nan")
    state = {
        "counts": Counter([*range(size), nan, nan, other]),
        "seen": {*range(size), nan},
        "rows": dict.fromkeys([(index, nan) for index in range(size + 1)]),
        "records": [{"value": nan} for _ in range(size + 1)],
    }
    restored = restore_copy(state)
    assert restored["counts"][nan] == 2 and len(restored["counts"]) == size + 2
    assert nan in restored["seen"] and (size, nan) in restored["rows"]
    assert all(record["value"] is nan for record in restored["records"])


def test_new_program_replaces_an_initial_nan():
    def run_job(worker, limit):
        state = {"limit": limit}
        list(worker.steps(state))
        return state["limit"]

    assert resume_changed_job(run_job, math.nan, 2.0, ["state:limit"]) == 2.0


def test_snapshot_calls_no_method_of_a_container_subclass():
    state = {"cache": CountingCache(a=1, b=2), "items": ReversedList([1, 2, 3])}
    compute_state_digests(state)
    restored = restore_copy(state)
    assert state["cache"].hit_count == restored["cache"].hit_count == 0
    assert restored["items"][:] == [1, 2, 3]


@pytest.mark.parametrize("factory", [int, Counter, Schedule])
def test_new_defaultdict_subclass_keeps_its_factory(factory):
    def run_job(worker, factory):
        state = {}
        for step in worker.steps(state):
            if step == 0:
                state["counts"] = WordCounts(factory)
        return state["counts"].default_factory

    check_job(run_job, factory)


@pytest.mark.parametrize("fields", ["i2,f4", "i2,f4,i2", "i1,f8,i1", "i4,c8"])
def test_field_of_a_packed_dtype_keeps_its_alignment(fields):
    view = np.zeros(5000, fields)["f1"]
    view[:] = np.random.default_rng(0).normal(size=len(view))
    weights = np.ascontiguousarray(view[::-1])
    restored = restore_copy({"view": view})["view"]
    assert restored.flags.aligned == view.flags.aligned
    assert restored @ weights == view @ weights and restored.sum() == view.sum()


def test_row_of_a_structured_array_remains_a_view():
    def run_job(worker):
        state = {"accounts": np.zeros(4, "i2,f4")}
        for step in worker.steps(state):
            state.setdefault("row", state["accounts"][2])["f1"] += step
        return state["accounts"].tolist()

    check_job(run_job)


def test_row_that_precedes_its_new_array_remains_a_view():
    accounts = np.zeros(4, "i2,f4")

    def run_job(worker):
        state = {}
        for step in worker.steps(state):
            if step == 0:
                state["row"], state["accounts"] = (copy := accounts.copy())[2], copy
            state["row"]["f1"] += step
        return state["accounts"].tolist()

    check_job(run_job)


def test_row_of_a_constant_array_is_a_value():
    def run_job(worker):
        candidates, state = np.ones(6, "i2,f4"), {}
        for step in worker.steps(state):
            state["best"] = candidates[step]
        return state["best"].tolist()

    check_job(run_job)


def test_factory_that_a_step_defined_fails_only_if_it_is_used():
    def run_job(worker, key):
        state = {"history": []}
        for step in worker.steps(state):
            state["history"].append(WordCounts(lambda: 0.5))
            state["history"][-1]["loss"] += step
        return [counts[key] for counts in state["history"]]

    check_job(run_job, "loss")
    with pytest.raises(UsageError, match="default_factory that a checkpoint cannot save"):
        LocalWorker(6, [3]).run_job(run_job, "missing")


def test_digest_of_sets_in_cycles_is_independent_of_addresses():
    def compute_digests():
        people = create_people(range(8))
        for index, person in enumerate(people):
            person.neighbors = {people[(index + offset) % 8] for offset in (1, 3, 4)}
        return compute_state_digests({"people": people})

    assert compute_digests() == compute_digests() == compute_digests()


@pytest.mark.parametrize("is_in_state", [False, True])
def test_row_of_a_record_array_keeps_its_attributes(is_in_state):
    def run_job(worker):
        accounts = np.zeros(3, [("balance", "f8")])
        for step in worker.steps(state := {"row": None, "accounts": accounts}):
            if step == 0:
                state["row"] = (accounts if is_in_state else accounts.copy()).view(np.recarray)[1]
            state["row"].balance += step
        return state["row"].balance, accounts.tolist()

    check_job(run_job)


class Particle(Person):
    def __repr__(self):
        return "Particle"


@pytest.mark.parametrize("cls", [Person, Particle])
def test_digest_of_equal_members_in_cycles_is_independent_of_addresses(cls):
    def compute_digests(seed):
        people = [cls(0) for _ in range(8)]
        random.Random(seed).shuffle(people)
        for index, person in enumerate(people):
            person.history = [index]
            person.neighbors = {people[(index + offset) % 8] for offset in (1, 3, 4)}
        return compute_state_digests({"people": people})

    expected = compute_digests(0)
    assert all(compute_digests(seed) == expected for seed in range(1, 6))


STRING_VIEWS = {
    "row": lambda array: array[1],
    "column": lambda array: array[:, 2, 1],
    "steps": lambda array: array[::2, ::-3, 1:],
    "transpose": lambda array: array.transpose(2, 0, 1)[:, None, 1:],
    "flat": lambda array: array.reshape(-1)[7::13],
    "element": lambda array: array[2, 1, 0, ...],
    "whole": lambda array: array[...],
}


@pytest.mark.parametrize("is_initial", [False, True])
@pytest.mark.parametrize("view", STRING_VIEWS)
def test_slice_of_strings_remains_a_view(view, is_initial):
    def run_job(worker):
        labels = np.arange(60).astype(np.dtypes.StringDType()).reshape(5, 4, 3)
        initial = STRING_VIEWS[view](labels) if is_initial else None
        for step in worker.steps(state := {"view": initial, "labels": labels}):
            if state["view"] is None:
                state["view"] = STRING_VIEWS[view](labels)
            state["view"] += str(step) * 9
            labels += "."
        return labels.tolist(), state["view"].tolist(), state["view"] is initial

    check_job(run_job, step_count=3)


def test_random_views_of_strings_share_the_same_elements():
    generator = random.Random(0)
    for _ in range(200):
        shape = [generator.randint(1, 7) for _ in range(3)]
        view = array = np.arange(math.prod(shape)).reshape(shape).astype(np.dtypes.StringDType())
        steps = (generator.choice([-3, -1, 1, 2, 3]) for _ in shape)
        view = view[tuple(map(slice, map(generator.randrange, shape), [None] * 3, steps))]
        view = view.transpose(generator.sample(range(3), 3))
        view = generator.choice([view, view[0], np.broadcast_to(view, (2, *view.shape))])
        restored_array, restored_view = read_state(take_snapshot([array, view]))
        array += "!"
        restored_array += "!"
        assert restored_view.tolist() == view.tolist()
        assert restored_view.flags.writeable == view.flags.writeable


def test_function_keeps_its_match_if_an_argument_in_its_closure_changes():
    def run_job(worker, step_count):
        functions, state = [lambda x: x / step_count, lambda x: -x], {}
        functions += [(lambda rate: lambda x: x * rate)(step_count + i) for i in range(2)]
        for step in worker.steps(state):
            if step == 0:
                state["rules"] = list(map(Rule, functions))
        return [rule.function(10) for rule in state["rules"]]

    assert resume_changed_job(run_job, 10, 20) == [0.5, -10, 200, 210]


def test_members_of_a_set_get_their_own_fields():
    def run_job(worker):
        people = create_people(range(20))
        state = {"alive": set(people)}
        state["scores"] = {person: [] for person in people}
        for step in worker.steps(state):
            people[step].contact_count += step + 1
            state["scores"][people[step]].append(step)
        return [(p.number, p.contact_count, state["scores"][p]) for p in people]

    check_job(run_job)


def test_aliases_of_equal_members_of_a_set_are_named():
    def run_job(worker):
        people = create_people([0] * 20)
        for step in worker.steps({"alive": set(people)}):
            people[step].contact_count += 1

    assert list_lost_names(run_job) == ["people"]


def test_equal_members_without_aliases_resume():
    def run_job(worker):
        state = {"alive": set(create_people([0, 0, 0, 1, 2]))}
        for step in worker.steps(state):
            min(state["alive"], key=lambda p: (p.contact_count, p.number)).contact_count += step + 1
        return sorted((p.contact_count, p.number) for p in state["alive"])

    check_job(run_job)


def test_digest_of_a_set_is_independent_of_addresses():
    def compute_digests(numbers):
        return compute_state_digests({"visited": set(create_people(numbers))})

    assert compute_digests(range(20)) == compute_digests(range(20)) != compute_digests(range(1, 21))


@pytest.mark.parametrize(
    ("first", "second"),
    [([1], (1,)), (deque([1], 2), deque([1], 3)), (Rule(1), type("Other", (Rule,), {})(1))],
)
def test_digest_covers_the_type_of_a_container(first, second):
    assert compute_state_digests({"key": first}) != compute_state_digests({"key": second})


def create_pedigree(first_number):
    generation = [Person(first_number), Person(1)]
    for _ in range(60):
        parents, generation = generation, [Person(0), Person(1)]
        for person in generation:
            person.parents = list(parents)
    return {"population": generation, "step": 3}


def test_digest_of_shared_objects_has_few_paths_and_covers_all_of_them():
    digests = compute_state_digests(create_pedigree(0))
    assert list(digests) == ["population", "step"]
    assert digests == compute_state_digests(create_pedigree(0))
    assert digests != compute_state_digests(create_pedigree(2))
    excluded = compute_state_digests(create_pedigree(0), 1, ["population[0]/number"])
    assert "population[0]/contact_count" in excluded and "population[0]/number" not in excluded


def test_export_lists_each_of_many_shared_objects_once():
    leaves = flatten_state(read_state(take_snapshot(create_pedigree(7))))
    assert len(leaves) < 1000 and 7 in leaves.values()
    assert leaves["population[1]/parents[0]"] == Alias("population[0]/parents[0]")


def test_changed_program_resumes_with_many_shared_objects():
    def run_job(worker, _):
        state = {"best": None}
        for step in worker.steps(state):
            if step == 0:
                state["best"] = create_pedigree(0)
        return state["best"]["step"]

    assert resume_changed_job(run_job, 0, 1) == 3


@pytest.mark.parametrize(("maxlen", "expected"), [(8, [0, 1, 2, 3, 4, 5]), (2, [4, 5])])
def test_new_maxlen_reaches_a_deque(maxlen, expected):
    def run_job(worker, maxlen):
        state = {"recent": (recent := deque(maxlen=maxlen))}
        for step in worker.steps(state):
            recent.append(step)
        return list(state["recent"])

    assert resume_changed_job(run_job, 4, maxlen, ["state:recent"]) == expected


def store_function(worker, names):
    functions = {"double": lambda x: 2 * x, "triple": lambda x: 3 * x, "square": lambda x: x * x}
    functions = {name: functions[name] for name in names}
    state = {}
    for step in worker.steps(state):
        if step == 0:
            state["rule"] = Rule(functions["triple"])
    return state["rule"].function(10)


def test_function_is_found_after_another_of_its_name_was_added():
    old_names = ["double", "triple"]
    assert resume_changed_job(store_function, old_names, [*old_names, "square"]) == 30
    assert resume_changed_job(store_function, old_names, old_names[::-1]) == 30
    with pytest.raises(MismatchError, match=r"several functions named .*<lambda>"):
        resume_changed_job(store_function, old_names, ["double", "square"])


def test_instance_of_a_second_class_with_one_name_is_refused():
    def create_class(rate):
        class Account:
            def get_rate(self):
                return rate

        return Account

    def run_job(worker):
        classes, state = [create_class(1), create_class(2)], {}
        for _ in worker.steps(state):
            state["accounts"] = [cls() for cls in classes]

    with pytest.raises(UsageError, match="Account that a step has created: another class"):
        LocalWorker(2, [1]).run_job(run_job)


def test_attribute_that_a_replacement_lacks_stays_deleted():
    def run_job(worker):
        state = {"schedule": Schedule()}
        for step in worker.steps(state):
            if step == 2:
                state["schedule"] = Schedule()
                del state["schedule"].warmup_factor
        return getattr(state["schedule"], "warmup_factor", 1.0)

    check_job(run_job)


def test_keys_that_look_alike_stay_separate_outside_the_job():
    first, second = (enum.Enum(name, ["A"]) for name in ("First", "Second"))
    keys = [first.A, second.A, "A", Person(0), Person(0), float("nan"), float("nan")]
    state = read_state(take_snapshot({"scores": {key: i for i, key in enumerate(keys)}}))
    assert list(state["scores"].values()) == list(range(len(keys)))
    assert list(flatten_state(state).values()) == list(range(len(keys)))


RECORD_DTYPE = np.dtype((np.record, [("count", "q"), ("sizes", ">Q", 2)]))


@pytest.mark.parametrize("dtype", ["q", "Q", ">q", "l", RECORD_DTYPE, [("row", RECORD_DTYPE)]])
def test_equal_dtypes_keep_their_scalar_types(dtype):
    def list_types(dtype):
        return [dtype.base.type, *(list_types(dtype[name]) for name in dtype.names or ())]

    def run_job(worker):
        initial = np.zeros(2, dtype)
        for step in worker.steps(state := [initial]):
            if step == 0:
                state += [np.ones(2, dtype), np.ones(2, dtype)[0]]
            initial[0] = step
        return state[0] is initial, [(list_types(item.dtype), item.tobytes()) for item in state]

    check_job(run_job, step_count=2)


def test_changed_program_replaces_a_longlong_setting():
    def run_job(worker, limit):
        for _ in worker.steps(state := {"limit": np.longlong(limit)}):
            pass
        return state["limit"]

    (worker := LocalWorker(1, [-1], "old")).run_job(run_job, 1)
    worker.program, worker.accepted_changes = "new", ["state:limit"]
    assert worker.run_job(run_job, 2) == 2


@pytest.mark.parametrize("is_initial", [False, True])
@pytest.mark.parametrize("is_writeable", [False, True])
@pytest.mark.parametrize("axes", [(0, 1, 2), (2, 1, 0), (1, 2, 0)])
def test_strings_keep_their_memory_order_and_writeable_flag(axes, is_writeable, is_initial):
    def create_labels():
        labels = np.arange(24).reshape(2, 3, 4).transpose(axes).astype(np.dtypes.StringDType())
        labels.flags.writeable = is_writeable
        return labels

    def run_job(worker):
        initial = create_labels()
        for _ in worker.steps(state := [initial] * is_initial):
            if not state:
                state.append(create_labels())
        labels = state[0]
        return labels is initial, labels.tolist(), [*labels.ravel("K")], labels.flags.writeable

    check_job(run_job, step_count=2)


@pytest.mark.parametrize("axes", [(0, 1), (1, 0)])
@pytest.mark.parametrize("broadcast_axis", range(3))
def test_broadcast_strings_keep_their_iteration_order(axes, broadcast_axis):
    def create_labels():
        rows = np.arange(6).reshape(2, 3).transpose(axes).astype(np.dtypes.StringDType())
        shape = np.insert(rows.shape, broadcast_axis, 4)
        return np.broadcast_to(np.expand_dims(rows, broadcast_axis), shape)

    def run_job(worker):
        for _ in worker.steps(state := []):
            if not state:
                state.append(create_labels())
        labels = state[0]
        return labels.tolist(), [*labels.ravel("K")], np.strings.str_len(labels).strides

    check_job(run_job, step_count=2)


def test_broadcast_strings_keep_their_strides():
    def run_job(worker):
        for _ in worker.steps(state := []):
            state.append(np.broadcast_to(np.full(3, "", np.dtypes.StringDType()), (2, 3)))
        return state[0].strides

    check_job(run_job, step_count=2)
