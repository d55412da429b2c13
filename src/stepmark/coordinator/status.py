"""What a coordinator tells commands and launchers about the job."""

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.evacuation import list_needed_voters, list_signalled_machines
from stepmark.coordinator.leader import Leader
from stepmark.coordinator.recovery.outages import list_stalled_readers
from stepmark.coordinator.scheduling.launches import list_finished_launchers, list_launcher_ids
from stepmark.coordinator.scheduling.requirements import list_refusals
from stepmark.coordinator.time_profile import create_profile
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.config import Role
from stepmark.protocol.control import (
    FINAL_STATES,
    JobState,
    JobStatus,
    NodeStatus,
    PrestartStatus,
    TimeProfile,
)
from stepmark.protocol.text import format_count, get_natural_order, join_names
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord, has_majority
from stepmark.quorum.redundancy import compute_quorum_redundancy

REPORTED_FAILURE_COUNT = 3
MAX_PRESTART_ERRORS = 16
UNMOVABLE_MESSAGE = (
    "a retained object is unreadable until absent storage nodes return; "
    "`stepmark verify` names it, and `stepmark pin --remove` gives up a pinned checkpoint"
)
THROTTLED_MESSAGE = (
    "steps wait for a checkpoint, because a rank has too much uncommitted output or too many steps"
)


def add_leader_status(
    status: JobStatus, now: float, context: CoordinatorContext, leader: Leader
) -> JobStatus:
    """status.message names the missing storage nodes if there is no quorum."""
    group = leader.group
    state, message = _get_state(context, leader, status.message)
    is_active = state in ("running", "waiting") and not leader.record.outcome
    if is_active and group and group.is_throttled(context.config.failure_timeout):
        message = "; ".join(filter(None, (THROTTLED_MESSAGE, message)))
    if state in ("waiting", "failed") and leader.rewrites.plan.lacks_fragments:
        status = replace(status, loss=status.loss or "fragments")
    if leader.rewrites.import_count:
        status = replace(status, step=0, committed_step=0)
    status = leader.drains.add_status(replace(status, state=state), leader.record)
    status = _add_needed_machines(status, context, leader)
    redundancy, newest_redundancy = _compute_redundancies(context, leader)
    intervals = group.checkpoints.get_intervals(leader.record) if group else None
    has_failures = bool(leader.recorder.log.entries)
    attribution = leader.recorder.create_attribution(leader.record) if has_failures else None
    quarantines = attribution.list_quarantines() if attribution else {}
    for report in group.reports if group and quarantines else ():
        quarantines.pop(report.info.machine, None)  # Without a spare, it may have kept a rank.
    return replace(
        status.add_archive(leader.record, context.clock.unix_time, leader.archive.get_error()),
        message=message,
        is_leader=True,
        ended_launch_ids=_list_ended_launch_ids(context, leader),
        finished_launch_ids=list_finished_launchers(leader.record),
        confirmed_client_ids=leader.list_confirmed_client_ids(),
        step=max(status.step, group.step if group and state != "stopped" else 0),
        step_count=group.step_count if group else None,
        seconds_left=group.get_remaining_seconds(now) if group else None,
        checkpoint_interval_seconds=intervals.checkpoint_seconds if intervals else None,
        snapshot_interval_seconds=intervals.snapshot_seconds if intervals else None,
        redundancy=redundancy,
        newest_redundancy=newest_redundancy,
        parity_count=leader.record.membership.parity_count,
        fragments_per_domain=leader.storage.tolerance.fragments_per_domain,
        waiting_for_ranks=group.list_lagging_ranks() if group else (),
        refused_spares=_describe_refused_spares(context, leader),
        prestart=_describe_prestart(context),
        is_evacuating=leader.is_evacuating and status.has_quorum,
        has_recent_notice=leader.drains.plan.has_recent_notice and status.has_quorum,
        released_launchers=leader.evacuation.released_launchers,
        extra_agents=leader.formation.packing.agent_names,
        drain_error=_describe_drain_error(context, leader),
        quarantined={machine: q.remaining_seconds for machine, q in quarantines.items()},
    )


def _describe_prestart(context: CoordinatorContext) -> PrestartStatus:
    reports = context.registry.agents.values()
    enabled = {
        report.info.name: report.prestart for report in reports if report.prestart.is_enabled
    }
    errors = [(name, each.error) for name, each in enabled.items() if each.error]
    return PrestartStatus(
        max((report.prestart.setup_seconds for report in reports), default=0.0),
        len(enabled),
        sum(each.is_ready for each in enabled.values()),
        dict(errors[:MAX_PRESTART_ERRORS]),
    )


