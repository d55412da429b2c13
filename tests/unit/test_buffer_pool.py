"""A large buffer is reused only after its array and all views of it have been freed."""

import numpy as np
import pytest
import torch

from stepmark.buffer_pool import MINIMUM_BYTES, BufferPool


def get_owner(array):
    return array.base.obj


def test_only_a_freed_buffer_of_a_similar_size_is_reused():
    pool = BufferPool()
    first, second = (pool.allocate_bytes(2 * MINIMUM_BYTES) for _ in range(2))
    assert not np.shares_memory(first, second)
    owner = get_owner(first)
    del first
    third = pool.allocate_bytes(2 * MINIMUM_BYTES + 1)
    assert get_owner(third) is owner
    del third
    assert get_owner(pool.allocate_bytes(MINIMUM_BYTES)) is not owner


@pytest.mark.parametrize(
    "create_view",
    [
        lambda array: array.view("f4").reshape(2, -1)[1, 5:].T,
        lambda array: np.ndarray(4, "f4", array, 64),
        lambda array: np.ndarray(4, "f4", array[8:].data),
        lambda array: array[8:].data[8:],
        lambda array: torch.from_numpy(array[8:])[8:].untyped_storage(),
    ],
)
def test_a_view_keeps_its_buffer_out_of_the_pool(create_view):
    pool = BufferPool()
    array = pool.allocate_bytes(MINIMUM_BYTES)
    owner, view = get_owner(array), create_view(array)
    del array
    other = pool.allocate_bytes(MINIMUM_BYTES)
    assert get_owner(other) is not owner
    del view
    assert get_owner(pool.allocate_bytes(MINIMUM_BYTES)) is owner
