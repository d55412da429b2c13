"""Scalars, containers, generators and state_dict objects."""

import collections
import dataclasses
import enum
import random
import re
import struct
import subprocess
import sys
import types
import typing

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.errors import MismatchError, UsageError
from stepmark.state import read_state
from tests.unit.state.helpers import (
    capture_state,
    check_resume,
    restore_copy,
    restore_state,
    take_snapshot,
    track_state,
    write_snapshot,
)

Point = collections.namedtuple("Point", "x y")
KEYS = st.none() | st.booleans() | st.integers() | st.text(st.characters()) | st.binary()
TREES = st.recursive(
    KEYS | st.floats() | st.complex_numbers() | st.binary().map(bytearray),
    lambda children: (
        st.lists(children)
        | st.tuples(children, children)
        | st.dictionaries(KEYS | st.tuples(KEYS), children)
    ),
    max_leaves=10,
)


class History:
    def __init__(self):
        self.items, self.total = [], np.zeros(2)

    def state_dict(self):
        return {"items": self.items, "total": self.total}

    def load_state_dict(self, saved):
        self.items.clear()
        self.total[:] = 0
        self.items.extend(saved["items"])
        self.total += saved["total"]


@settings(derandomize=True, max_examples=60, deadline=None, database=None)
@given(TREES, TREES)
def test_any_tree_restores_into_any_other(saved, initial):
    assert repr(restore_copy([saved], [initial])) == repr([saved])


@pytest.mark.parametrize(
    "value",
    [
        *(2**63, -(2**63) - 1, -(10**400), -0.0, "\ud800é", b"", Point(1, (2,))),
        *(np.float32(0.1), np.float64(2), np.bool_(True), np.longdouble(1) / 3, np.uint64(2**63)),
        *(np.str_(""), np.str_("a\0"), np.bytes_(b"a\0"), np.datetime64("2020-01-02")),
        np.zeros((), "i2,f8")[()],
        *(frozenset({1, (2, "a")}), {3, 1}, collections.deque([1, 2], 2)),
        *(collections.OrderedDict(b=1, a=2), collections.Counter(a=2, b=0)),
        *(collections.defaultdict(list, a=[1]), collections.defaultdict(None)),
        pytest.param(bytes(range(256)) * 999, id="large bytes"),
        pytest.param(bytearray(range(256)) * 999, id="large bytearray"),
    ],
    ids=lambda value: type(value).__name__,
)
def test_value_keeps_type_and_contents(value):
    for restored in (restore_copy([value])[0], read_state(take_snapshot([value]))[0]):
        assert type(restored) is type(value)
        assert restored == value
        assert isinstance(value, frozenset) or repr(restored) == repr(value)


def test_nan_payload_survives():
    bits = struct.pack("<Q", 0xFFF0000000000123)
    assert struct.pack("<d", restore_copy([*struct.unpack("<d", bits)])[0]) == bits


def test_containers_are_refilled_in_place_in_saved_order():
    inner, counts = [9, 9, 9], collections.defaultdict(lambda: 7, stale=1)
    target = {"removed": 1, "counts": counts, "inner": inner}
    saved = {"inner": [1], "added": 2, "counts": collections.defaultdict(lambda: 7, a=1)}
    restore_copy(saved, target)
    assert list(target.items()) == list(saved.items())
    assert target["inner"] is inner
    assert target["counts"] is counts
    assert counts["missing"] == 7


def test_local_namedtuple_uses_the_class_of_the_target():
    def create_state(value):
        class Pair(typing.NamedTuple):
            first: int

        return [Pair(value)]

    target = create_state(0)
    target_class = type(target[0])
    assert type(restore_copy(create_state(1), target)[0]) is target_class
    assert restore_copy(restore_copy(create_state(2)))[0].first == 2


@pytest.mark.parametrize("name", ["MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"])
def test_generators_continue_their_streams(name):
    def create_job():
        generator = np.random.Generator(getattr(np.random, name)(1))
        legacy, python = np.random.RandomState(getattr(np.random, name)(2)), random.Random(3)
        state = {"generator": generator, "legacy": legacy, "python": python, "children": []}

        def run_step(_):
            state["children"] += generator.spawn(1)
            return (
                generator.integers(2**32, dtype=np.uint32),
                [child.random() for child in state["children"]],
                (legacy.normal(), python.gauss(), np.random.normal(), random.gauss()),
            )

        return state, run_step

    check_resume(create_job)


