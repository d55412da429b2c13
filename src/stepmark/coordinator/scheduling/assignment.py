"""Chooses the agent of each rank."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum, auto
from functools import cache

from msgspec.structs import replace

from stepmark.exchange.topology import get_peer_ranks
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.packing import is_extra_agent
from stepmark.protocol.text import get_natural_order
from stepmark.quorum.record import Checkpoint
from stepmark.quorum.speeds import Move

DOWNLOAD_BYTES_PER_SECOND = 200e6
"""What a restore achieves on small machines. See journal/recovery.md."""
Endpoint = int | str
"""An agent's process id, or a machine's name."""
Link = frozenset[Endpoint]
"""Two agents, or two machines."""
MAX_EXCLUSION_SETS = 256
MAX_UNRESOLVED_RANKS = 8
"""Both limit the time that the leader spends on links that no assignment can avoid."""


class _Delay(IntEnum):
    """How an agent would delay the job. The lowest gets a rank first."""

    NONE = auto()
    RESTARTING_RANK = auto()
    SLOW_SPARE = auto()
    AVOIDED = auto()
    LEADER = auto()


@dataclass(frozen=True)
class MachineHealth:
    """What the recent failures require of an assignment."""

    quarantined: Collection[str] = ()
    failure_counts: Counter[str] = field(default_factory=Counter)
    displaced_ranks: Mapping[int, str] = field(default_factory=dict)
    """The machine that each rank must leave, in order of priority."""
    similar_counts: Counter[str] = field(default_factory=Counter)
    """Of the failures with the cause that displaces these ranks."""
    can_swap_ranks: bool = False
    faulty_disks: Collection[str] = ()
    """These machines keep a rank only if no spare is left, and are the last to get another one."""


def assign_ranks(
    world_size: int,
    agents: Collection[AgentReport],
    checkpoint: Checkpoint | None,
    evicted: Collection[int],
    broken_links: Collection[Link],
    busy_machines: Sequence[str] = (),
    get_slowness: Callable[[str], float] = lambda _machine: 1.0,
    health: MachineHealth | None = None,
    get_steal_slowness: Callable[[AgentReport], float] = lambda _report: 1.0,
) -> list[int]:
    """Return the process id for each rank. Needs at least world_size agents.

    A rank stays with the agent that holds its part, unless a spare would start sooner or the
    agent is on one of busy_machines. Of those, the first is avoided most. A vacant rank goes to
    the spare whose machine has failed least, then to one whose set-up has ended, and then to the
    fastest. The last choices are a quarantined machine, a faulty disk and then an extra agent.
    get_steal_slowness varies within seconds, so it never takes a part from an agent that holds it.
    """
    health = health or MachineHealth()

    @cache
    def list_ranks_by_digest() -> dict[bytes, int]:
        return {p.digest: r for r, p in enumerate(checkpoint.parts)} if checkpoint else {}

    def find_held_rank(report: AgentReport) -> int | None:
        held = (list_ranks_by_digest().get(digest) for digest in report.part_digests)
        return next((rank for rank in held if rank is not None), None)

    def estimate_slowness(report: AgentReport) -> float:
        slowness = get_slowness(report.info.machine)
        if report.last_rank is None and find_held_rank(report) is None:
            return max(slowness, get_steal_slowness(report))
        return slowness

    has_slow_spare = any(r.last_rank is None and estimate_slowness(r) > 1 for r in agents)

    def get_order(report: AgentReport) -> tuple[tuple[int, ...], bool, float]:
        """A failed or slow machine keeps its rank, but takes none for a quicker start."""
        info, slowness = report.info, estimate_slowness(report)
        machine, is_evicted = info.machine, info.process_id in evicted
        has_rank = report.last_rank is not None and not is_evicted
        failure_count = 0 if has_rank else health.failure_counts[machine]
        is_ready = report.worker_is_ready or _restarts_before_download(report, checkpoint)
        if machine in busy_machines:
            delay = _Delay.LEADER if machine == busy_machines[0] else _Delay.AVOIDED
        elif has_rank:
            delay = _Delay.NONE if is_ready else _Delay.RESTARTING_RANK
        elif is_evicted or failure_count > 0 or not is_ready:
            delay = _Delay.AVOIDED
        elif slowness > 1 or (has_slow_spare and has_unfinished_setup(report)):
            delay = _Delay.SLOW_SPARE
        else:
            delay = _Delay.NONE
        penalty = (
            is_extra_agent(info.name),
            machine in health.faulty_disks and not has_rank,
            machine in health.quarantined,
            delay,
            failure_count,
            is_evicted and failure_count > 0,
        )
        return penalty, has_unfinished_setup(report), slowness

    classes = defaultdict(list)
    for report in agents:
        classes[get_order(report)].append(report)
    groups: dict[tuple[int, ...], list[AgentReport]] = defaultdict(list)
    for key in sorted(classes):
        groups[key[0]] += sorted(classes[key], key=lambda r: get_natural_order(r.info.name))
    ordered = itertools.chain(*groups.values())
    fastest = next((estimate_slowness(r) for r in ordered if r.last_rank is None), 1.0)
    chosen: dict[int, int] = {}
    spares: list[int] = []
    for group in groups.values():
        unclaimed = []
        for report in sorted(group, key=lambda report: report.last_rank is None):
            rank = report.last_rank
            if rank is None and get_slowness(report.info.machine) <= fastest:
                rank = find_held_rank(report)
            if rank is None or rank in chosen or rank >= world_size:
                unclaimed.append(report.info.process_id)
            else:
                chosen[rank] = report.info.process_id
        unassigned_ranks = [rank for rank in range(world_size) if rank not in chosen]
        chosen.update(zip(unassigned_ranks, unclaimed, strict=False))
        spares += unclaimed[len(unassigned_ranks) :]
    order = [chosen[rank] for rank in range(world_size)] + spares
    machines = {report.info.process_id: report.info.machine for report in agents}
    if health.faulty_disks:
        extra_agents = (r.info.process_id for r in agents if is_extra_agent(r.info.name))
        _vacate_faulty_disks(order, world_size, machines, health, {*evicted, *extra_agents})
    if broken_links:
        order = _reorder_for_links(order, world_size, machines, broken_links, evicted)
    _displace_ranks(order, world_size, machines, health)
    return order[:world_size]


def has_unfinished_setup(report: AgentReport) -> bool:
    """Whether it is a spare that --prestart has yet to prepare."""
    return report.last_rank is None and report.prestart.is_enabled and not report.prestart.is_ready


def apply_moves(agents: Collection[AgentReport], moves: Collection[Move]) -> list[AgentReport]:
    """Return the reports as if each target had last run its rank, unless the move is obsolete."""
    if not moves:
        return list(agents)
    reports = {report.info.process_id: report for report in agents}
    sources = {(report.info.machine, report.last_rank): report for report in agents}
    targets = {r.info.name: r for r in agents if r.last_rank is None and r.worker_is_ready}
    for move in moves:
        source, target = sources.get((move.source, move.rank)), targets.get(move.target)
        if source:
            reports[source.info.process_id] = replace(source, last_rank=None, part_digests=())
        if source and target:
            reports[target.info.process_id] = replace(target, last_rank=move.rank)
    return list(reports.values())


def _restarts_before_download(report: AgentReport, checkpoint: Checkpoint | None) -> bool:
    """Whether a new worker beside the agent's own snapshot beats a spare that must read it."""
    if checkpoint is None or report.last_rank not in range(len(checkpoint.parts)):
        return False
    part = checkpoint.parts[report.last_rank or 0]
    download_seconds = part.size / DOWNLOAD_BYTES_PER_SECOND
    return part.digest in report.part_digests and report.load_seconds < download_seconds


