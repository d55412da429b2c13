"""A restore of a rebound key leaves the initial array alone, unless a variable needs it.

A loop that needs both is refused.
"""

import weakref

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.state import Origins, compute_state_digests, restore_state
from tests.unit.state.helpers import take_snapshot


def create_job_with_constant(library):
    initial = library.ones(3)
    state = {"layers": [{"w": initial}]}

    def run_step():
        state["layers"][0]["w"] = state["layers"][0]["w"] + initial
        return state["layers"][0]["w"].tolist()

    return state, run_step


def create_job_with_variable(library):
    current = library.ones(3)
    state = {"w": current}

    def run_step():
        nonlocal current
        state["w"] = current = current + 3
        return current.tolist()

    return state, run_step


def create_job_with_copy(library):
    current = library.ones(3)
    state = {"w": current}

    def run_step():
        current[:] += 1
        state["w"] = current * 1
        return current.tolist()

    return state, run_step


@pytest.mark.parametrize("library_name", ["numpy", "torch"])
@pytest.mark.parametrize(
    "create_job", [create_job_with_constant, create_job_with_variable, create_job_with_copy]
)
def test_job_that_resumes_after_each_step_gives_the_same_values(create_job, library_name):
    library = pytest.importorskip(library_name)
    _, run_step = create_job(library)
    expected, actual, snapshot = [run_step() for _ in range(4)], [], None
    for _ in expected:
        state, run_step = create_job(library)
        origins = Origins(state)
        if snapshot:
            restore_state(state, snapshot, 1)
        actual.append(run_step())
        compute_state_digests(state)  # As under `stepmark check`.
        snapshot = take_snapshot(state, origins=origins)
    assert np.array_equal(actual, expected)


def iterate_steps(state, snapshots, step_count=4):
    """Restore from the last of snapshots, then run one step and append its snapshot."""
    origins = Origins(state)
    if snapshots:
        restore_state(state, snapshots[-1], 1)
    for _ in range(step_count if snapshots is None else 1):
        yield
        snapshot = take_snapshot(state, origins=origins)
        if snapshots is not None:
            snapshots.append(snapshot)


def add_through_temporary_variable(library, snapshots):
    initial = library.ones(3)
    state = {"w": initial}
    for _ in iterate_steps(state, snapshots):
        updated = state["w"] + initial
        state["w"] = updated
    return state["w"]


def keep_previous_value(library, snapshots):
    current = library.ones(3)
    state = {"w": current}
    for _ in iterate_steps(state, snapshots):
        previous = current
        state["w"] = current = previous * 2
    return current


def leave_initial_variable_unused(library, snapshots):
    initial = library.ones(3)
    current = initial
    state = {"w": current}
    for _ in iterate_steps(state, snapshots):
        state["w"] = current = current * 2
    return current


def rebind_container(library, snapshots):
    initial = {"w": library.ones(3)}
    state = {"layer": initial}
    for _ in iterate_steps(state, snapshots):
        state["layer"] = {"w": state["layer"]["w"] + initial["w"]}
    return state["layer"]["w"]


def follow_container(library, snapshots):
    layer = [library.ones(3)]
    state = {"layer": layer}
    for _ in iterate_steps(state, snapshots):
        state["layer"] = layer = [layer[0] * 2]
    return layer[0]


def rebind_buffer(_library, snapshots):
    torch = pytest.importorskip("torch")
    initial, module = torch.ones(3), torch.nn.Module()
    module.register_buffer("total", initial)
    module.hidden = initial
    for _ in iterate_steps([module], snapshots):
        module.total = module.total + initial
        module.hidden = module.hidden + module.total
    return module.hidden


def keep_initial_value_under_another_key(library, snapshots):
    current = library.ones(3)
    state = {"best": current, "w": current}
    for _ in iterate_steps(state, snapshots):
        state["w"] = current = current * 2
        if current[0] == 4:
            state["best"] = current * 5
    return current + state["best"]


def follow_second_key_in_another_object(library, snapshots):
    holder = [library.ones(3)]
    state = {"best": holder[0], "w": holder[0]}
    for _ in iterate_steps(state, snapshots):
        state["w"] = holder[0] = holder[0] * 2
    return holder[0] + state["best"]


def assign_variables_before_their_use(library, snapshots):
    initial = current = best = library.ones(3)
    state = {"w": current, "best": best}
    for _ in iterate_steps(state, snapshots):
        current = state["w"] + initial
        best = current * 2
        state.update(w=current, best=best)
    return state["w"] + state["best"]


@pytest.mark.parametrize("library_name", ["numpy", "torch"])
@pytest.mark.parametrize(
    "run_loop",
    [
        add_through_temporary_variable,
        keep_previous_value,
        leave_initial_variable_unused,
        rebind_container,
        follow_container,
        rebind_buffer,
        keep_initial_value_under_another_key,
        follow_second_key_in_another_object,
        assign_variables_before_their_use,
    ],
)
def test_loop_with_local_variables_resumes_after_each_step(run_loop, library_name):
    library, snapshots = pytest.importorskip(library_name), []
    results = [run_loop(library, snapshots).tolist() for _ in range(4)]
    assert results[-1] == run_loop(library, None).tolist()


@pytest.mark.parametrize("library_name", ["numpy", "torch"])
def test_loop_with_constant_and_variable_is_refused(library_name):
    initial = current = pytest.importorskip(library_name).ones(3)
    state = {"w": initial}
    message = "'w' was rebound, and variable 'current' .* while variable 'initial'"
    with pytest.raises(UsageError, match=message):
        for _ in iterate_steps(state, None):
            state["w"] = current = current + initial


def test_two_variables_that_follow_keys_of_one_object_are_refused():
    best = current = np.ones(3)
    state = {"w": current, "best": best}
    with pytest.raises(
        UsageError, match=r"'w' and 'best' .* variable 'current' .* variable 'best'"
    ):
        for _ in iterate_steps(state, None):
            current += best.sum()
            state["best"] = best = current.copy()


def test_constant_and_variable_in_other_objects_are_refused():
    holder = dict.fromkeys(["initial", "current"], np.ones(3))
    state = {"w": holder["initial"]}
    with pytest.raises(UsageError, match="'w' was rebound, and an object outside the state"):
        for _ in iterate_steps(state, None):
            state["w"] = holder["current"] = holder["current"] + holder["initial"]


def test_reading_the_variables_keeps_no_array_alive():
    current = np.ones(3)
    state, get_initial = {"w": current}, weakref.ref(current)
    for _ in iterate_steps(state, None):
        state["w"] = current = current + 1
        assert get_initial() is None
