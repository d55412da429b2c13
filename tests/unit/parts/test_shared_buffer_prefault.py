import os

import pytest

from stepmark.parts import shared_buffer
from stepmark.system_calls import create_memory_file


def test_prefault_allocates_pages_if_the_kernel_refuses_the_advice(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(shared_buffer, "MADV_POPULATE_WRITE", 9999)  # Gives EINVAL.
    size = 3 << 20
    with os.fdopen(create_memory_file("test-snapshot")) as file:
        buffer = shared_buffer.SharedBuffer(file.fileno())
        buffer.prefault(size)
        assert buffer.prefaulted_size == size
        assert 512 * os.fstat(file.fileno()).st_blocks >= size
