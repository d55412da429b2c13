"""Decides which machines run further ranks in extra agents when the job has no spare.

Invariants:
- A machine runs at most as many extra agents as regular ones.
- An extra agent gets a rank only if every rank that shares its memory can reach its peak.
  Until a new job has measured that peak, a high estimate replaces it.
  If that needs bounded memory, the machine's agents first release their other snapshot buffers.
- An agent that has a rank, or may hold a local snapshot, is never ended.

See journal/packed-ranks.md.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import is_launch_recorded, list_accepted_changes
from stepmark.coordinator.scheduling.memory import MEGABYTE, list_bounded_peaks
from stepmark.coordinator.scheduling.rank_fitting import (
    RankFitter,
    RankPlacement,
    Slot,
    create_slot,
)
from stepmark.coordinator.scheduling.spares import estimate_agent_slowness, list_busy_machines
from stepmark.protocol.agent import EXTERNAL_KILL, AgentReport
from stepmark.protocol.packing import format_extra_agent_name, is_extra_agent
from stepmark.protocol.text import format_count
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord

START_TIMEOUTS = 6
"""If a requested agent has not reported after this many failure timeouts, another is requested."""
JOIN_HEARTBEATS = 2
"""While agents connect more often than this, as after an election, no extra one is requested."""
LAUNCH_JOIN_TIMEOUTS = 12
"""The same for a launch that has yet to run a step, whose machines may start far apart."""


class Packing:
    """Lasts for one generation."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.agent_names: tuple[str, ...] | None = None
        """The extra agents that the launchers must run. They end all others."""
        self.message = ""
        """Why the missing ranks have no machine."""
        self.bounded_machines = frozenset[str]()
        """Their agents must keep only one snapshot buffer in memory."""
        self._context = context
        self._requests: dict[str, tuple[str, float]] = {}
        """By name: the machine of each agent that has yet to report, and the request's time."""
        self._failed_machines: set[str] = set()

    @property
    def request_count(self) -> int:
        return len(self._requests)

    def is_possible(self) -> bool:
        return any(r.memory and r.memory.may_pack for r in self._context.registry.agents.values())

    def keep_agents(self, names: tuple[str, ...]) -> None:
        self.agent_names, self._requests, self.message = names, {}, ""

    def request_agents(
        self, now: float, record: ControlRecord, placement: RankPlacement | None
    ) -> None:
        """Keep the extra agents that exist, and request those that placement lacks."""
        previous, timeout = self._requests, self._context.config.failure_timeout
        agents = [*self._list_restarting_agents(), *self._list_live_agents()]
        self.keep_agents(kept := tuple(info.name for info in agents if is_extra_agent(info.name)))
        if placement is None:
            return
        if placement.unplaced_peaks:
            self.message = _describe_shortage(placement.unplaced_peaks)
            return
        for name, machine, report in placement.slots.values():
            if report is None and (previous or self._have_agents_joined(now, record)):
                _, request_time = self._requests[name] = previous.get(name, (machine, now))
                if now - request_time > START_TIMEOUTS * timeout:
                    self._failed_machines.add(machine)
        self.agent_names = (*kept, *self._requests)

    def omit_needless_agents(
        self, record: ControlRecord, usable: list[AgentReport], excluded: Collection[int]
    ) -> list[AgentReport]:
        """A restarting agent is awaited, because an idle extra agent's rank would move back."""
        regular_count = sum(not is_extra_agent(report.info.name) for report in usable)
        if regular_count == len(usable):
            return usable
        restarting = self._list_restarting_agents(excluded)
        if regular_count + sum(not is_extra_agent(i.name) for i in restarting) < record.world_size:
            return usable
        return [r for r in usable if r.last_rank is not None or not is_extra_agent(r.info.name)]

    def place_ranks(
        self,
        record: ControlRecord,
        order: Sequence[AgentReport | None],
        usable: Sequence[AgentReport],
        excluded: Collection[int],
        displaced_ranks: Mapping[int, str],
    ) -> RankPlacement:
        """order has the preferred agent of each rank. Only the extra agents' ranks may change."""
        slots = {rank: create_slot(report) for rank, report in enumerate(order) if report}
        regular = {rank: slot for rank, slot in slots.items() if not is_extra_agent(slot.name)}
        if len(regular) == len(order):
            return RankPlacement(regular, {})
        registry = self._context.registry
        megabytes = registry.rank_peaks.list_peak_megabytes(record, needs_part_size=False)
        if not registry.rank_peaks and list_accepted_changes(self._context, record):
            megabytes = ()  # They are those of another program.
        if not megabytes and self._may_estimate_peaks(record):
            megabytes = registry.rank_peaks.estimate_peak_megabytes(len(order))
        peaks = [MEGABYTE * peak for peak in megabytes] or [0] * len(order)
        ranks = sorted(set(range(len(order))) - regular.keys(), key=lambda r: (-peaks[r], r))
        vacant_ranks = [rank for rank in ranks if rank not in slots]
        awaited_ranks = set(vacant_ranks[: len(self._list_restarting_agents(excluded))])
        ranks = [rank for rank in ranks if rank not in awaited_ranks]
        extra_slots = self.list_extra_slots(record, usable)
        bounded_peaks = list_bounded_peaks(record, registry.agents.values(), peaks)
        for preferred in (slots, {}):  # A small rank may occupy the only slot for a large one.
            fitter = RankFitter(registry.agents.values(), peaks, regular, bounded_peaks)
            placement = fitter.fit_ranks(ranks, extra_slots, preferred, displaced_ranks)
            if not placement.unplaced_peaks:
                break
        return placement

    def list_extra_slots(self, record: ControlRecord, usable: Sequence[AgentReport]) -> list[Slot]:
        """Return those that exist, those that are requested, and the fastest."""
        live = [create_slot(report) for report in usable if is_extra_agent(report.info.name)]
        limits = Counter(
            report.info.machine
            for report in usable
            if report.memory and report.memory.may_pack and not is_extra_agent(report.info.name)
        )
        names = {info.name for info in (*self._list_restarting_agents(), *self._list_live_agents())}
        busy_machines = list_busy_machines(self._context, record)
        reports = {report.info.machine: report for report in usable}
        candidates = sorted(
            (
                name not in self._requests,
                index,
                machine in busy_machines,
                estimate_agent_slowness(self._context, record, reports[machine]),
                Slot(name, machine),
            )
            for machine, limit in limits.items()
            if machine not in self._failed_machines
            for index in range(limit)
            if (name := format_extra_agent_name(machine, index)) not in names
        )
        return live + [slot for *_, slot in candidates]

    def _have_agents_joined(self, now: float, record: ControlRecord) -> bool:
        context = self._context
        registry, config = context.registry, context.config
        seconds = JOIN_HEARTBEATS * config.heartbeat_seconds
        has_committed = is_launch_recorded(context, record) and record.get_launch_checkpoint()
        if not (has_committed or registry.rank_peaks or self._may_estimate_peaks(record)):
            seconds = LAUNCH_JOIN_TIMEOUTS * config.failure_timeout
        return now - registry.agent_join_time >= seconds

    def _may_estimate_peaks(self, record: ControlRecord) -> bool:
        """Whether a new job has had all its ranks, and no kill suggests a lack of memory."""
        agents = self._context.registry.agents.values()
        if record.checkpoints or all(report.last_rank is None for report in agents):
            return False
        exits = (entry for entry in record.diagnostics.failure_log.entries if entry.cause == "exit")
        return all(failed.error_type != EXTERNAL_KILL for entry in exits for failed in entry.ranks)

    def _list_live_agents(self) -> list[NodeInfo]:
        return [report.info for report in self._context.registry.agents.values()]

    def _list_restarting_agents(self, excluded: Collection[int] = ()) -> list[NodeInfo]:
        """Return the absent agents whose launcher has another process that is not excluded."""
        context, registry = self._context, self._context.registry
        absent = [
            info
            for role, info in registry.list_expected_nodes()
            if role == "agent" and info.process_id not in registry.agents
        ]
        processes = [context.info, *registry.list_processes()] if absent else []
        launchers = {(i.machine, i.launch_id) for i in processes}
        launchers -= {(i.machine, i.launch_id) for i in processes if i.process_id in excluded}
        return [info for info in absent if (info.machine, info.launch_id) in launchers]


def create_placeholders(template: AgentReport, count: int) -> list[AgentReport]:
    """Return reports of extra agents on no machine, whose process ids are negative."""
    infos = (
        replace(template.info, process_id=-1 - i, name=format_extra_agent_name("", i), machine="")
        for i in range(count)
    )
    return [
        replace(template, info=info, last_rank=None, part_digests=(), worker_is_ready=False)
        for info in infos
    ]


def _describe_shortage(unplaced_peaks: Mapping[int, int]) -> str:
    if not (peak_bytes := max(unplaced_peaks.values())):
        return "no machine takes a second rank before a step has shown the ranks' memory"
    return (
        f"no machine has a free slot and the memory for {format_count(len(unplaced_peaks), 'rank')}"
        f" of up to {peak_bytes / 1e9:.2f} GB"
    )
