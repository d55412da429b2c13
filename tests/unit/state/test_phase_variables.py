"""A resume computes the same digests for the variables that the code between two phases sets."""

import sys
import weakref

import numpy as np
import pytest

from stepmark.state.variables import phase_variables
from stepmark.state.variables.control_flow import find_constant_locals
from tests.unit.state.helpers import LocalWorker, create_loop_state


def run_phase(worker, state, **options):
    """Return the LoopState and the steps. A worker with a snapshot restores it and has none."""
    loop_state = create_loop_state(state, exempt=[worker], **options)
    if is_skipped := worker.snapshot is not None:
        loop_state.restore_snapshot(worker.snapshot.data, 1)

    def iterate_steps():
        yield from range(0 if is_skipped else 3)
        worker.snapshot = loop_state.capture_final_state(None, 1)
        worker.loop_state = loop_state
        loop_state.invalidate_step_locals(())

    return loop_state.wrap_batches(iterate_steps())


def begin_next_phase(worker):
    return create_loop_state({}, exempt=[worker]).digest_variables_since(worker.loop_state)


def list_differing_names(job, *arguments):
    worker = LocalWorker(0)
    first, resumed = (worker.run_job(job, *arguments) for _ in range(2))
    return resumed.list_differing_names(first.digests)


@pytest.mark.parametrize(
    "options", [{"process_local": ["losses", "count"]}, {"save_variables": False}]
)
def test_variable_of_an_earlier_process_local_counts_only_if_it_is_rebound(options):
    def train(worker, is_rebound):
        losses, count = [], 0
        for step in run_phase(worker, {}, **options):
            losses.append(step)
            count += step
        count = 0
        if is_rebound:
            losses = [worker.generation]
        return begin_next_phase(worker)

    assert list_differing_names(train, False) == set()
    assert list_differing_names(train, True) == {"losses"}


def test_state_of_a_finished_phase_counts_by_its_saved_contents():
    torch = pytest.importorskip("torch")

    def train_teacher(worker):
        model = torch.nn.Linear(2, 2)
        state = {"model": model, "optimizer": torch.optim.AdamW(model.parameters())}
        for _ in run_phase(worker, state):
            model(torch.ones(2)).sum().backward()
            state["optimizer"].step()
            state["center"] = torch.rand(3, 3)[1]
        return state

    def train(worker, noise):
        result = train_teacher(worker)
        center = result["center"]  # noqa: F841
        result["model"].bias.data += noise * worker.generation
        return begin_next_phase(worker)

    assert list_differing_names(train, 0) == set()
    assert list_differing_names(train, 1) == {"result"}


def test_digests_of_an_earlier_release_are_accepted():
    def train(worker):
        for _ in run_phase(worker, state := {"weights": np.zeros(2)}):
            state["weights"] += 1
        weights = state["weights"]  # noqa: F841
        return begin_next_phase(worker)

    variables = LocalWorker(0).run_job(train)
    assert variables.digests["weights"] != variables.plain_digests["weights"]
    stored_digests = {name: variables.plain_digests[name] for name in variables.digests}
    assert not variables.list_differing_names(stored_digests)


def test_object_at_the_address_of_a_freed_iterator_is_not_taken_for_it():
    class Wrapper:
        def __init__(self, batches=None):
            self.batches = batches

        def __iter__(self):
            return self

        def __next__(self):
            return next(self.batches)

    def train(worker):
        constants = [Wrapper() for _ in range(5000)]
        for _ in Wrapper(run_phase(worker, {}, process_local=["Wrapper", "self"])):
            pass
        constants = [Wrapper() for _ in constants]
        return begin_next_phase(worker)

    assert "constants" not in LocalWorker(0).run_job(train).digests


class Setting:
    def __init__(self, value):
        self.value = value


@pytest.mark.parametrize(
    "create_value",
    [
        Setting,
        float,
        lambda value: [value],
        lambda value: {"table": np.full(2, value)},
        lambda value: np.full(2, value),
        lambda value: enumerate([value]),
    ],
)
def test_listed_variable_that_is_rebound_at_the_same_address_is_compared(create_value, monkeypatch):
    def train(worker):
        setting = create_value(0)
        for _ in run_phase(worker, {}, process_local=["setting"]):
            pass
        setting = create_value(worker.generation)  # noqa: F841
        return begin_next_phase(worker)

    def get_address(value):
        """All values of this type have one, as if the allocator had reused it."""
        return 8 if type(value) is cls and sys._getframe(1).f_code.co_name in callers else id(value)

    cls, callers = type(create_value(0)), ("create_identity_test", "<lambda>")
    monkeypatch.setattr(phase_variables, "id", get_address, raising=False)
    assert list_differing_names(train) == {"setting.value" if cls is Setting else "setting"}


def test_listed_log_may_grow_between_phases():
    def train(worker):
        log = []
        for step in run_phase(worker, {}, process_local=["log"]):
            log.append({"step": step})
        log.append("the first phase has ended")
        return begin_next_phase(worker)

    assert list_differing_names(train) == set()


def test_listed_arrays_may_stay_or_be_freed_between_phases():
    def train(worker):
        table, cache = np.zeros(2), [np.zeros(2)]
        for step in run_phase(worker, {}, process_local=["table", "cache"]):
            table += step
        reference = weakref.ref(cache[0])
        del cache
        assert reference() is None
        del reference
        return begin_next_phase(worker)

    assert list_differing_names(train) == set()


def test_listed_local_that_cannot_be_rebound_is_not_read():
    def train(worker):
        settings = [Setting(0)]
        for _ in run_phase(worker, {}, process_local=["settings"]):
            pass
        settings.append(Setting(worker.generation))
        return begin_next_phase(worker)

    assert list_differing_names(train) == set()


def test_constant_locals_exclude_those_that_later_or_nested_code_binds():
    def run_job():
        constant, cell, rebound, deleted, assigned_cell = range(5)

        def assign_cell():
            nonlocal assigned_cell
            assigned_cell = cell

        for _ in range(2):
            names = find_constant_locals(sys._getframe().f_code, sys._getframe().f_lasti)
        rebound = constant  # noqa: F841
        del deleted
        return names

    assert run_job() == {"constant", "cell", "assign_cell"}