def _vacate_faulty_disks(
    order: list[int],
    world_size: int,
    machines: Mapping[int, str],
    health: MachineHealth,
    excluded: Collection[int],
) -> None:
    """Swap their ranks with the remaining spares, as a new worker may block on the index cache."""
    avoided = {*health.faulty_disks, *health.quarantined}
    ranks = [rank for rank in range(world_size) if machines[order[rank]] in health.faulty_disks]
    targets = (
        index
        for index in range(world_size, len(order))
        if order[index] not in excluded and machines[order[index]] not in avoided
    )
    for rank, target in zip(ranks, targets, strict=False):
        order[rank], order[target] = order[target], order[rank]
    # A displaced rank, or one with a broken link, takes the first spare.
    spares = order[world_size:]
    order[world_size:] = sorted(spares, key=lambda key: machines[key] in health.faulty_disks)


def _reorder_for_links(
    order: list[int],
    world_size: int,
    machines: Mapping[int, str],
    broken_links: Collection[Link],
    evicted: Collection[int],
) -> list[int]:
    agent_links = [link for link in broken_links if link <= machines.keys()]
    if evicted:  # Avoiding a link of machines could select another agent of the evicted machine.
        broken_links = agent_links
    connected = (
        _exclude_endpoints(order, world_size, machines, broken_links, evicted)
        or _exclude_endpoints(order, world_size, machines, agent_links, evicted)
        or order
    )
    _avoid_links(connected, world_size, machines, broken_links)
    return list(dict.fromkeys(connected + order))


