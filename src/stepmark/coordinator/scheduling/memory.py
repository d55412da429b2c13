"""The memory that each rank needs, and the memory that each machine can give to ranks."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

from stepmark.protocol.agent import AgentReport
from stepmark.protocol.packing import PARITY_FRACTION, MemoryReport
from stepmark.quorum.record import ControlRecord

MEGABYTE = 10**6
SETUP_GROWTH_FACTOR = 12
"""From a model alone to its gradients, two moments, and three snapshot buffers of that state."""
UNEVEN_RANK_FACTOR = 4


class RankPeaks:
    """The highest peak that has been reported for each rank, also by an agent that is gone."""

    def __init__(self) -> None:
        self._peaks: dict[int, tuple[bool, int]] = {}
        """Any peak with a known part size replaces one without."""
        self._setup_bytes = 0
        """The most that an agent has used before its worker's first step."""

    def __bool__(self) -> bool:
        return bool(self._peaks)

    def add_report(self, memory: MemoryReport | None) -> None:
        if memory and memory.rank is not None:
            peak = (memory.has_part_size, memory.peak_bytes)
            self._peaks[memory.rank] = max(peak, self._peaks.get(memory.rank, peak))
        elif memory:
            self._setup_bytes = max(self._setup_bytes, memory.used_bytes)

    def estimate_peak_megabytes(self, world_size: int) -> tuple[int, ...]:
        """Return the peaks by rank, with a high estimate for each that is unknown."""
        known = {rank: peak_bytes for rank, (_, peak_bytes) in self._peaks.items()}
        estimate = UNEVEN_RANK_FACTOR * max(known.values(), default=0)
        estimate = estimate or SETUP_GROWTH_FACTOR * self._setup_bytes
        return tuple(math.ceil(known.get(rank, estimate) / MEGABYTE) for rank in range(world_size))

    def list_peak_megabytes(self, record: ControlRecord, needs_part_size: bool) -> tuple[int, ...]:
        """Return the peaks by rank, or none if one is unknown.

        A lower report replaces the record's peak only in a launch that has yet to commit.
        """
        stored = record.diagnostics.rank_peak_megabytes
        peaks = list(stored) if len(stored) == record.world_size else [0] * record.world_size
        is_same_launch = record.get_launch_checkpoint() is not None
        for rank, (has_part_size, peak_bytes) in self._peaks.items():
            if rank < record.world_size and (has_part_size or not (needs_part_size or peaks[rank])):
                peaks[rank] = max(math.ceil(peak_bytes / MEGABYTE), peaks[rank] * is_same_launch)
        return tuple(peaks) if all(peaks) else ()


class MemoryPools:
    """Tracks what the agents of each pool would use under an assignment."""

    def __init__(self, agents: Iterable[AgentReport]) -> None:
        self._pools: dict[str, set[int]] = {}
        """By machine."""
        self._planned_bytes: Counter[int] = Counter()
        available_bytes: dict[int, int] = {}
        for report in agents:
            for pool, size in report.memory.available_bytes.items() if report.memory else ():
                available_bytes[pool] = min(size, available_bytes.get(pool, size))
                self._planned_bytes[pool] += get_used_bytes(report)
                self._pools.setdefault(report.info.machine, set()).add(pool)
        self._total_bytes = self._planned_bytes + Counter(available_bytes)

    def has_room(self, machine: str, size: int, fraction: float) -> bool:
        """Whether size more bytes keep each pool of machine within fraction of its total."""
        return machine in self._pools and all(
            self._planned_bytes[pool] + size <= fraction * self._total_bytes[pool]
            for pool in self._pools[machine]
        )

    def add_bytes(self, machine: str, size: int) -> None:
        for pool in self._pools.get(machine, ()):
            self._planned_bytes[pool] += size


def get_used_bytes(report: AgentReport) -> int:
    return report.memory.used_bytes if report.memory else 0


def list_bounded_peaks(
    record: ControlRecord, agents: Iterable[AgentReport], peaks: Sequence[int]
) -> list[int]:
    """Return each rank's peak with one snapshot buffer. Without its part's size, that is peaks."""
    checkpoint = record.get_newest_checkpoint()
    if checkpoint is None or len(checkpoint.parts) != len(peaks):
        return list(peaks)
    buffer_count = min((r.memory.buffer_count for r in agents if r.memory), default=1)
    released_copies, kept_copies = buffer_count - 1 - PARITY_FRACTION, 2 + PARITY_FRACTION
    return [
        min(peak, math.ceil(max(peak - released_copies * part.size, kept_copies * part.size)))
        for peak, part in zip(peaks, checkpoint.parts, strict=True)
    ]


def has_released_buffers(report: AgentReport) -> bool:
    return report.is_memory_bounded and not (report.memory and report.memory.releasable_bytes)
