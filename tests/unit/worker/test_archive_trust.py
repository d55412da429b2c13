"""A checkpoint from an archive may name only what the initial state holds."""

import collections
import dataclasses
import datetime
import enum
import math
import uuid
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.protocol.config import JobConfig
from stepmark.state.snapshot.format import Change, Composite, decode_structure
from stepmark.worker.archive_trust import check_archive_trust
from tests.unit.state.helpers import create_loop_state, write_snapshot

Pair = collections.namedtuple("Pair", "left right")
Phase = enum.Enum("Phase", "WARM_UP TRAINING")


@dataclasses.dataclass
class Größe:
    """A snapshot holds a name that is not ASCII in a node of its own."""

    value: object = None


class Holder:
    attribute = None

    def state_dict(self):
        return {}

    def load_state_dict(self, state):
        """Only the attribute changes."""


def compute_square(value):
    return value * value


def create_session(generation=0, trust_archive=False):
    return SimpleNamespace(
        assignment=SimpleNamespace(checkpoint_generation=generation),
        config=SimpleNamespace(job=JobConfig(trust_archive=trust_archive)),
        step=1,
    )


def start_job(initial_value):
    state = {"initial": initial_value, "holder": Holder()}
    return state, create_loop_state(state)


def save_attribute(value, initial_value=None, cursor=None):
    """Return the snapshot after a step that assigns value, and the names that it announces."""
    state, loop_state = start_job(initial_value)
    for _ in loop_state.wrap_batches(iter([0])):
        state["holder"].attribute = value
    return write_snapshot(loop_state, cursor), loop_state.named_code


def load_attribute(snapshot, session, initial_value=None):
    state, loop_state = start_job(initial_value)
    check_archive_trust(session, loop_state, snapshot)
    loop_state.restore_snapshot(snapshot, 1)
    return state["holder"].attribute


@pytest.mark.parametrize(
    ("value", "name"),
    [
        (Größe(1), f"{__name__}.Größe"),
        ([*range(2000), Größe(1)], f"{__name__}.Größe"),
        (Pair(1, 2), f"{__name__}.Pair"),
        (Phase.TRAINING, f"{__name__}.Phase"),
        (Größe, f"{__name__}.Größe"),
        (compute_square, f"{__name__}.compute_square"),
        (math.sqrt, "math.sqrt"),
        (np.load, "numpy.load"),
    ],
)
def test_other_code_is_announced_and_needs_the_option(value, name):
    snapshot, announced_names = save_attribute(value)
    assert announced_names == [name]
    with pytest.raises(UsageError, match=rf"lacks: {name}\. .*--trust-archive"):
        load_attribute(snapshot, create_session())
    assert load_attribute(snapshot, create_session(trust_archive=True)) == value
    assert load_attribute(snapshot, create_session(generation=1)) == value


def test_class_in_the_cursor_is_refused():
    snapshot, _ = save_attribute(None, cursor={uuid.UUID(int=1): 1})
    with pytest.raises(UsageError, match=r"uuid\.UUID"):
        load_attribute(snapshot, create_session())


@pytest.mark.parametrize(
    "value",
    [
        [Größe(1), Größe(2), Pair(3, 4), Phase.TRAINING],
        {datetime.date(2020, 1, 2): collections.deque([1.5]), b"key": {frozenset("a")}},
    ],
)
def test_initial_classes_and_built_in_types_need_no_option(value):
    snapshot, announced_names = save_attribute(value, [Größe(), Pair(0, 0), Phase.WARM_UP])
    assert not announced_names
    assert load_attribute(snapshot, create_session(), [Größe(), Pair(0, 0), Phase.WARM_UP]) == value


def test_estimator_may_hold_dtypes_but_no_other_class():
    preprocessing = pytest.importorskip("sklearn.preprocessing")
    state, loop_state = start_job(preprocessing.StandardScaler())
    for _ in loop_state.wrap_batches(iter([0])):
        state["initial"].types_ = [np.dtype("f4"), np.float32, float, np.memmap]
    with pytest.raises(UsageError, match=r"lacks: numpy\.memmap\. "):
        check_archive_trust(create_session(), loop_state, write_snapshot(loop_state))


def test_paths_of_version_2_count_if_they_can_lead_to_code():
    structure = decode_structure(save_attribute(None)[0])
    expected = ["train().helpers.activation", "train().model.forward.__globals__"]
    structure.origins[len(structure.nodes)] = f"<before loop>{expected[0]}"
    structure.nodes.append(Composite("reference", []))
    structure.changes += [Change("assign", path, "size", 1) for path in ("train()", expected[1])]
    assert start_job(None)[1].code_finder.list_names(structure) == expected