def _describe_drain_error(context: CoordinatorContext, leader: Leader) -> str:
    """Until the ranks and the leader have moved, a drain waits for a checkpoint instead."""
    if all(drain.is_complete for drain in leader.drains.plan.drains):
        return ""
    busy = (context.info.process_id, *(leader.group.assignments if leader.group else ()))
    if leader.is_moving_data or not leader.draining.isdisjoint(busy):
        return ""
    if leader.rewrites.plan.has_unmovable_object and not leader.rewrites.plan.repairs:
        return UNMOVABLE_MESSAGE
    return leader.rewrites.last_error


def _add_needed_machines(
    status: JobStatus, context: CoordinatorContext, leader: Leader
) -> JobStatus:
    """Name the signalled machines that are not drained, but may have to exit."""
    record, plan = leader.record, leader.drains.plan
    if not plan.signalled_nodes:
        return status
    holders: set[int] = set()
    if leader.needs_signalled_data:
        holders = leader.storage.list_recoverable_holders(record)
    is_released = status.state in FINAL_STATES and not leader.evacuation.is_waiting
    voters = list_needed_voters(context, record, plan) if is_released else set()
    needed = {*status.needed_machines, *list_signalled_machines(context, plan, voters)}
    return replace(
        status,
        signalled_count=len(plan.signalled_nodes),
        needed_machines=tuple(sorted(needed)),
        needed_data_machines=list_signalled_machines(context, plan, holders),
    )


def _describe_refused_spares(context: CoordinatorContext, leader: Leader) -> dict[str, str]:
    """Without a group, the message names a refusal. Of a traceback, the last line is kept."""
    agents, group = context.registry.agents, leader.group
    spares = [agents[key] for key in group.list_unassigned_agents()] if group else []
    return {
        agents[process_id].info.name: refusal.splitlines()[-1]
        for process_id, refusal in list_refusals(context, leader.record, spares).items()
    }


def get_profile(leader: Leader) -> TimeProfile | None:
    group, heavy_ranks = leader.group, leader.moves.speeds.weights
    return create_profile(group.reports, heavy_ranks) if group and group.is_running else None


def list_nodes(context: CoordinatorContext, leader: Leader | None) -> tuple[NodeStatus, ...]:
    registry = context.registry
    assignments = leader.group.assignments if leader and leader.group else {}
    voters = set(leader.record.voters) if leader else set()
    nodes = [_describe_node("coordinator", context.info, leader=leader is not None)]
    nodes += [_describe_node("coordinator", r.info) for r in registry.coordinators.values()]
    nodes += [
        _describe_node("storage", r.info, voter=n in voters, disk_error=r.disk_error)
        for n, r in registry.storage.items()
    ]
    nodes += [
        _describe_agent(report, assignments[key].rank if key in assignments else None)
        for key, report in registry.agents.items()
    ]
    return tuple(sorted(nodes, key=lambda node: (node.role, get_natural_order(node.name))))


def _describe_agent(report: AgentReport, rank: int | None) -> NodeStatus:
    return replace(
        _describe_node("agent", report.info, rank),
        snapshot_location="disk" if report.is_memory_bounded else "memory",
        snapshot_disk_error=report.snapshot_disk_error,
    )


def _describe_node(
    role: Role,
    info: NodeInfo,
    rank: int | None = None,
    leader: bool = False,
    voter: bool = False,
    disk_error: str = "",
) -> NodeStatus:
    return NodeStatus(
        role,
        info.name,
        info.machine,
        info.pid,
        info.data_dir,
        info.address,
        rank,
        leader,
        voter,
        info.failure_domain,
        disk_error,
        launch_id=info.launch_id,
        is_copy=info.is_copy,
    )


