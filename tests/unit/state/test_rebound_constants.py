"""A restore of a rebound key leaves the initial array alone, unless a variable needs it."""

import numpy as np
import pytest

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
    initial = current = library.ones(3)
    state = {"w": initial}

    def run_step():
        nonlocal current
        state["w"] = current = current + len(initial)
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
