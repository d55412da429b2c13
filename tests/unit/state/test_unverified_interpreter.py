"""An interpreter whose object layout is unknown refuses sets, and saves everything else."""

import ctypes
import runpy
import sys

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.state import read_state
from stepmark.state.codec import packing, set_layout
from stepmark.state.memory import interpreter, ranges
from tests.unit.state.helpers import create_loop_state, restore_copy, take_snapshot, write_snapshot


@pytest.fixture
def mark_unverified(monkeypatch):
    def patch_modules():
        for name, module in list(sys.modules.items()):
            if name.startswith("stepmark.") and "IS_VERIFIED_INTERPRETER" in vars(module):
                monkeypatch.setattr(module, "IS_VERIFIED_INTERPRETER", False)
        count = runpy.run_path(packing.__file__)["_UNSHARED_COUNT"]
        monkeypatch.setattr(packing, "_UNSHARED_COUNT", count)
        # Any access to an object's fields now raises NameError.
        monkeypatch.delattr(set_layout, "_view_fields")
        monkeypatch.delattr(ranges, "_OBJECT_HEADER_BYTES")

    return patch_modules


@pytest.mark.parametrize(
    ("name", "value"), [("version_info", (3, 16, 0)), ("abiflags", "t"), ("maxsize", 2**31 - 1)]
)
def test_other_interpreter_is_unverified(monkeypatch, name, value):
    assert interpreter.IS_VERIFIED_INTERPRETER
    with monkeypatch.context() as patch:
        patch.setattr(sys, name, value)
        is_verified = runpy.run_path(interpreter.__file__)["IS_VERIFIED_INTERPRETER"]
    assert not is_verified


def test_set_has_no_other_field_than_its_weak_reference_list():
    assert set.__basicsize__ == object.__basicsize__ + ctypes.sizeof(set_layout._SetFields) + 8


@pytest.mark.parametrize("members", [set(), frozenset("ab"), set(range(5000))])
def test_set_is_refused_by_name(mark_unverified, members):
    mark_unverified()
    with pytest.raises(UsageError, match=r"state\['seen'\]: the order of a set"):
        take_snapshot({"seen": members})


def test_stored_set_is_read_but_not_resumed(mark_unverified):
    snapshot = write_snapshot(create_loop_state({"seen": {8, 0}}))
    mark_unverified()
    assert read_state(snapshot) == {"seen": {0, 8}}
    with pytest.raises(UsageError, match="'seen': the order of a set"):
        create_loop_state({}).restore_snapshot(snapshot, 1)


def test_arrays_and_aliases_are_restored(mark_unverified):
    mark_unverified()
    array, rows = np.arange(10), [[index] for index in range(2000)]
    restored = restore_copy({"array": array, "view": array[3:], "rows": rows, "row": rows[7]})
    restored["view"][0] = -1
    assert restored["array"].tolist() == [0, 1, 2, -1, *range(4, 10)]
    assert restored["rows"] == rows and restored["row"] is restored["rows"][7]


def test_module_with_a_non_persistent_buffer_is_restored(mark_unverified):
    torch = pytest.importorskip("torch")
    pytest.importorskip("stepmark.state.torch.modules")
    mark_unverified()
    saved, restored = torch.nn.Module(), torch.nn.Module()
    saved.register_buffer("cache", torch.ones(2), persistent=False)
    restore_copy([saved], [restored])
    assert restored.cache.tolist() == [1, 1] and not restored.state_dict()
