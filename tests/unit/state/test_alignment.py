"""BLAS results depend on the addresses of rows, so a restore keeps their alignment."""

import functools

import numpy as np
import pytest
import torch
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from stepmark.errors import MismatchError
from stepmark.state.snapshot import capture
from tests.unit.state.helpers import (
    check_job,
    create_loop_state,
    restore_copy,
    take_snapshot,
    write_snapshot,
)

VIEWS = {
    "rows": lambda base: list(base[0]),
    "columns": lambda base: [base[0, :, 1:18]],
    "two_gaps": lambda base: [base[1:, :3, 2:19]],
    "alternate_rows": lambda base: [base[:, ::2]],
    "overlapping": lambda base: [base[0, 1:4], base[0, 3:, 1:]],
}


def list_row_misalignments(array):
    if array.ndim > 1:
        return [list_row_misalignments(row) for row in array]
    return array.ctypes.data % 16 if isinstance(array, np.ndarray) else array.data_ptr() % 64


@pytest.mark.parametrize("library", [np, torch], ids=["numpy", "torch"])
@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("layout", VIEWS)
def test_rows_keep_their_alignment(library, dtype, layout):
    def create_views(create_base):
        return VIEWS[layout](create_base(888, dtype=getattr(library, dtype)).reshape(4, 6, 37))

    saved, initial = create_views(library.arange), create_views(library.zeros)
    for restored in (restore_copy(restore_copy(saved)), restore_copy(saved, initial)):
        for actual, expected in zip(restored, saved, strict=True):
            assert actual.tolist() == expected.tolist()
            assert list_row_misalignments(actual) == list_row_misalignments(expected)


def test_reversed_and_mixed_views_keep_their_alignment():
    tensor = torch.zeros(40)
    saved = [tensor.numpy()[5:], tensor[7:], np.zeros((5, 37), "f4")[::-1, 1:11]]
    expected = list(map(list_row_misalignments, saved))
    assert list(map(list_row_misalignments, restore_copy(saved))) == expected


class Average:
    def __init__(self):
        self.value = torch.zeros(7)

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, state):
        self.value = state["value"].clone()


def test_views_that_a_step_assigns_keep_their_alignment():
    def run_job(worker):
        model, average = torch.nn.Linear(5, 7), Average()
        model.register_buffer("mean", torch.zeros(7))
        optimizer = torch.optim.SGD(model.parameters(), momentum=0.9)
        state = {"model": model, "optimizer": optimizer, "average": average}
        for step in worker.steps(state):
            if step == 1:
                vector_to_parameters(parameters_to_vector(model.parameters()), model.parameters())
                model.bias.grad, model.mean, model.hidden, average.value = torch.ones(5, 7)[1:]
                optimizer.state[model.bias]["momentum_buffer"] = torch.ones(8)[1:]
        tensors = [model.bias, model.bias.grad, model.mean, model.hidden, average.value]
        return list(map(list_row_misalignments, [*tensors, *optimizer.state[model.bias].values()]))

    check_job(run_job)


def test_snapshot_does_not_depend_on_the_address_of_a_numpy_allocation():
    memory = np.zeros(40, "f4")
    views = [memory[start : start + 20] for start in (0, 4, 8, 12)]
    assert len({bytes(take_snapshot([view, torch.from_numpy(view)[1:]])) for view in views}) == 1


@pytest.mark.parametrize("column_count", [1, 2, 4, 10, 16, 100])
def test_padding_is_at_most_one_row_and_64_bytes(column_count):
    for width in range(128, 144):
        [restored] = restore_copy([torch.zeros(3, width)[:, :column_count]])
        assert restored.stride(0) <= column_count + min(column_count, 16)


@pytest.fixture
def version_3_layout(monkeypatch):
    """Write arrays as release 0.3.0 did."""
    reduce_strides = functools.partial(capture.reduce_strides, keeps_remainders=False)
    monkeypatch.setattr(capture, "reduce_strides", reduce_strides)
    monkeypatch.setattr(capture, "compute_misalignment", lambda *_: None)


def test_version_3_view_is_restored_in_place(version_3_layout):
    matrix = torch.zeros(3, 16)
    restore_copy([torch.ones(3, 16)[:, 1:11]], [matrix[:, 1:11]])
    assert matrix.tolist() == [[0] + [1] * 10 + [0] * 5] * 3


def test_version_3_view_that_no_step_verifies_is_refused(version_3_layout, monkeypatch):
    def restore_view(accepted_changes=()):
        resumed = create_loop_state({"weights": torch.zeros(4)}, accepted_changes=accepted_changes)
        resumed.restore_snapshot(snapshot, 1)
        return resumed

    monkeypatch.setattr("stepmark.state.snapshot.format.VERSION", 3)
    loop_state = create_loop_state(state := {"weights": torch.zeros(4)})
    state |= {"view": torch.ones(16)[1:], "ids": np.arange(9)[1:]}
    snapshot = write_snapshot(loop_state)
    with pytest.raises(MismatchError, match=r"of state key 'view', and .*--allow-change release"):
        restore_view().check_earlier_format(are_arrays_verified=False)
    restore_view().check_earlier_format(are_arrays_verified=True)
    restore_view(["release"]).check_earlier_format(are_arrays_verified=False)


@pytest.mark.xfail(strict=True, reason="journal/bugs/released_views_lack_alignment.md")
def test_version_3_view_keeps_its_alignment_in_new_memory(version_3_layout):
    assert list_row_misalignments(restore_copy([torch.ones(16)[1:]])[0]) == 4
