"""The commands that change a job."""

import math
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from typing import Annotated

from typer import Argument, Option

from stepmark.cli.display import escape_controls, format_status_line
from stepmark.cli.options import create_positive_option, open_job, use_options
from stepmark.errors import StepmarkError, UsageError
from stepmark.launch.launcher import SilentObserver, run_launch
from stepmark.launch.plan import plan_local_cluster
from stepmark.protocol.config import MINIMUM_VOTERS, JobConfig
from stepmark.protocol.control import FINAL_STATES, Command, JobStatus
from stepmark.protocol.drains import find_shortages
from stepmark.protocol.text import join_names
from stepmark.quorum.record import ControlRecord
from stepmark.reader.job import Job

POLL_SECONDS = 0.1
LAUNCHER_POLL_SECONDS = 5.0
"""A launcher sees a new status within this time, even if a coordinator is silent."""
FAILOVER_SECONDS = 30.0
Timeout = Annotated[float, create_positive_option("Seconds to wait for the result.")]
Step = Annotated[int, Option(min=0, help="The step of a retained checkpoint.")]


@use_options(job=open_job)
def stop_job(job: Job, timeout: Timeout = 600.0) -> None:
    """Commit a checkpoint and end the job. The same run command resumes it."""
    reached_step: int | None = None

    def has_ended(status: JobStatus) -> bool:
        nonlocal reached_step
        if reached_step is None and status.state in ("running", "waiting"):
            reached_step = status.step
        return _has_ended(status)

    status = _repeat_until(job, Command("stop"), timeout, has_ended)
    while job.local_dir and job.is_running():  # The directory is free for a resume on return.
        time.sleep(POLL_SECONDS)
    # The step after a held snapshot counts in status.step, and is never committed.
    if status.state in ("failed", "interrupted") or status.committed_step + 1 < (reached_step or 0):
        raise StepmarkError(f"the job ended before stop took effect: {format_status_line(status)}")
    print(format_status_line(status))
    if status.archive and status.archive.is_abandoned:
        print(escape_controls(status.archive.describe_abandonment()), file=sys.stderr)


@use_options(job=open_job)
def save_checkpoint(job: Job, timeout: Timeout = 600.0) -> None:
    """Commit a checkpoint now, and wait for it."""
    status = job.get_leader_status()
    if _has_ended(status):
        raise UsageError(f"the job is not running: {format_status_line(status)}")
    step = status.step + 1
    status = _repeat_until(
        job,
        Command("checkpoint", step),
        timeout,
        lambda s: s.committed_step >= step or _has_ended(s),
    )
    if status.committed_step < step and status.state != "finished":
        raise StepmarkError(f"the job ended before the checkpoint: {format_status_line(status)}")
    print(f"committed step {status.committed_step}")


@use_options(job=open_job)
def drain_machine(
    job: Job,
    machine: Annotated[str, Argument(help="HOST or HOST:PORT; in a local run, a node's name.")],
    timeout: Timeout = 600.0,
) -> None:
    """Move a machine's ranks and data elsewhere at a checkpoint."""
    status = job.get_leader_status()
    machines = {node.machine for node in status.nodes}
    matches = [name for name in machines if machine in (name, name.partition(":")[0])]
    if len(matches) != 1:
        raise UsageError(
            f"{machine!r} must name one live machine of: {join_names(matches or machines)}"
        )
    command = Command("drain", machine=matches[0])
    storage_names = {n.name for n in status.nodes if (n.role, n.machine) == ("storage", matches[0])}
    is_acknowledged, drained_time, drained_pids = False, math.inf, set[int]()

    def is_drained(status: JobStatus) -> bool:
        """A coordinator that missed the request may take over, so wait for the launcher to act."""
        nonlocal is_acknowledged, drained_time, drained_pids
        pids = {node.pid for node in status.nodes if node.machine == command.machine}
        is_relaunched = bool(drained_pids) and drained_pids.isdisjoint(pids)
        if _has_ended(status):
            return True
        if status.is_leader and (is_relaunched or (is_acknowledged and not pids)):
            # The machine may have failed instead. Repairs then replace its fragments.
            return bool(drained_pids) or not _holds_fragments(job, storage_names)
        is_acknowledged = is_acknowledged or command.machine in (*status.draining, *status.drained)
        if command.machine not in status.drained:
            drained_time = math.inf
            return False
        drained_time, drained_pids = min(drained_time, time.monotonic()), pids
        # The nodes stay in a local run, and with --keep-serving.
        return bool(job.local_dir) or time.monotonic() - drained_time >= LAUNCHER_POLL_SECONDS

    check_can_drain(status, command.machine)
    status = _repeat_until(job, command, timeout, is_drained)
    is_complete = bool(drained_pids) or command.machine in status.drained
    if status.state in ("failed", "interrupted") or (_has_ended(status) and not is_complete):
        raise StepmarkError(f"the job ended before drain took effect: {format_status_line(status)}")
    print(f"{command.machine} is drained")


