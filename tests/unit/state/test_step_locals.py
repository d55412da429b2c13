"""A local that only steps have bound is kept or named if a later step may read it."""

import contextlib
import sys

import numpy as np
import pytest

from stepmark.state.variables.control_flow import find_live_locals
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names


def iterate_live_locals(results):
    yield 0
    frame = sys._getframe(1)
    results.append(find_live_locals(frame.f_code, frame.f_lasti))


def use_temporaries(batches):
    for step in batches:
        first, second = step, -step
        first = first + second
        squares = [item * item for item in (first, second)]
        with contextlib.nullcontext() as context:
            print(squares, context)


def repeat_condition(batches):
    for step in batches:
        if step % 2:
            loss = step
        for item in range(step):
            total = item
        if step % 2:
            print(loss, total)


def read_after_loop(batches):
    for step in batches:
        last = step
    return "last" in locals() and last


def bind_in_handler(batches):
    for step in batches:
        try:
            int("")
        except ValueError as error:
            message = str(error)
        if not step:
            print(message)


def compare_with_previous(batches):
    for step in batches:
        if step % 100 == 0:
            current = [step]
            if step:
                print(current, previous)  # noqa: F821
            previous = current  # noqa: F841


def accumulate_in_while_loop(batches):
    while (step := next(batches, None)) is not None:
        total = total + step if step else 0  # noqa: F821, F841


@pytest.mark.parametrize(
    ("function", "possible_names", "carried_names"),
    [
        (use_temporaries, set(), set()),
        (repeat_condition, {"loss", "total"}, set()),
        (read_after_loop, {"last"}, set()),
        (bind_in_handler, {"message"}, set()),
        (compare_with_previous, {"previous"}, {"previous"}),
        (accumulate_in_while_loop, {"total"}, {"total"}),
    ],
)
def test_live_locals(function, possible_names, carried_names):
    function(iterate_live_locals(results := []))
    assert [names - {"batches"} for names in results[0]] == [possible_names, carried_names]


def test_local_that_each_read_takes_from_an_earlier_step_is_named():
    def train(worker):
        compare_with_previous(worker.steps({}, process_local=["batches"]))

    assert list_lost_names(train) == ["previous"]


@pytest.mark.parametrize("number", [None, True, 1 << 70, -0.0, np.float32(0.1), np.bool_(True)])
def test_number_of_a_rare_step_is_kept_for_later_steps_and_for_the_code_after_the_loop(number):
    def train(worker):
        for step in worker.steps(state := []):
            if step == 1:
                threshold = loss = number
            if step == 3:
                state.append(repr(threshold))
        return state, repr(loss)

    check_job(train, step_count=4)


def test_text_and_listed_numbers_are_not_stored():
    def train(worker):
        for step in worker.steps({}, process_local=["code"]):
            if step == 0:
                text, code = "a secret", int.from_bytes(b"pin-code", "little")
            if step == 9:
                print(text, code)

    (worker := LocalWorker(2, [9])).run_job(train)
    assert b"a secret" not in bytes(worker.snapshot) and b"pin-code" not in bytes(worker.snapshot)


def run_two_loops(worker, is_guarded, names=()):
    state = {"is_warm": False, "rates": []}
    batches = worker.steps(state, process_local=names)
    if not (is_guarded and state["is_warm"]):
        for step in batches:
            state["rates"].append(0.1)
            if step >= 1:
                state["is_warm"] = True
                break
    for _ in batches:
        state["rates"].append(1.0)
    return state["rates"]


def test_resume_into_an_earlier_loop_over_the_same_batches_is_refused():
    check_job(run_two_loops, True)
    assert list_lost_names(run_two_loops, False) == ["<current loop>"]
    assert LocalWorker(4, [3]).run_job(run_two_loops, False, ["<current loop>"])[3] == 0.1


def test_first_batch_may_come_from_a_call_of_next():
    def train(worker):
        batches = worker.steps(state := [])
        if (step := next(batches, None)) is not None:
            state.append(step)
        for step in batches:
            state.append(step)
        return state

    check_job(train)
