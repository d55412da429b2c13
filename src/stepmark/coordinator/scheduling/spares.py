"""What the machines without a rank do: replace ranks, repair objects and receive fragments."""

from collections.abc import Iterable
from itertools import chain

from stepmark.coordinator.checkpoint.candidates import SpareStorage
from stepmark.coordinator.checkpoint.capacity import get_node_capacities
from stepmark.coordinator.checkpoint.retention import count_stored_bytes
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.group import RankGroup
from stepmark.coordinator.scheduling.assignment import has_unfinished_setup
from stepmark.coordinator.scheduling.speeds import estimate_slowness
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.packing import is_extra_agent
from stepmark.quorum.record import ControlRecord
from stepmark.quorum.tolerance import get_default_data_count

LARGE_JOB_RANKS = 64
DISK_FRACTION = 0.8
RECEIVE_BYTES_PER_SECOND = 125e6
"""Half of what a small machine can receive, so that its heartbeats and votes are not delayed."""
UPLOAD_INTERVAL_FRACTION = 0.25
MAX_UPLOAD_SECONDS = 25.0
"""The upload's duration is added to the rollback after each lost machine."""


def list_busy_machines(context: CoordinatorContext, record: ControlRecord) -> list[str]:
    """A large job's coordinators slow a rank on their machine, and with it every step."""
    if record.world_size < LARGE_JOB_RANKS:
        return []
    standbys = context.registry.coordinators.values()
    return [context.info.machine, *(report.info.machine for report in standbys)]


def list_faulty_machines(context: CoordinatorContext) -> set[str]:
    """Return those whose storage node or witness reports a disk_error."""
    reports = chain(context.registry.storage.values(), context.registry.witnesses.values())
    return {report.info.machine for report in reports if report.disk_error}


def get_slowness(record: ControlRecord, machine: str) -> float:
    step = record.checkpoints[-1].step if record.checkpoints else 0
    return estimate_slowness(record.diagnostics.speeds, machine, step)


def estimate_agent_slowness(
    context: CoordinatorContext, record: ControlRecord, report: AgentReport
) -> float:
    """Return the higher of what a rank has shown on its machine and what the steal time shows."""
    measured = get_slowness(record, report.info.machine)
    return max(measured, context.steal_times.estimate_slowness(report))


def list_spares(
    context: CoordinatorContext, record: ControlRecord, process_ids: Iterable[int]
) -> list[int]:
    """Return the regular agents among process_ids, the best first."""
    busy, agents = list_busy_machines(context, record), context.registry.agents
    faulty = list_faulty_machines(context)
    order = {
        process_id: (
            report.info.machine in faulty,
            report.info.machine in busy,
            has_unfinished_setup(report),
            estimate_agent_slowness(context, record, report),
        )
        for process_id in process_ids
        if not is_extra_agent((report := agents[process_id]).info.name)
    }
    return sorted(order, key=order.__getitem__)


def plan_spare_storage(
    context: CoordinatorContext, record: ControlRecord, group: RankGroup, step_seconds: float
) -> SpareStorage | None:
    """Return None unless machines without a rank can take more than an even share."""
    config, nodes = context.config, context.registry.storage
    size = max((c.object_summary.stored_bytes for c in record.checkpoints), default=0)
    rank_machines = {report.info.machine for report in group.reports}
    parity_count = record.membership.parity_count
    domains = [report.info.failure_domain for report in nodes.values()]
    width = (config.data_fragments or get_default_data_count(parity_count, domains)) + parity_count
    is_colocated = any(report.info.machine in rank_machines for report in nodes.values())
    if not size or not is_colocated or len(nodes) <= width:
        return None
    interval = min(
        group.checkpoints.get_intervals(record).checkpoint_seconds or float("inf"),
        config.checkpoint_steps * step_seconds if config.checkpoint_steps else float("inf"),
    )
    upload_seconds = min(MAX_UPLOAD_SECONDS, UPLOAD_INTERVAL_FRACTION * interval)
    max_share = min(1 / width, RECEIVE_BYTES_PER_SECOND * upload_seconds / size)
    checkpoint_count = record.get_keep_count() + 1 + len(context.leases.list_steps())
    checkpoint_count += config.archive_destination is not None
    checkpoint_count += sum(c.pinned or c.is_milestone for c in record.checkpoints)
    retained_bytes = checkpoint_count * size + count_stored_bytes(record.iterate_output_objects())
    excluded = rank_machines.union(list_busy_machines(context, record))
    capacities = get_node_capacities(nodes)
    shares = {
        node: min(max_share, DISK_FRACTION * capacities[node] / retained_bytes)
        for node, report in nodes.items()
        if report.info.machine not in excluded
    }
    # The chosen nodes take equal shares, so a small disk is left out if it would limit the rest.
    ordered = [share for share in sorted(shares.values(), reverse=True) if share > 1 / len(nodes)]
    if not ordered:
        return None
    _, share = max((count * share, share) for count, share in enumerate(ordered, 1))
    chosen = frozenset(node for node in shares if shares[node] >= share)
    share = min(share, (width - 1) / width / len(chosen))
    # A node holds at most one fragment of each object of its holder group.
    share = min(share, 1 / width / max(1, len(record.membership.holder_groups)))
    return SpareStorage(chosen, share * width, RECEIVE_BYTES_PER_SECOND / share / record.world_size)