def _exclude_endpoints(
    order: list[int],
    world_size: int,
    machines: Mapping[int, str],
    broken_links: Collection[Link],
    evicted: Collection[int],
) -> list[int] | None:
    """Return an order in which no two ranks share a broken link; None if spares are lacking.

    A torch.distributed group connects every pair of ranks, so one endpoint of each link must have
    no rank. The search is breadth-first, and starts with the endpoint that has fewer ranks.
    """
    exclusion_sets: list[set[Endpoint]] = [set()]
    for excluded in itertools.islice(exclusion_sets, MAX_EXCLUSION_SETS):
        usable = {key for key in order if key not in excluded and machines[key] not in excluded}
        spares = [key for key in order[world_size:] if key in usable and key not in evicted]
        if len(usable.intersection(order[:world_size])) + len(spares) < world_size:
            continue
        assigned = [key if key in usable else spares.pop(0) for key in order[:world_size]]
        rank_counts = Counter[Endpoint]([*assigned, *(machines[key] for key in assigned)])
        used_links = [sorted(link, key=str) for link in broken_links if link <= rank_counts.keys()]
        if not used_links:
            return assigned + spares
        # Links of machines come first, because excluding a machine also excludes its agents.
        endpoints = min(used_links, key=lambda link: (link[0] in machines, str(link)))
        endpoints.sort(key=lambda endpoint: rank_counts[endpoint])
        exclusion_sets += [excluded | {endpoint} for endpoint in endpoints]
    return None


def _avoid_links(
    order: list[int], world_size: int, machines: Mapping[int, str], broken_links: Collection[Link]
) -> None:
    """Swap agents, spares first, until no exchange peers share a broken link, if possible."""
    affected = set[Endpoint]().union(*broken_links)
    affected_agents = {key for key in order if key in affected or machines[key] in affected}

    def count_broken(index: int) -> int:
        """A link of two agents has failed itself, so it outweighs all links of machines."""
        if index >= world_size or (key := order[index]) not in affected_agents:
            return 0
        return sum(
            2 * world_size * (frozenset((key, order[peer])) in broken_links)
            + (frozenset((machines[key], machines[order[peer]])) in broken_links)
            for peer in get_peer_ranks(index, world_size)
        )

    suspects = [rank for rank in range(world_size) if order[rank] in affected_agents]
    unresolved_count = 0
    for rank in sorted(suspects, key=count_broken, reverse=True):
        for other in reversed(range(len(order))):
            if not count_broken(rank):
                break
            before = count_broken(rank) + count_broken(other)
            order[rank], order[other] = order[other], order[rank]
            if count_broken(rank) + count_broken(other) >= before:
                order[rank], order[other] = order[other], order[rank]
        unresolved_count += count_broken(rank) > 0
        if unresolved_count == MAX_UNRESOLVED_RANKS:
            break


def _displace_ranks(
    order: list[int], world_size: int, machines: Mapping[int, str], health: MachineHealth
) -> None:
    """Swap each displaced rank with the agent whose machine has failed least, spares first."""
    displaced = health.displaced_ranks
    ranks = [r for r in displaced if r < world_size and machines[order[r]] == displaced[r]]
    failed_machines = set(displaced.values())
    swappable_ranks = reversed(range(world_size if health.can_swap_ranks else 0))
    targets = [
        index
        for index in (*range(world_size, len(order)), *swappable_ranks)
        if index not in displaced and machines[order[index]] not in failed_machines
    ]
    targets.sort(key=lambda index: health.similar_counts[machines[order[index]]])
    for rank, target in zip(ranks, targets, strict=False):
        order[rank], order[target] = order[target], order[rank]
