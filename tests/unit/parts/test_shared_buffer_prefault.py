import os
import threading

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
        buffer.prefault_pages(size)
        assert buffer.prefaulted_size == size
        assert 512 * os.fstat(file.fileno()).st_blocks >= size


def test_requests_during_a_prefault_are_served_by_one_further_thread() -> None:
    size, earlier_threads = 3 << 20, set(threading.enumerate())
    with os.fdopen(create_memory_file("test-snapshot")) as file:
        buffer = shared_buffer.SharedBuffer(file.fileno())
        with shared_buffer._PREFAULT_LOCK:
            for _ in range(3):
                shared_buffer.prefault_in_background([buffer], size)
            (thread,) = set(threading.enumerate()) - earlier_threads
        thread.join()
        assert buffer.prefaulted_size == size
