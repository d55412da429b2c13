"""A variable may be a view of a bytearray or an array.array that is in the state."""

import array

import numpy as np
import pytest

from tests.unit.state.helpers import check_job, list_lost_names


def write_through_view(worker, create_buffer, create_view, is_saved):
    state = {"buffer": create_buffer(bytes(8))}
    view = create_view(state["buffer"])[1:]
    for step in worker.steps(state if is_saved else {}):
        view[step + 1] = view[step] + 3
    return bytes(view)


@pytest.mark.parametrize("create_buffer", [bytearray, lambda data: array.array("B", data)])
@pytest.mark.parametrize("create_view", [memoryview, lambda data: np.frombuffer(data, np.uint8)])
def test_view_is_named_unless_its_buffer_is_in_the_state(create_buffer, create_view):
    check_job(write_through_view, create_buffer, create_view, True)
    assert "view" in list_lost_names(write_through_view, create_buffer, create_view, False)


def test_view_with_another_offset_is_named():
    def move_view(worker):
        buffer = bytearray(8)
        view = memoryview(buffer)[:2]
        for step in worker.steps({"buffer": buffer}):
            view = memoryview(buffer)[step : step + 2]
        return bytes(view)

    assert list_lost_names(move_view) == ["view"]
