"""A combination of flags is saved by its value."""

import enum

import pytest

from tests.unit.state.helpers import LocalWorker, restore_copy


class Status(enum.Flag):
    STARTED = 1
    EVALUATED = 2


class Mode(enum.IntFlag):
    READ = 1
    WRITE = 2


FLAGS = [Status(0), Status(3), Mode(3), Mode(9), ~Mode(0)]


@pytest.mark.parametrize("flags", FLAGS)
def test_combined_flags_are_restored(flags):
    state = {"flags": flags, "counts": {flags: 1}, "set": {flags}}
    restored = restore_copy(state, {"flags": None, "counts": {}, "set": set()})
    assert restored == state
    assert type(restored["flags"]) is type(flags)


@pytest.mark.parametrize("initial_value", [0, 1])
def test_step_combines_flags_in_a_key_and_an_attribute(initial_value):
    torch = pytest.importorskip("torch")

    def train(worker):
        model = torch.nn.Identity()
        model.status = Status(initial_value)
        state = {"model": model, "status": Status(initial_value), "values": []}
        for step in worker.steps(state):
            state["values"].append((model.status.value, state["status"].value))
            model.status = state["status"] = Status(step % 4)
        return state["values"]

    assert LocalWorker(6, [1, 2, 4]).run_job(train) == LocalWorker(6).run_job(train)
