"""Tells a new launch of the job from a recovery. See journal/launches.md.

A launch lasts until the job has an outcome, or until none of its launchers is left. A launcher
that starts meanwhile joins it. No rank is assigned before the record names the launch.
"""

from collections.abc import Container

from stepmark.coordinator.context import CoordinatorContext
from stepmark.quorum.record import ControlRecord, ObjectKey, has_majority


def list_launcher_ids(context: CoordinatorContext) -> tuple[int, ...]:
    """Return the launch_id of every launcher that has reported to this coordinator."""
    return tuple(sorted({context.info.launch_id, *context.registry.launch_ids}))


def is_launch_recorded(context: CoordinatorContext, record: ControlRecord) -> bool:
    is_member = context.info.launch_id in record.launch.launch_ids
    return is_member or not context.registry.launch_ids.isdisjoint(record.launch.launch_ids)


def is_recovery(context: CoordinatorContext, record: ControlRecord) -> bool:
    """Whether the next generation resumes from a checkpoint that its own launch has committed."""
    return record.get_launch_checkpoint() is not None and is_launch_recorded(context, record)


def is_job_served(context: CoordinatorContext, record: ControlRecord) -> bool:
    """Whether the machines of a majority have seen the job's end, and stay up for its readers."""
    reports = context.registry.repair_agents.values()
    launch_ids = {report.info.launch_id for report in reports if not report.info.has_target}
    return bool(launch_ids) and _has_majority_of_launchers(context, record, launch_ids)


def list_finished_launchers(record: ControlRecord) -> tuple[int, ...]:
    """Return the launchers that may report `finished`."""
    outcome = record.outcome
    return outcome.get_original_launch_ids() if outcome and outcome.state == "finished" else ()


def list_superseded_launchers(
    context: CoordinatorContext, record: ControlRecord
) -> tuple[int, ...]:
    """Call it after an election. Return the outcome's launchers if a new launch has elected one.

    That leader has missed the end of its own launch. Unlike the late machines of that launch, the
    new one's launchers must not take the outcome for theirs.
    """
    launch_ids = record.outcome.launch_ids if record.outcome else ()
    if context.info.launch_id not in launch_ids:
        return ()
    return () if _has_majority_of_launchers(context, record, launch_ids) else launch_ids


def list_serving_minority(context: CoordinatorContext, record: ControlRecord) -> tuple[int, ...]:
    """Return the outcome's launchers and the serving ones, if the leader serves without a majority.

    Any other launcher may be the first of a new launch, so `finished` does not apply to it.
    Other outcomes do, or a rolling restart of the serving machines would resume the job.
    """
    if record.outcome is None or record.outcome.state != "finished":
        return ()
    processes = (context.info, *context.registry.list_processes())
    launch_ids = {info.launch_id for info in processes if not info.has_target}
    if context.info.launch_id not in launch_ids:
        return ()
    launch_ids.update(record.outcome.launch_ids)
    has_serving_majority = _has_majority_of_launchers(context, record, launch_ids)
    return () if has_serving_majority else tuple(sorted(launch_ids))


def _has_majority_of_launchers(
    context: CoordinatorContext, record: ControlRecord, launch_ids: Container[int]
) -> bool:
    nodes = context.registry.get_acceptors()
    return has_majority(record, [n for n, r in nodes.items() if r.info.launch_id in launch_ids])


def list_accepted_changes(context: CoordinatorContext, record: ControlRecord) -> tuple[str, ...]:
    """--allow-change expires at the first commit of its launch."""
    if not is_launch_recorded(context, record):
        return context.config.allowed_changes
    return () if record.get_launch_checkpoint() else record.launch.allowed_changes


def may_accept_lost_output(context: CoordinatorContext, record: ControlRecord) -> bool:
    """--accept-lost-output expires at the first commit of its launch, which records the loss."""
    return context.config.accept_lost_output and not is_recovery(context, record)


def is_loss_accepted(context: CoordinatorContext, record: ControlRecord, key: ObjectKey) -> bool:
    return key in record.index.accepted_lost_keys or may_accept_lost_output(context, record)
