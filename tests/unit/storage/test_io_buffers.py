import mmap
from contextlib import ExitStack

import numpy as np

from stepmark.storage.io_buffers import IO_BYTES, MAX_IDLE_BUFFERS, borrow_buffer


def test_new_and_reused_buffers_are_aligned_and_do_not_overlap():
    for _ in range(2):
        with ExitStack() as stack:
            buffers = [stack.enter_context(borrow_buffer()) for _ in range(MAX_IDLE_BUFFERS + 3)]
            addresses = np.sort([np.asarray(buffer).ctypes.data for buffer in buffers])
            assert {len(buffer) for buffer in buffers} == {IO_BYTES}
            assert not (addresses % mmap.PAGESIZE).any()
            assert np.diff(addresses).min() >= IO_BYTES
