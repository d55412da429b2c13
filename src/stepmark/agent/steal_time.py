"""Measures the CPU time that a hypervisor withholds from this machine. See journal/step-tail.md."""

import math
import os
from pathlib import Path

from stepmark.transport.name_groups import is_loopback_address

SAMPLE_SECONDS = 1.0
TIME_CONSTANT_SECONDS = 30.0
STEAL_FIELD_INDEX = 8


class StealAverage:
    """An exponential moving average of the steal time, as a fraction of the time of all CPUs."""

    def __init__(self, host: str, stat_path: Path = Path("/proc/stat")) -> None:
        """host is that of the agent's address."""
        self._is_shared = is_loopback_address(host)
        """All agents read the same counter, so their averages would differ only by their phases."""
        self._stat_path = stat_path
        self._sample_time = -math.inf
        self._steal_seconds: float | None = None
        self._weighted_sum = self._total_weight = 0.0

    def measure_fraction(self, now: float) -> float:
        """Return 0 until there are two samples, and if the kernel does not report steal time."""
        if self._is_shared:
            return 0.0
        if (elapsed := now - self._sample_time) >= SAMPLE_SECONDS:
            previous, current = self._steal_seconds, _read_steal_seconds(self._stat_path)
            self._sample_time, self._steal_seconds = now, current
            # The counter can jump in either direction when the virtual machine is migrated.
            if previous is not None and current is not None and current >= previous:
                fraction = min(1.0, (current - previous) / elapsed)
                weight = 1 - math.exp(-elapsed / TIME_CONSTANT_SECONDS)
                self._weighted_sum += weight * (fraction - self._weighted_sum)
                self._total_weight += weight * (1 - self._total_weight)
        return self._weighted_sum / self._total_weight if self._total_weight else 0.0


def _read_steal_seconds(stat_path: Path) -> float | None:
    """Return the mean CPU's steal time since the boot, or None if stat_path does not have it."""
    try:
        total, *cpus = (line for line in stat_path.read_bytes().split(b"\n") if line[:3] == b"cpu")
        return int(total.split()[STEAL_FIELD_INDEX]) / os.sysconf("SC_CLK_TCK") / max(1, len(cpus))
    except (OSError, IndexError, ValueError):
        return None
