from typing import get_args

import pytest

from stepmark.storage.disk_health import STALL_TIMEOUTS, DiskHealth, Operation


@pytest.mark.parametrize("operation", get_args(Operation))
def test_first_operation_that_hangs_is_named(operation):
    health = DiskHealth(failure_timeout=1.0)
    health.begin_operation(operation)
    for tick in range(4 * STALL_TIMEOUTS + 2):
        assert health.get_error() == ""
        health.observe_clock(tick / 4)
    assert health.get_error() == f"cannot {operation}: the disk has not answered for 4 s"
