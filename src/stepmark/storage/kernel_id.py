"""Identifies the running kernel, which all containers of a machine share."""

import time
from pathlib import Path

from stepmark.quorum.messages import KernelId

_CLOCK_REALTIME_COARSE, _CLOCK_MONOTONIC_COARSE = 5, 6
_MAX_READ_COUNT = 100
"""In a sandbox without coarse clocks, no two reads are equal."""


def read_kernel_id(has_default_domain: bool) -> KernelId:
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return KernelId(boot_id, _read_clock_offset() if has_default_domain else None)


def _read_clock_offset() -> int | None:
    """Linux advances both coarse clocks together, so their difference is exact."""
    for _ in range(_MAX_READ_COUNT):
        monotonic_ns = time.clock_gettime_ns(_CLOCK_MONOTONIC_COARSE)
        real_ns = time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)
        if time.clock_gettime_ns(_CLOCK_MONOTONIC_COARSE) == monotonic_ns:
            return real_ns - monotonic_ns
    return None
