"""The commands that change a job."""

import os
import secrets
import sys
import time
from collections.abc import Callable
from concurrent.futures import wait
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

from msgspec.structs import replace
from typer import Argument, Exit, Option

from stepmark.cli.display import escape_controls, format_status_line
from stepmark.cli.options import create_positive_option, open_job, use_options
from stepmark.disk_thread import DiskThread
from stepmark.errors import StepmarkError, UsageError
from stepmark.parts.archive import RECORD_NAME, Archive, format_rollback_note, list_copy_ids
from stepmark.parts.external_directory import may_be_unmounted, open_external_directory
from stepmark.protocol.config import MINIMUM_VOTERS, JobConfig
from stepmark.protocol.control import FINAL_STATES, Command, JobStatus
from stepmark.protocol.drains import find_shortages
from stepmark.protocol.text import join_names
from stepmark.quorum.envelope import RETAINED_VERSION
from stepmark.quorum.record import ControlRecord
from stepmark.quorum.tolerance import Tolerance
from stepmark.reader.job import Job
from stepmark.reader.run_directory import is_copied_directory, read_format_version
from stepmark.reader.verify import check_checkpoint_readable

POLL_SECONDS = 0.1
MINIMUM_NOTE_TIMEOUT_SECONDS = 10.0
"""A short --timeout must not keep a rollback's note from an archive whose store works."""
FAILOVER_SECONDS = 30.0
Timeout = Annotated[float, create_positive_option("Seconds to wait for the result.")]
Step = Annotated[int, Option(min=0, help="The step of a retained checkpoint.")]


@use_options(job=open_job)
def stop_job(job: Job, timeout: Timeout = 600.0) -> None:
    """Commit a checkpoint and end the job. The same run command resumes it."""
    reached_step = 0
    states_with_step = {"running", "waiting"}

    def has_ended(status: JobStatus) -> bool:
        nonlocal reached_step
        if status.state in states_with_step or (
            status.state == "stopped" and job.is_own_outcome(status)
        ):
            reached_step = max(reached_step, status.step)
            states_with_step.clear()
        states_with_step.add("stopped")  # The first reply may be the result of an earlier stop.
        return _has_ended(status)

    job.deadline = deadline = time.monotonic() + timeout
    status = _repeat_until(job, Command("stop"), timeout, has_ended)
    while job.local_dir and job.is_running():  # The directory is free for a resume on return.
        if time.monotonic() > deadline:
            raise StepmarkError(
                f"the job has ended, but its run command still holds {job.local_dir} after "
                f"{timeout:g} s: {format_status_line(status)}"
            )
        time.sleep(POLL_SECONDS)
    # The step after a held snapshot counts in status.step, and is never committed.
    if status.state in ("failed", "interrupted") or status.committed_step + 1 < reached_step:
        raise StepmarkError(f"the job ended before stop took effect: {format_status_line(status)}")
    print(format_status_line(status))
    if status.archive and status.archive.is_abandoned:
        print(escape_controls(status.archive.describe_abandonment()), file=sys.stderr)


