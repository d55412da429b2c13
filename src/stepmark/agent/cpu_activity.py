"""Tells a worker that computes from one that is blocked."""

import math
import os
from contextlib import suppress

from stepmark.protocol.process import list_children, read_stat_fields

SAMPLE_SECONDS = 1.0
MINIMUM_CPU_SHARE = 0.05
"""Of one core. Threads that only poll use less."""


class CpuActivity:
    def __init__(self) -> None:
        self._sample_time = self._active_time = -math.inf
        self._cpu_seconds = 0.0

    def measure_idle_seconds(self, now: float, pid: int) -> float:
        """Return the time since pid or its descendants last computed."""
        if (elapsed := now - self._sample_time) >= SAMPLE_SECONDS:
            cpu_seconds = _count_cpu_ticks(pid) / os.sysconf("SC_CLK_TCK")
            if cpu_seconds - self._cpu_seconds >= MINIMUM_CPU_SHARE * elapsed:
                self._active_time = now
            self._sample_time, self._cpu_seconds = now, cpu_seconds
        return now - self._active_time


def _count_cpu_ticks(pid: int) -> int:
    """Include the descendants that any thread has started, also those that have exited."""
    tick_count = 0
    with suppress(OSError):  # A process or thread may exit at any time.
        tick_count = sum(map(int, read_stat_fields(pid)[11:15]))
        tick_count += sum(map(_count_cpu_ticks, list_children(pid)))
    return tick_count
