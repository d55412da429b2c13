"""Objects with C data, placeholders, and values that hold functions or serve as keys."""

import collections
import ctypes
import dataclasses
import datetime
import decimal
import pickle
from xml.etree import ElementTree

import pytest

from stepmark.errors import UsageError
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.export import encode_safetensors
from stepmark.state.snapshot.restore import read_state
from tests.unit.state.helpers import (
    LocalWorker,
    check_job,
    list_lost_names,
    restore_copy,
    take_snapshot,
)


@dataclasses.dataclass(frozen=True)
class Holder:
    value: object


@pytest.mark.parametrize(
    ("create_value", "change_value"),
    [
        (lambda: ElementTree.Element("root"), lambda root, step: root.set("step", str(step))),
        (lambda: [ElementTree.Element("a") for _ in range(300)], lambda v, s: v[0].set("s", "1")),
        (lambda: ctypes.c_int(-1), lambda number, step: setattr(number, "value", step)),
    ],
)
def test_changed_c_data_is_refused_by_name(create_value, change_value):
    def train(worker):
        carried = create_value()
        for step in worker.steps({}):
            change_value(carried, step)

    assert list_lost_names(train) == ["carried"]


def test_written_memoryview_is_named_and_unchanged_c_data_is_not():
    def train(worker):
        root, counts = ElementTree.fromstring("<a><b/></a>"), memoryview(bytearray(8)).cast("I")
        for step in worker.steps({}):
            counts[step % 2] += len(root) + len(root[0].attrib)

    assert list_lost_names(train) == ["counts"]


@pytest.mark.parametrize("use_value", [repr, str, format, bytes, dir, reversed, pickle.dumps])
def test_placeholder_refuses_conversion(use_value):
    with pytest.raises(UsageError, match="errors held a ValueError"):
        use_value(UnsavedValue("errors", "builtins:ValueError"))


def test_instances_as_keys_are_read_as_their_fields():
    state = read_state(take_snapshot({"keys": {Holder(1): 2, (Holder(3),): 4}, "set": {Holder(5)}}))
    assert list(state["keys"].items()) == [({"value": 1}, 2), (({"value": 3},), 4)]
    assert list(state["set"]) == [{"value": 5}]


def test_standard_values_are_restored_and_exported():
    state = {datetime.date(2020, 1, 2): decimal.Decimal("1.50"), "time": datetime.time(3)}
    assert restore_copy(state) == read_state(take_snapshot(state)) == state
    assert b"1.50" in encode_safetensors(state)


def test_nested_default_factories_are_restored():
    def train(worker):
        def create_tree():
            return collections.defaultdict(create_tree)

        counts = collections.defaultdict(lambda: collections.defaultdict(lambda: 7))
        state = {"counts": counts, "tree": create_tree()}
        for step in worker.steps(state):
            state["tree"][0][step % 2][step][0] = counts[step % 2][step]
        return state

    check_job(train)


def test_function_created_by_loop_is_refused_in_state():
    def train(worker):
        for _ in worker.steps(state := {}):
            state["layer"] = Holder(lambda: 1)

    with pytest.raises(UsageError, match="layer/value"):
        LocalWorker(4, [2]).run_job(train)
