"""A restore refills what the loop changed in place, and replaces what it rebound."""

import weakref

import numpy as np
import pytest

from stepmark.errors import UsageError
from tests.unit.state.helpers import (
    LocalWorker,
    LostVariablesError,
    check_job,
    check_resume,
    list_lost_names,
)


def create_job_with_constant(library):
    initial = library.ones(3)
    state = {"layers": [{"w": initial}]}

    def run_step(_step):
        state["layers"][0]["w"] = state["layers"][0]["w"] + initial
        return state["layers"][0]["w"].tolist()

    return state, run_step


def create_job_with_variable(library):
    current = library.ones(3)
    state = {"w": current}

    def run_step(_step):
        nonlocal current
        state["w"] = current = current + 3
        return current.tolist()

    return state, run_step


def create_job_with_copy(library):
    current = library.ones(3)
    state = {"w": current}

    def run_step(_step):
        current[:] += 1
        state["w"] = current * 1
        return current.tolist()

    return state, run_step


@pytest.mark.parametrize("library_name", ["numpy", "torch"])
def test_initial_value_that_the_state_has_dropped_is_a_constant(library_name):
    library = pytest.importorskip(library_name)
    check_resume(lambda: create_job_with_constant(library))


@pytest.mark.parametrize("library_name", ["numpy", "torch"])
@pytest.mark.parametrize("create_job", [create_job_with_variable, create_job_with_copy])
def test_closure_that_follows_the_state_is_named(create_job, library_name):
    library = pytest.importorskip(library_name)
    with pytest.raises(LostVariablesError, match="run_step"):
        check_resume(lambda: create_job(library))


def add_through_temporary_variable(worker, library):
    initial = library.ones(3)
    state = {"w": initial}
    for _ in worker.steps(state):
        updated = state["w"] + initial
        state["w"] = updated
    return state["w"]


def keep_previous_value(worker, library):
    current = library.ones(3)
    state = {"w": current}
    for _ in worker.steps(state):
        previous = current
        state["w"] = current = previous * 2
    return current


def leave_initial_variable_unused(worker, library):
    initial = library.ones(3)
    current = initial
    state = {"w": current}
    for _ in worker.steps(state):
        state["w"] = current = current * 2
    return current


def rebind_container(worker, library):
    initial = {"w": library.ones(3)}
    state = {"layer": initial}
    for _ in worker.steps(state):
        state["layer"] = {"w": state["layer"]["w"] + initial["w"]}
    return state["layer"]["w"]


def follow_container(worker, library):
    layer = [library.ones(3)]
    state = {"layer": layer}
    for _ in worker.steps(state):
        state["layer"] = layer = [layer[0] * 2]
    return layer[0]


def rebind_buffer(worker, _library):
    torch = pytest.importorskip("torch")
    initial, module = torch.ones(3), torch.nn.Module()
    module.register_buffer("total", initial)
    module.hidden = initial
    for _ in worker.steps([module]):
        module.total = module.total + initial
        module.hidden = module.hidden + module.total
    return module.hidden


def keep_initial_value_under_another_key(worker, library):
    current = library.ones(3)
    state = {"best": current, "w": current}
    for _ in worker.steps(state):
        state["w"] = current = current * 2
        if current[0] == 4:
            state["best"] = current * 5
    return current + state["best"]


def follow_second_key_in_another_object(worker, library):
    holder = [library.ones(3)]
    state = {"best": holder[0], "w": holder[0]}
    for _ in worker.steps(state):
        state["w"] = holder[0] = holder[0] * 2
    return holder[0] + state["best"]


def assign_variables_before_their_use(worker, library):
    initial = current = best = library.ones(3)
    state = {"w": current, "best": best}
    for _ in worker.steps(state):
        current = state["w"] + initial
        best = current * 2
        state.update(w=current, best=best)
    return state["w"] + state["best"]


def rebind_view_of_constant(worker, library):
    initial = library.ones((2, 2))
    state = {"w": initial.ravel(), "row": initial[0]}
    for _ in worker.steps(state):
        state["w"] = state["w"] + initial.ravel()
        state["row"] = state["row"] + initial[0]
    return state["w"] + state["row"].sum()


def keep_constant_and_variable(worker, library):
    initial = current = library.ones(3)
    state = {"w": initial}
    for _ in worker.steps(state):
        state["w"] = current = current + initial
    return current


def separate_two_variables(worker, library):
    best = current = library.ones(3)
    state = {"w": current, "best": best}
    for _ in worker.steps(state):
        current += best.sum()
        state["best"] = best = current * 2
    return state["w"] + best


def keep_constant_and_variable_in_another_object(worker, library):
    holder = dict.fromkeys(["initial", "current"], library.ones(3))
    state = {"w": holder["initial"]}
    for _ in worker.steps(state):
        state["w"] = holder["current"] = holder["current"] + holder["initial"]
    return state["w"]