@use_options(job=open_job)
def save_checkpoint(job: Job, timeout: Timeout = 600.0) -> None:
    """Commit a checkpoint now, and wait for it."""
    job.deadline = deadline = time.monotonic() + timeout
    # A deposed leader's step may be older than a checkpoint that its successor has committed.
    status = _repeat_until(
        job, Command("checkpoint"), timeout, lambda s: s.has_quorum or _has_ended(s)
    )
    if _has_ended(status):
        raise UsageError(f"the job is not running: {format_status_line(status)}")
    step = status.step + 1
    status = _repeat_until(
        job,
        Command("checkpoint", step),
        round(deadline - time.monotonic(), 1),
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
    job.deadline = time.monotonic() + timeout
    status = job.get_leader_status()
    machines = {node.machine for node in status.nodes}
    matches = [name for name in machines if machine in (name, name.partition(":")[0])]
    if len(matches) != 1:
        raise UsageError(
            f"{machine!r} must name one live machine of: {join_names(matches or machines)}"
        )
    command = Command("drain", machine=matches[0])
    launchers: set[tuple[str, int]] = set()

    def is_drained(status: JobStatus) -> bool:
        """A launcher that replaces the machine's during the drain is drained in its turn."""
        nonlocal launchers
        live = {(n.machine, n.launch_id) for n in status.nodes if n.machine == command.machine}
        launchers = live or launchers
        if not status.has_quorum or command.machine in status.draining:
            return False
        complete = {d.launcher for d in status.drains if d.is_complete and not d.is_forced}
        # status.nodes omits a storage node until its predecessor has timed out.
        return launchers <= complete and (not live or command.machine in status.drained)

    checked_machines = _list_departing_machines(status, command.machine)

    def is_done(status: JobStatus) -> bool:
        if is_drained(status) or _has_ended(status):
            return True
        _check_concurrent_drains(status, command.machine, checked_machines)
        return False

    if not is_drained(status):
        check_can_drain(status, command.machine)
        status = _repeat_until(job, command, timeout, is_done)
    if not is_drained(status):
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
    job.deadline = time.monotonic() + timeout
    job.get_view().find_checkpoint(step)
    _edit_record(job, Command("unpin" if remove else "pin", step), timeout)
    print(f"{'unpinned' if remove else 'pinned'} the checkpoint of step {step}")


@use_options(job=open_job)
def roll_back(job: Job, run_dir: Path | None, step: Step, timeout: Timeout = 60.0) -> None:
    """Go back to an older checkpoint. Newer checkpoints and their output are deleted."""
    job.deadline = time.monotonic() + timeout
    if (status := job.send_commands()) and status.intact_step is not None:
        record = _discard_lost_checkpoints(job, step, status.intact_step, timeout)
        if record.archive.url and not _is_copied_job(job.get_status(), run_dir):
            _note_rollback(record, timeout)  # A failure only warns: the job is already resuming.
        return
    view = job.get_view()
    worker_count = len(view.find_checkpoint(step).parts)
    if not _has_ended(status := job.get_leader_status()):
        raise UsageError("the job is running; end it with `stepmark stop` first")
    check_checkpoint_readable(view, step)
    command = Command("rollback", step, newest_step=view.find_checkpoint().step)
    is_copy = _is_copied_job(status, run_dir)
    record = _edit_record(job, command, timeout)
    is_resized = worker_count != view.record.get_worker_count()
    print(f"the job resumes from step {step}" + f" with --workers {worker_count}" * is_resized)
    if deleted_steps := [c.step for c in view.record.checkpoints if c.step > step]:
        print(f"deleted the checkpoints of steps {join_names(deleted_steps)}")
    archive = view.record.archive  # Its step is None after an earlier rollback.
    is_recorded = archive.published_sequence and (archive.step is None or archive.step > step)
    # The job may have ended between a copy and the commit that records it.
    archived_step = _note_rollback(record, timeout) if archive.url and not is_copy else 0
    if is_recorded or (archived_step or 0) > step:
        message = (
            f"once the job commits again, {archive.url} loses its checkpoints after step {step}, "
            "milestones included; to keep them, resume with another --archive"
        )
        print(escape_controls(message))
        if is_copy:
            message = (
                f"{archive.url} is unchanged, because this job's directories are copies; if the "
                "original is gone, pass --from-step with --from-archive until the next commit"
            )
            print(escape_controls(message))
    if archived_step is None and (is_recorded or not archive.is_final):
        raise Exit(os.EX_TEMPFAIL)


def _is_copied_job(status: JobStatus, run_dir: Path | None) -> bool:
    """A single machine of the original may have moved its directory."""
    if flags := [node.is_copy for node in status.nodes if node.role == "storage"]:
        return 2 * sum(flags) > len(flags)
    return run_dir is not None and is_copied_directory(run_dir)


def _note_rollback(record: ControlRecord, timeout: float) -> int | None:
    """Keep --from-archive from resuming the discarded steps without being told to.

    Return the archive's newest step, 0 if it needs no note, or None if the note has failed.
    """
    url, archived_step = record.archive.url, 0
    # No listing proves a deletion, so the job's last launch must also have run without url.
    options = record.launch.options
    is_unused = options and options.workers and options.archive_destination != url
    may_be_deleted = is_unused and record.archive.published_sequence

    def write_note() -> None:
        nonlocal archived_step
        archive = Archive(open_external_directory(url, max_retries=2))
        has_record = list_copy_ids(archive.directory.list_sizes(), RECORD_NAME)
        if not has_record and may_be_deleted and not may_be_unmounted(url):
            message = (
                f"warning: {url} holds no archive, so the rollback is not noted there. If the "
                "archive is elsewhere, pass --from-step with --from-archive"
            )
            print(escape_controls(message), file=sys.stderr)
            return
        archived = archive.read_newest_record()
        if archived.job_id == record.job_id and record.archive.is_descendant_of(archived.archive):
            archive.directory.write(format_rollback_note(record), b"\n")
            archived_step = archived.get_committed_step()

    timeout = max(timeout, MINIMUM_NOTE_TIMEOUT_SECONDS)
    try:
        if not wait([future := DiskThread().run_call(write_note)], timeout).done:
            raise TimeoutError(f"no reply in {timeout:g} s")
        future.result()
    except Exception as error:  # fsspec backends share no base class.
        if isinstance(error, UsageError) and not record.archive.published_sequence:
            return 0  # The job has made no copy.
        message = (
            f"cannot note the rollback in {url}: {error}. Repeat this command once that store "
            "works, unless the job has resumed. Until the job's next copy, --from-archive "
            "without --from-step may resume the discarded steps"
        )
        print(escape_controls(message), file=sys.stderr)
        return None
    return archived_step


def _discard_lost_checkpoints(
    job: Job, step: int, intact_step: int, timeout: float
) -> ControlRecord:
    """No leader exists while a manifest is lost, so the candidate itself applies the rollback."""
    if step != intact_step:
        raise UsageError(
            f"a checkpoint's manifest is lost; first roll back to step {intact_step}, "
            "the newest checkpoint that has one"
        )
    command = Command("rollback", step, edit_id=1 + secrets.randbits(62))
    deadline = time.monotonic() + timeout
    while (status := job.send_commands([command])) and not status.has_quorum:
        if time.monotonic() > deadline:
            raise StepmarkError(
                f"rollback is pending after {timeout:g} s: {format_status_line(status)}"
            )
        time.sleep(POLL_SECONDS)
    record = job.get_view(refresh=True).record
    if command.edit_id not in record.index.edit_ids:
        raise StepmarkError("the job has found its manifest again, and was not rolled back")
    print(f"the job resumes from step {step}, without the checkpoints whose manifests are lost")
    return record


def check_can_drain(status: JobStatus, machine: str) -> None:
    """Refuse a drain that the coordinator could only answer by stopping the job."""
    if shortage := _describe_shortage(status, machine):
        raise UsageError(f"{shortage}; add a spare first, or use `stepmark stop`")


def _check_concurrent_drains(status: JobStatus, machine: str, checked_machines: set[str]) -> None:
    """Raise if the leader has suspended machine's drain for one that check_can_drain missed."""
    others = _list_departing_machines(status, machine) - checked_machines
    others &= {drain.machine for drain in status.drains}
    is_suspended = status.has_quorum and others and machine not in status.draining
    if is_suspended and (shortage := _describe_shortage(status, machine)):
        raise StepmarkError(
            f"drain is pending, because the drain of {join_names(others)} came first: {shortage}; "
            f"{machine} is drained once a spare joins"
        )


def _list_departing_machines(status: JobStatus, machine: str) -> set[str]:
    return {machine, *status.draining, *status.drained, *status.needed_machines}


def _describe_shortage(status: JobStatus, machine: str) -> str | None:
    departing = _list_departing_machines(status, machine)
    remaining = [
        (node.role, node.failure_domain)
        for node in status.nodes
        if not (node.machine in departing or node.disk_error or node.name in status.refused_spares)
    ]
    tolerance = Tolerance(status.parity_count, status.fragments_per_domain)
    shortages = find_shortages(remaining, status.workers, tolerance, MINIMUM_VOTERS)
    if status.appointed_coordinators:  # The leader appoints one of the remaining machines.
        shortages.pop("coordinator", None)
    for node in status.nodes:
        if node.machine == machine and (shortage := shortages.get(node.role)):
            return f"without {machine}, {shortage}"
    return None


def _has_ended(status: JobStatus) -> bool:
    return status.state in (*FINAL_STATES, "interrupted")


def _repeat_until(
    job: Job,
    command: Command,
    timeout: float,
    is_done: Callable[[JobStatus], bool],
    update_command: Callable[[Command], Command] = lambda command: command,
) -> JobStatus:
    """Once a coordinator has answered, silence of up to FAILOVER_SECONDS is waited out."""
    deadline = time.monotonic() + timeout
    status, reply_time = job.get_status([update_command(command)]), time.monotonic()
    while not is_done(status):
        if time.monotonic() > deadline:
            line = format_status_line(status)
            raise StepmarkError(f"{command.action} is pending after {timeout:g} s: {line}")
        time.sleep(POLL_SECONDS)
        try:
            status, reply_time = job.get_status([update_command(command)]), time.monotonic()
        except StepmarkError as error:
            if time.monotonic() - reply_time > job.get_failover_seconds(FAILOVER_SECONDS):
                message = f"{command.action} was delivered and may have taken effect, but {error}"
                raise StepmarkError(message) from error
    return status


def _edit_record(job: Job, command: Command, timeout: float) -> ControlRecord:
    """An edit needs a quorum, so the storage nodes of a local job that has ended are started.

    Return the first record that is seen to have its id. An older record may show the same effect.
    """
    command = replace(command, edit_id=1 + secrets.randbits(62))

    def is_committed(_: JobStatus) -> bool:
        view = job.get_view(refresh=True)
        if command.edit_id in view.record.index.edit_ids:
            return True
        view.find_checkpoint(command.step)  # Raises if the job has meanwhile deleted it.
        return False

    def add_previous_edit(edit: Command) -> Command:
        return replace(edit, previous_edit_id=job.get_view().record.get_last_edit_id())

    def apply_command(running: Job) -> None:
        _repeat_until(running, command, timeout, is_committed, add_previous_edit)

    def serve_edit(run_dir: Path) -> None:
        """The disks show the commit before the leader has seen it, and has logged its event."""
        apply_command(served := Job.open_directory(run_dir))
        sequence, deadline = served.get_view().record.version.sequence, time.monotonic() + timeout
        while (status := served.send_commands()) and time.monotonic() < deadline:
            if status.record_sequence >= sequence:
                return
            time.sleep(POLL_SECONDS)

    if job.local_dir is None or job.is_running():
        apply_command(job)
        return job.get_view().record
    from stepmark.launch.launcher import SilentObserver, run_launch  # Slow to import.
    from stepmark.launch.plan import plan_local_cluster
    from stepmark.launch.upgrade_backup import UpgradeBackup, describe_backup

    with ExitStack() as resources:
        config, observer = JobConfig(storage_nodes=MINIMUM_VOTERS), SilentObserver()
        plan = plan_local_cluster(resources, job.local_dir, config, 0, 1)
        version = read_format_version(plan.run_dir)
        plan.nodes = [replace(n, retains_format=version == RETAINED_VERSION) for n in plan.nodes]
        if version < RETAINED_VERSION and (path := UpgradeBackup(plan, observer).keep_files()):
            print(escape_controls(describe_backup(path)), file=sys.stderr)
        run_launch(plan, observer, serve=lambda: serve_edit(plan.run_dir))
    return job.get_view().record
