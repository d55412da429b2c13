"""Fits the ranks that have no regular agent into the memory that the machines have left."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from stepmark.coordinator.scheduling.memory import MemoryPools, get_used_bytes
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.packing import is_extra_agent

NEW_AGENT_MEMORY_FRACTION = 0.9
LIVE_AGENT_MEMORY_FRACTION = 0.95
"""It is higher, so that a small change of the available memory does not undo a decision."""


class Slot(NamedTuple):
    name: str
    machine: str
    report: AgentReport | None = None
    """None for an extra agent that has yet to start."""


class RankPlacement(NamedTuple):
    slots: dict[int, Slot]
    """By rank. It omits the ranks that are left for restarting agents, and unplaced_peaks."""
    unplaced_peaks: dict[int, int]
    """The peak bytes of each rank for which no machine has room, or 0 if they are unknown."""

    def list_started_agents(self) -> dict[int, int]:
        """Return the rank of each live agent by process id, in rank order."""
        reports = ((rank, self.slots[rank].report) for rank in sorted(self.slots))
        return {report.info.process_id: rank for rank, report in reports if report}


def create_slot(report: AgentReport) -> Slot:
    return Slot(report.info.name, report.info.machine, report)


class RankFitter:
    """Makes one placement."""

    def __init__(
        self, agents: Iterable[AgentReport], peaks: Sequence[int], regular: Mapping[int, Slot]
    ) -> None:
        """peaks has the bytes of each rank, or zeros. regular has the ranks that are placed."""
        self._pools = MemoryPools(agents)
        self._peaks = peaks
        self._largest_peak = max(peaks)
        self._slots: dict[int, Slot] = {}
        self._free_slots: dict[str, Slot] = {}
        for rank, slot in regular.items():
            self._take_slot(slot, rank)

    def fit_ranks(
        self,
        ranks: Sequence[int],
        slots: Iterable[Slot],
        preferred_slots: Mapping[int, Slot],
        avoided_machines: Mapping[int, str],
    ) -> RankPlacement:
        """ranks must start with the largest, and slots with the best. The mappings are by rank."""
        self._free_slots = {
            slot.name: slot
            for slot in slots
            if slot.report or (ranks and self._has_room(slot, ranks[-1]))
        }
        for rank in ranks:
            if (preferred := preferred_slots.get(rank)) and self._has_room(preferred, rank):
                self._take_slot(preferred, rank)
        for rank in ranks:
            if rank not in self._slots and (slot := self._find_slot(rank, avoided_machines)):
                self._take_slot(slot, rank)
        unplaced_peaks = {rank: self._peaks[rank] for rank in ranks if rank not in self._slots}
        return RankPlacement(self._slots, unplaced_peaks)

    def _find_slot(self, rank: int, avoided_machines: Mapping[int, str]) -> Slot | None:
        fallback = None
        for slot in self._free_slots.values():
            if self._has_room(slot, rank):
                if slot.machine != avoided_machines.get(rank):
                    return slot
                fallback = fallback or slot
        return fallback

    def _has_room(self, slot: Slot, rank: int) -> bool:
        fraction = LIVE_AGENT_MEMORY_FRACTION if slot.report else NEW_AGENT_MEMORY_FRACTION
        growth = self._compute_growth(slot, rank)
        return self._largest_peak > 0 and self._pools.has_room(slot.machine, growth, fraction)

    def _take_slot(self, slot: Slot, rank: int) -> None:
        self._pools.add_bytes(slot.machine, self._compute_growth(slot, rank))
        self._slots[rank] = slot
        self._free_slots.pop(slot.name, None)

    def _compute_growth(self, slot: Slot, rank: int) -> int:
        """Buffers never shrink, and those of a regular spare suit the largest rank."""
        if (report := slot.report) is None:
            return self._peaks[rank]
        is_unused = report.last_rank is None and is_extra_agent(slot.name)
        peak = self._peaks[rank] if is_unused or report.last_rank == rank else self._largest_peak
        return max(0, peak - get_used_bytes(report))
