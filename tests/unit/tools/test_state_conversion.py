import multiprocessing
from contextlib import closing

import numpy as np
import pytest
import safetensors.numpy

from stepmark.export.conversion import StateConverter
from tests.unit.state.helpers import capture_state


@pytest.mark.parametrize(
    ("tensor_count", "length", "state_count", "process_count"),
    [(500, 4, 512, 1), (500, 4, 1, 0), (2, 100_000, 10**6, 0)],
)
def test_only_many_small_tensors_are_converted_in_a_process(
    tensor_count, length, state_count, process_count
):
    state = {f"layer{i}": np.arange(length, dtype=np.float32) + i for i in range(tensor_count)}
    capture = capture_state(state)
    buffer = memoryview(bytearray(capture.size_bytes))
    capture.write_into(buffer, 1)
    earlier_children = set(multiprocessing.active_children())
    with closing(StateConverter(state_count)) as converter:
        np.testing.assert_equal(safetensors.numpy.load(converter.convert_state(buffer)), state)
        assert len(set(multiprocessing.active_children()) - earlier_children) == process_count
    assert set(multiprocessing.active_children()) <= earlier_children