def test_load_state_dict_receives_copies_and_global_generators_come_last():
    class RandomHistory(History):
        def load_state_dict(self, saved):
            super().load_state_dict(saved)
            random.random()

    def create_job():
        history = RandomHistory()

        def run_step(step):
            history.items.append(random.random())
            history.total += step
            return list(history.items), history.total.tolist()

        return {"history": history}, run_step

    check_resume(create_job)


def test_instances_and_enumeration_members_are_saved_by_their_fields():
    def create_job():
        @dataclasses.dataclass
        class Progress:
            total: int
            phase: enum.Enum

        phases = enum.Enum("Phase", "EVEN ODD")
        state = {"current": Progress(0, phases.EVEN), "past": []}

        def run_step(step):
            state["current"].total += step
            state["past"].append(Progress(state["current"].total, phases(1 + step % 2)))
            return repr(state)

        return state, run_step

    check_resume(create_job)
    assert read_state(take_snapshot(create_job()[0]))["current"] == {"total": 0, "phase": "EVEN"}


def test_dict_subclass_and_integer_enumeration_keep_their_types():
    def create_job():
        class Counts(dict):
            pass

        phases = enum.IntEnum("Phase", "EVEN ODD")
        state = {"counts": Counts(), "phase": phases.EVEN}

        def run_step(step):
            state["counts"][step] = state["phase"]
            state["counts"].total = getattr(state["counts"], "total", 0) + step
            state["phase"] = phases(1 + step % 2)
            return repr(state), type(state["counts"]) is Counts, state["counts"].total

        return state, run_step

    check_resume(create_job)


def test_cursor_is_returned():
    assert restore_state({}, take_snapshot({}, {"step": (1, 2)}), 1) == {"step": (1, 2)}


def create_local_namedtuple():
    class Local(Point):
        def get_sum(self):
            return self.x + self.y

    return Local(1, 2)


@pytest.mark.parametrize(
    "value",
    [
        *(object(), len, np.array([None]), np.zeros(1, [("a", object)]), np.ma.zeros(2)),
        *(type("Text", (str,), {})(), types.SimpleNamespace(handle=object())),
        *(random.SystemRandom(), create_local_namedtuple()),
    ],
    ids=lambda value: type(value).__name__,
)
def test_unsupported_value_names_its_key_path(value):
    with pytest.raises(UsageError, match=re.escape("state['a'][1]['b']")):
        capture_state({"a": [0, {"b": value}]})


def test_cycle_is_restored_and_is_read_without_its_back_reference():
    cycle = {"a": []}
    cycle["a"].append(cycle)
    restore_state(restored := {}, take_snapshot(cycle), 1)
    assert restored["a"][0] is restored
    assert read_state(take_snapshot(cycle)) == {"a": [None]}


def test_cycle_to_a_tuple_and_deep_nesting_are_refused():
    cycle = {"a": ([],)}
    cycle["a"][0].append(cycle["a"])
    with pytest.raises(UsageError, match=re.escape("state['a'][0][0]: the value contains itself")):
        capture_state(cycle)
    nested = []
    for _ in range(5000):
        nested = [nested]
    with pytest.raises(UsageError, match="nested too deeply"):
        capture_state(nested)


@pytest.mark.parametrize("value", [History(), collections.defaultdict(lambda: 1)])
def test_object_that_a_restore_cannot_create_is_refused(value):
    state = {"late": None}
    loop_state = track_state(state)
    state["late"] = value
    with pytest.raises(UsageError, match="'late'"):
        loop_state.capture_snapshot(None)
    with pytest.raises(UsageError, match="'late'"):
        restore_copy(state)


def test_replaced_object_is_loaded_into_the_initial_one():
    state, target = {"history": History()}, {"history": History()}
    loop_state = track_state(state)
    state["history"] = History()
    state["history"].items.append(1)
    restore_state(target, write_snapshot(loop_state), 1)
    assert target["history"].items == [1]


def test_different_root_type_is_a_mismatch():
    with pytest.raises(MismatchError, match="list"):
        restore_copy({}, [])


def test_numpy_state_does_not_import_torch():
    script = """
import sys, numpy
from stepmark.state import *
from stepmark.state.loop_state import LoopState
state = {"weights": numpy.ones(3), "names": {"a"}}
capture = LoopState(state, "", "__main__".__eq__).capture_snapshot(1)
buffer = memoryview(bytearray(capture.size_bytes))
capture.write_into(buffer, 2)
LoopState(state, "", "__main__".__eq__).restore_snapshot(buffer, 2)
encode_safetensors(read_state(buffer))
compute_state_digests(state)
print("torch" in sys.modules)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"
