"""Fits the ranks that have no regular agent into the memory that the machines have left."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from stepmark.coordinator.scheduling.memory import MemoryPools, get_used_bytes, has_released_buffers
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
    bounded_machines: frozenset[str] = frozenset()
    """Their ranks fit only with one snapshot buffer each."""

    def list_unready_machines(self) -> set[str]:
        """Return those of bounded_machines whose agents have yet to release their buffers."""
        return {
            machine
            for _, machine, report in self.slots.values()
            if machine in self.bounded_machines and report and not has_released_buffers(report)
        }

    def list_started_agents(self) -> dict[int, int]:
        """Return the rank of each live agent by process id, in rank order."""
        reports = ((rank, self.slots[rank].report) for rank in sorted(self.slots))
        return {report.info.process_id: rank for rank, report in reports if report}


def create_slot(report: AgentReport) -> Slot:
    return Slot(report.info.name, report.info.machine, report)


class RankFitter:
    """Makes one placement."""

    def __init__(
        self,
        agents: Iterable[AgentReport],
        peaks: Sequence[int],
        regular: Mapping[int, Slot],
        bounded_peaks: Sequence[int] = (),
    ) -> None:
        """peaks has the bytes of each rank, or zeros. regular has the ranks that are placed.

        bounded_peaks, with one snapshot buffer, apply to a machine that has no room otherwise.
        """
        self._pools = MemoryPools(agents)
        self._peaks = peaks
        self._largest_peak = max(peaks)
        self._bounded_peaks = bounded_peaks or peaks
        self._largest_bounded_peak = max(self._bounded_peaks)
        self._bounded_machines: set[str] = set()
        self._savings: Counter[str] = Counter()
        """By machine: how many bytes fewer its ranks would need if it were bounded."""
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
            if slot.report or (ranks and self._has_room(slot, ranks[-1], may_bound=True))
        }
        for rank in ranks:
            if (preferred := preferred_slots.get(rank)) and self._has_room(preferred, rank):
                self._take_slot(preferred, rank)
        for rank in ranks:
            for may_bound in (False, True):
                if rank not in self._slots and (
                    slot := self._find_slot(rank, avoided_machines, may_bound)
                ):
                    if may_bound:
                        self._bound_machine(slot.machine)
                    self._take_slot(slot, rank)
        unplaced_peaks = {rank: self._peaks[rank] for rank in ranks if rank not in self._slots}
        return RankPlacement(self._slots, unplaced_peaks, frozenset(self._bounded_machines))

    def _find_slot(
        self, rank: int, avoided_machines: Mapping[int, str], may_bound: bool
    ) -> Slot | None:
        fallback = None
        for slot in self._free_slots.values():
            if self._has_room(slot, rank, may_bound):
                if slot.machine != avoided_machines.get(rank):
                    return slot
                fallback = fallback or slot
        return fallback

    def _has_room(self, slot: Slot, rank: int, may_bound: bool = False) -> bool:
        fraction = LIVE_AGENT_MEMORY_FRACTION if slot.report else NEW_AGENT_MEMORY_FRACTION
        is_bounded = may_bound or slot.machine in self._bounded_machines
        growth = self._compute_growth(slot, rank, is_bounded)
        growth -= self._savings[slot.machine] if may_bound else 0
        return self._largest_peak > 0 and self._pools.has_room(slot.machine, growth, fraction)

    def _bound_machine(self, machine: str) -> None:
        self._bounded_machines.add(machine)
        self._pools.add_bytes(machine, -self._savings.pop(machine, 0))

    def _take_slot(self, slot: Slot, rank: int) -> None:
        growth = self._compute_growth(slot, rank, slot.machine in self._bounded_machines)
        self._pools.add_bytes(slot.machine, growth)
        self._savings[slot.machine] += growth - self._compute_growth(slot, rank, is_bounded=True)
        self._slots[rank] = slot
        self._free_slots.pop(slot.name, None)

    def _compute_growth(self, slot: Slot, rank: int, is_bounded: bool) -> int:
        """Buffers never shrink, and those of a regular spare suit the largest rank."""
        peaks = self._bounded_peaks if is_bounded else self._peaks
        if (report := slot.report) is None:
            return peaks[rank]
        is_unused = report.last_rank is None and is_extra_agent(slot.name)
        largest_peak = self._largest_bounded_peak if is_bounded else self._largest_peak
        peak = peaks[rank] if is_unused or report.last_rank == rank else largest_peak
        released_bytes = report.memory.releasable_bytes if is_bounded and report.memory else 0
        return max(-released_bytes, peak - get_used_bytes(report))