def change_shape_and_dtype(worker, library):
    current = library.arange(2)
    state = {"w": current}
    for _ in worker.steps(state):
        state["w"] = current = library.concatenate([current, current[-1:] / 3])
    return current


def exchange_buffers_with_the_state(worker, library):
    buffers = library.ones(3), library.zeros(3)
    state = {"w": buffers[0]}
    for step in worker.steps(state):
        buffers[1 - step % 2][:] += state["w"] * 2
        state["w"] = buffers[1 - step % 2]
        state["w"] += 1
    return buffers[0] + 100 * buffers[1]


def update_views_through_their_base(worker, library):
    flat = library.ones(6)
    state = {"first": flat[:2], "second": flat[2:4]}
    for _ in worker.steps(state):
        flat += state["first"].sum()
        state["second"] *= 2
    return flat


def take_aliases_after_the_restore(worker, library):
    state = {"w": library.ones(3), "v": library.ones(3)}
    batches = worker.steps(state)
    initial, copied, view = state["w"], state["v"] * 1, state["v"][:2]
    for _ in batches:
        state["w"] = state["w"] + initial + copied
        view += 1
    return state["w"] + state["v"]


def update_state_through_views(worker, library):
    state = {"grid": library.ones((3, 3))}
    row, column = state["grid"][1], state["grid"][:, 2]
    for _ in worker.steps(state):
        row += column.sum()
    return state["grid"]


def follow_parameter_data(worker, _library):
    torch = pytest.importorskip("torch")
    parameter = torch.nn.Parameter(torch.ones(3))
    anchor = parameter.detach()
    for _ in worker.steps([parameter]):
        parameter.data = anchor = anchor * 2
    return parameter


def rebind_parameter_data(worker, _library):
    torch = pytest.importorskip("torch")
    parameter = torch.nn.Parameter(torch.ones(3))
    anchor = parameter.detach()
    for _ in worker.steps([parameter]):
        parameter.data = parameter.data + anchor
    return parameter


@pytest.mark.parametrize("library_name", ["numpy", "torch"])
@pytest.mark.parametrize(
    "run_loop",
    [
        add_through_temporary_variable,
        rebind_container,
        rebind_buffer,
        rebind_view_of_constant,
        update_state_through_views,
        rebind_parameter_data,
    ],
)
def test_loop_with_local_variables_resumes_after_each_step(run_loop, library_name):
    library = pytest.importorskip(library_name)
    check_job(lambda worker: run_loop(worker, library).tolist())


@pytest.mark.parametrize("library_name", ["numpy", "torch"])
@pytest.mark.parametrize(
    ("run_loop", "expected_names"),
    [
        (keep_previous_value, ["current"]),
        (leave_initial_variable_unused, ["current"]),
        (follow_container, ["layer"]),
        (keep_initial_value_under_another_key, ["current"]),
        (follow_second_key_in_another_object, ["holder"]),
        (assign_variables_before_their_use, ["best", "current"]),
        (keep_constant_and_variable, ["current"]),
        (separate_two_variables, ["best"]),
        (keep_constant_and_variable_in_another_object, ["holder"]),
        (change_shape_and_dtype, ["current"]),
        (exchange_buffers_with_the_state, ["buffers"]),
        (update_views_through_their_base, ["flat"]),
        (take_aliases_after_the_restore, ["copied", "initial"]),
        (follow_parameter_data, ["anchor"]),
    ],
)
def test_variable_that_a_restore_does_not_refill_is_named(run_loop, expected_names, library_name):
    assert list_lost_names(run_loop, pytest.importorskip(library_name)) == expected_names


def test_array_is_resized_in_place():
    def train(worker):
        state = {"log": np.zeros(1)}
        for step in worker.steps(state):
            state["log"].resize(300 * (step + 1), refcheck=False)
            state["log"][-1] = step
        return state["log"].tolist()

    check_job(train)


@pytest.mark.parametrize("change", ["grow", "shrink", "reshape"])
def test_variable_for_an_array_that_changes_its_shape_is_named(change):
    def train(worker):
        state = {"log": (log := np.zeros(600))}
        for step in worker.steps(state):
            log.resize({"grow": 90_000, "shrink": 599, "reshape": (2, 300)}[change], refcheck=False)
            log += step

    assert list_lost_names(train) == ["log"]


def test_rebound_state_is_refused():
    def train(worker):
        state, total = {"total": 0}, 0
        for step in worker.steps(state):
            total += step
            state = {"total": total}

    with pytest.raises(UsageError, match="state was the state and has been rebound"):
        check_job(train)


def test_rebound_arrays_are_freed():
    def train(worker):
        current = np.ones(3)
        state = {"w": current, "v": np.ones(3)}
        get_variable, get_entry = weakref.ref(current), weakref.ref(state["v"])
        for _ in worker.steps(state):
            state["w"] = current = current + 1
            state["v"] = state["v"] + 1
            assert get_entry() is None
            assert get_variable() is None

    LocalWorker(3, [9]).run_job(train)