def _get_state(
    context: CoordinatorContext, leader: Leader, quorum_message: str
) -> tuple[JobState, str]:
    group, storage = leader.group, leader.storage
    if outcome := leader.get_outcome():
        if outcome.refusal and not set(outcome.launch_ids).isdisjoint(list_launcher_ids(context)):
            outcome = outcome.get_launch_outcome()
        if not leader.archive.is_pending(leader.record):
            return outcome.state, outcome.message or _describe_shrunken_voters(leader.record)
        error = quorum_message or (leader.archive.get_error() if leader.archive.is_blocked else "")
        copy = leader.archive.copy
        progress = copy.describe_progress() if copy else "archiving"
        if error:
            return "waiting", f"the job has {outcome.state}; {progress}: {error}"
        return "running", f"the job has {outcome.state}; {progress}"
    if message := quorum_message or leader.describe_displaced_disk_wait():
        return "waiting", message
    if leader.evacuation.is_waiting:
        return "running", "moving the data and votes of the machines that got SIGTERM"
    preparing: JobState = "recovering" if leader.record.checkpoints else "starting"
    if leader.rewrites.import_count:
        message = f"importing the archive: {leader.rewrites.import_count} objects are left"
        return "starting", "; ".join(filter(None, (message, leader.rewrites.last_error)))
    if adoption := leader.set_commit.adoption:
        return "recovering", f"finishing the interrupted checkpoint of step {adoption.source.step}"
    if leader.set_commit.attempt:
        return "recovering", "committing the local snapshots"
    if group is None:
        message, packing = leader.formation.message, leader.formation.packing
        if count := packing.request_count:
            return preparing, f"there is no spare; starting {format_count(count, 'extra agent')}"
        if message:
            return "waiting", "; ".join(filter(None, (message, packing.message)))
        return preparing, ""
    if stalled := list_stalled_readers(group.list_exceptional_reports()):
        machines = join_names({report.info.machine for report in stalled})
        return "waiting", f"waiting for the dataset's store on {machines}: {stalled[0].store_error}"
    if not group.is_running:
        if (rank := min(group.blocked_restores.start_times, default=None)) is not None:
            report = group.reports[rank]
            subject = f"{report.info.machine} cannot reach storage nodes that are up"
            return "waiting", f"{subject}: {report.restore_error}"
        blocked = [r.restore_error for r in group.reports if r.restore_error and r.restoring]
        progress_text = next(
            (report.progress_text for report in group.reports if report.progress_text), ""
        )
        return ("waiting", blocked[0]) if blocked else (preparing, progress_text)
    plan = leader.drains.plan
    is_leaving = plan.must_stop or not all(drain.is_complete for drain in plan.drains)
    is_blocked = group.is_waiting_for_commit()
    if not storage.can_store():
        return "waiting" if is_leaving or is_blocked else "running", storage.describe_shortage()
    if (is_leaving or is_blocked) and group.checkpoints.is_failing(is_leaving):
        return "waiting", group.checkpoints.last_error
    if ranks := group.list_lagging_ranks():
        return "running", f"waiting for rank {join_names(ranks)}"
    message = group.checkpoints.last_error or _describe_repeated_failures(leader)
    return "running", message or _describe_archive_problem(leader) or _describe_repair(leader)


def _list_ended_launch_ids(context: CoordinatorContext, leader: Leader) -> tuple[int, ...]:
    if (outcome := leader.get_outcome()) is None:
        return ()
    standbys = {report.info.launch_id for report in context.registry.coordinators.values()}
    return (context.info.launch_id, *standbys.intersection(outcome.launch_ids))


def _describe_shrunken_voters(record: ControlRecord) -> str:
    """Machines that left one by one may look like a part of the stopped job."""
    if record.finished or len(record.voters) > 2 * min(2, record.membership.parity_count):
        return ""
    names = join_names(record.membership.node_names[voter] for voter in record.voters)
    return f"only {names} still vote, so the job survives the loss of just one of them"


def _describe_repair(leader: Leader) -> str:
    error = leader.rewrites.last_error
    return error and f"the last repair or compaction failed: {error}"


def _describe_archive_problem(leader: Leader) -> str:
    if error := leader.archive.get_error():
        return f"cannot archive: {error}"
    count = leader.record.index.skipped_milestone_count
    return f"the storage nodes had no room for {format_count(count, 'milestone')}" if count else ""


def _describe_repeated_failures(leader: Leader) -> str:
    step = leader.record.get_committed_step()
    count = sum(entry.committed_step == step for entry in leader.recorder.log.entries)
    return f"{count} failures since the last checkpoint" if count >= REPORTED_FAILURE_COUNT else ""


def _compute_redundancies(
    context: CoordinatorContext, leader: Leader
) -> tuple[int | None, int | None]:
    """Return how many domains can be lost with a quorum left, and all data or the newest.

    The machines that drain or got SIGTERM count as lost already.
    """
    plan, record = leader.rewrites.plan, leader.record
    if plan.import_count or plan.redundancy is None:
        return None, None
    signalled, nodes = leader.drains.plan.signalled_nodes, context.registry.get_acceptors()
    domains = {
        node: report.info.failure_domain
        for node, report in nodes.items()
        if report.disk_is_healthy
        and report.is_confirmed_for(record.job_id)
        and not (report.info.process_id in leader.draining or node in signalled)
    }
    voter_redundancy = min(compute_quorum_redundancy(e, domains) for e in record.list_electorates())
    limit = min(voter_redundancy, leader.compute_manifest_redundancy(domains))
    if not signalled or has_majority(record, nodes.keys() - signalled):
        limit = max(0, limit)  # Negative means unreadable.
    newest = None if plan.newest_redundancy is None else min(plan.newest_redundancy, limit)
    return min(plan.redundancy, limit), newest