@use_options(job=open_job)
def pin_checkpoint(
    job: Job,
    step: Step,
    remove: Annotated[bool, Option("--remove", help="Release a pin or a milestone.")] = False,
    timeout: Timeout = 60.0,
) -> None:
    """Retain a checkpoint until it is unpinned."""
    job.get_view().find_checkpoint(step)

    def is_applied(_: ControlRecord) -> bool:
        checkpoint = job.get_view().find_checkpoint(step)
        return not (checkpoint.pinned or checkpoint.is_milestone) if remove else checkpoint.pinned

    _edit_record(job, Command("unpin" if remove else "pin", step), timeout, is_applied)
    print(f"{'unpinned' if remove else 'pinned'} the checkpoint of step {step}")


@use_options(job=open_job)
def roll_back(job: Job, step: Step, timeout: Timeout = 60.0) -> None:
    """Go back to an older checkpoint. Newer checkpoints and their output are deleted."""
    view = job.get_view()
    view.find_checkpoint(step)
    if not _has_ended(job.get_leader_status()):
        raise UsageError("the job is running; end it with `stepmark stop` first")
    command = Command("rollback", step, newest_step=view.find_checkpoint().step)
    _edit_record(job, command, timeout, lambda record: record.checkpoints[-1].step == step)
    print(f"the job resumes from step {step}")


def check_can_drain(status: JobStatus, machine: str) -> None:
    """Refuse a drain that the coordinator could only answer by stopping the job."""
    departing = {machine, *status.draining, *status.drained}
    remaining = [(n.role, n.failure_domain) for n in status.nodes if n.machine not in departing]
    shortages = find_shortages(remaining, status.workers, status.parity_count)
    for node in status.nodes:
        if node.machine == machine and (shortage := shortages.get(node.role)):
            raise UsageError(
                f"without {machine}, {shortage}; add a spare first, or use `stepmark stop`"
            )


def _has_ended(status: JobStatus) -> bool:
    return status.state in (*FINAL_STATES, "interrupted")


def _holds_fragments(job: Job, node_names: set[str]) -> bool:
    record = job.get_view(refresh=True).record
    holders = {node_id for stored in record.iterate_objects() for node_id in stored.holders}
    return any(record.node_names[node_id] in node_names for node_id in holders)


def _repeat_until(
    job: Job, command: Command, timeout: float, is_done: Callable[[JobStatus], bool]
) -> JobStatus:
    """Once a coordinator has answered, silence of up to FAILOVER_SECONDS is waited out."""
    deadline = time.monotonic() + timeout
    status, reply_time = job.get_status([command]), time.monotonic()
    while not is_done(status):
        if time.monotonic() > deadline:
            raise StepmarkError(
                f"{command.action} is pending after {timeout:g} s: {format_status_line(status)}"
            )
        time.sleep(POLL_SECONDS)
        try:
            status, reply_time = job.get_status([command]), time.monotonic()
        except StepmarkError as error:
            if time.monotonic() - reply_time > FAILOVER_SECONDS:
                message = f"{command.action} was delivered and may have taken effect, but {error}"
                raise StepmarkError(message) from error
    return status


def _edit_record(
    job: Job, command: Command, timeout: float, is_applied: Callable[[ControlRecord], bool]
) -> None:
    """An edit needs a quorum, so the storage nodes of a local job that has ended are started."""

    def apply_command(running: Job) -> None:
        _repeat_until(running, command, timeout, lambda _: is_applied(job.get_view(True).record))

    if job.local_dir is None or job.is_running():
        apply_command(job)
        return
    with ExitStack() as resources:
        config = JobConfig(storage_nodes=MINIMUM_VOTERS)
        plan = plan_local_cluster(resources, job.local_dir, config, 0, 1)
        run_launch(
            plan, SilentObserver(), serve=lambda: apply_command(Job.open_directory(plan.run_dir))
        )
