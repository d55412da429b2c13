"""Marks the tests that need the kernel's asynchronous write protection."""

import pytest

from stepmark.state.memory.write_tracking import WriteTracker


def is_write_tracking_available():
    try:
        WriteTracker().close()
    except OSError:
        return False
    return True


needs_write_tracking = pytest.mark.skipif(
    not is_write_tracking_available(), reason="needs Linux 6.7 and the userfaultfd system call"
)
