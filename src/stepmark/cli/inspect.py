"""The commands that read a job."""

import datetime
import os
import sys
from collections import Counter
from typing import Annotated

import msgspec
import typer
from typer import Option

from stepmark.cli.display import (
    escape_controls,
    format_duration,
    format_failures,
    format_launch_warnings,
    format_lost_variables,
    format_non_finite,
    format_prestart,
    format_profile,
    format_snapshot_locations,
    format_status_line,
    format_unsaved_variables,
    warn_of_lost_variables,
)
from stepmark.cli.options import AcceptLostOutput, open_job_or_archive, use_options
from stepmark.cli.termination import release_leases_at_sigterm
from stepmark.errors import StepmarkError
from stepmark.protocol.control import ArchiveStatus
from stepmark.protocol.packing import is_extra_agent
from stepmark.protocol.text import describe_disk_errors, format_count, join_names
from stepmark.reader.archive import ArchiveJob
from stepmark.reader.job import Job, UnreachableError
from stepmark.reader.output import SILENCE_TIMEOUT_SECONDS, iterate_commits, iterate_job_output
from stepmark.reader.retention import keep_readable
from stepmark.reader.run_directory import count_nodes_per_disk
from stepmark.reader.verify import measure_redundancy, verify_job, verify_manifests

JsonFlag = Annotated[bool, Option("--json", help="Print JSON.")]


def print_json(value: object) -> None:
    sys.stdout.buffer.write(msgspec.json.format(msgspec.json.encode(value)) + b"\n")


def _describe_archive(archive: ArchiveStatus) -> str:
    content = "no checkpoint yet"
    if archive.age_seconds is not None:
        content = f"step {archive.step}, {format_duration(archive.age_seconds)} old,"
    error = f"; the last copy failed: {archive.error}" if archive.error else ""
    return f"archive: {content} at {archive.url}{error}"


def _describe_shared_disk(node_count: int | None) -> str:
    return f", but {node_count} storage nodes share one disk" if (node_count or 0) > 1 else ""


@use_options(job=open_job_or_archive)
def show_status(job: Job, as_json: JsonFlag = False) -> None:
    """Show the state, the progress and the nodes of a job."""
    status = job.get_leader_status()
    if as_json:
        print_json(status)
        return
    lines = [format_status_line(status), *format_non_finite(status)]
    if status.unsaved_variables:
        lines.append(format_unsaved_variables(status))
    if status.lost_variables:
        lines.append(format_lost_variables(status.lost_variables))
    if status.last_commit_age_seconds is not None:
        lines.append(f"last commit: {format_duration(status.last_commit_age_seconds)} ago")
    if status.archive:
        lines.append(_describe_archive(status.archive))
    if (status.redundancy or 0) < 0 and status.signalled_count:
        machines = format_count(status.signalled_count, "machine")
        lines.append(f"redundancy: none; the job still needs the {machines} that got SIGTERM")
    elif status.redundancy is not None and status.redundancy < 0:
        lines.append(
            "redundancy: the running storage nodes lack some data; others may have exited with the "
            "job, so serve it on all machines and run `stepmark verify`"
            if status.state in ("finished", "stopped")
            else "redundancy: some data is unreadable; `stepmark verify` names it"
        )
    elif status.redundancy is not None:
        sharing = _describe_shared_disk(status.storage_nodes_per_disk)
        domains = [node.failure_domain for node in status.nodes if node.role == "storage"]
        unit = "storage node" if len(set(domains)) == len(domains) else "failure domain"
        losses = format_count(status.redundancy, f"more {unit}")
        lines.append(f"redundancy: {losses} may be lost{sharing}")
    if (newest := status.newest_redundancy or 0) > (status.redundancy or 0):
        lines.append(f"redundancy of the newest checkpoint and the output: {newest}")
    if status.needed_machines:
        machines = join_names(status.needed_machines)
        lines.append(f"keep the disks of {machines}: they have left, but the job needs their votes")
    if count := status.skipped_milestone_count:
        lines.append(
            f"warning: the storage nodes had no room for {format_count(count, 'milestone')}"
        )
    if status.waiting_for_ranks:
        lines.append(f"others wait for rank: {join_names(status.waiting_for_ranks)}")
    if status.nodes:
        counts = Counter(node.role for node in status.nodes)
        ranks = sum(node.rank is not None for node in status.nodes)
        leaders = join_names(node.name for node in status.nodes if node.leader)
        extra_agents = [node for node in status.nodes if is_extra_agent(node.name)]
        counts["agent"] -= sum(node.rank is None for node in extra_agents)
        lines.append(
            f"live: {ranks} of {format_count(status.workers, 'rank')}, "
            f"{format_count(counts['agent'] - ranks - len(status.refused_spares), 'spare')}, "
            f"{format_count(counts['storage'], 'storage node')}, "
            f"{format_count(counts['coordinator'], 'coordinator')} (leader: {leaders})"
        )
        if packed := {node.machine for node in extra_agents if node.rank is not None}:
            lines.append(f"packed: for lack of spares, further ranks run on {join_names(packed)}")
    if errors := {node.name: node.disk_error for node in status.nodes if node.disk_error}:
        lines.append(f"disks: {describe_disk_errors(errors)}")
    lines += format_snapshot_locations(status.nodes)
    lines += format_launch_warnings(status)
    lines += format_prestart(status.prestart)
    lines += format_failures(status)
    if status.profile:
        lines += format_profile(status.profile)
    print(escape_controls("\n".join(lines)))


@use_options(job=open_job_or_archive)
def write_output(
    job: Job,
    rank: Annotated[int | None, Option(min=0, help="Only this rank.")] = None,
    follow: Annotated[
        bool, Option("--follow", help="Append the output of each commit until the job ends.")
    ] = False,
    accept_lost_output: AcceptLostOutput = False,
) -> None:
    """Write the committed output, in rank order and then step order."""
    if sys.__stdout__ is None:
        raise StepmarkError("standard output is closed")
    with (
        release_leases_at_sigterm(job),
        keep_readable(job),
        job.extend_timeouts(SILENCE_TIMEOUT_SECONDS if follow else 0.0),
    ):
        for index, (record, ranks, written) in enumerate(iterate_commits(job, rank, follow)):
            if not index:
                warn_of_lost_variables(record.diagnostics.lost_variables)
            chunks = iterate_job_output(job, record, ranks, written, accept_lost_output)
            sys.stdout.buffer.writelines(chunks)
            sys.stdout.buffer.flush()


def _warn_of_unproven_step(job: Job) -> None:
    if problem := job.get_view().describe_unproven_step():
        print(f"warning: {problem}", file=sys.stderr)


@use_options(job=open_job_or_archive)
def list_checkpoints(job: Job, as_json: JsonFlag = False) -> None:
    """List the retained checkpoints, oldest first."""
    _warn_of_unproven_step(job)
    rows = [
        {
            "step": checkpoint.step,
            "generation": checkpoint.generation,
            "time": f"{datetime.datetime.fromtimestamp(checkpoint.unix_time, datetime.UTC):%FT%TZ}",
            "workers": len(checkpoint.parts),
            "state_bytes": sum(part.size for part in checkpoint.parts),
            "output_bytes": sum(checkpoint.output_sizes),
            "pinned": checkpoint.pinned,
            "verified": checkpoint.is_verified,
            "milestone": checkpoint.is_milestone,
        }
        for checkpoint in job.get_view().record.checkpoints
    ]
    if as_json:
        print_json(rows)
    elif not rows:
        print("no committed checkpoint")
    else:
        widths = {name: max(len(name), *(len(str(row[name])) for row in rows)) for name in rows[0]}
        print("  ".join(name.rjust(width) for name, width in widths.items()))
        for row in rows:
            print("  ".join(str(row[name]).rjust(width) for name, width in widths.items()))


@use_options(job=open_job_or_archive)
def verify_storage(job: Job, as_json: JsonFlag = False) -> None:
    """Read every retained byte and report the remaining redundancy.

    Exit 1 if data is lost, and 75 if it is only unreachable.
    """
    try:
        with release_leases_at_sigterm(job), keep_readable(job):
            checkpoint = job.get_view().record.get_newest_checkpoint()
            with keep_readable(job, checkpoint.step if checkpoint else None):
                results = verify_job(job)
                manifests = verify_manifests(job)
                redundancy = measure_redundancy(job, [*results, *manifests])
    except UnreachableError as error:
        print(escape_controls(f"not verified: {error}"), file=sys.stderr)
        raise typer.Exit(os.EX_TEMPFAIL) from None
    _warn_of_unproven_step(job)
    nodes_per_disk = count_nodes_per_disk(job.local_dir) if job.local_dir else None
    problems = [problem for health in results for problem in health.problems]
    problems += (problem for health in manifests for problem in health.problems)
    lost_count = sum(health.is_lost for health in results)
    unreachable_count = sum(health.redundancy < 0 for health in results) - lost_count
    if unreachable_count:
        print(f"not verified: {unreachable_count} objects are unreachable", file=sys.stderr)
    size = sum(health.stored.size for health in results)
    lost_variables = job.get_view().record.diagnostics.lost_variables
    if as_json:
        counts = {"objects": len(results), "bytes": size, "unreadable_objects": lost_count}
        print_json(
            {
                **counts,
                "unreachable_objects": unreachable_count,
                "redundancy": redundancy,
                "storage_nodes_per_disk": nodes_per_disk,
                "problems": problems,
                "lost_variables": lost_variables,
            }
        )
    else:
        summary = f"verified {len(results)} objects ({size} bytes): "
        if lost_count:
            summary += f"{lost_count} cannot be read"
        elif unreachable_count:
            summary = f"verified {len(results) - unreachable_count} of {len(results)} objects"
        elif isinstance(job, ArchiveJob):
            summary += "all are readable"
        elif redundancy is not None:
            summary += f"all are readable; redundancy {redundancy}"
            summary += _describe_shared_disk(nodes_per_disk)
        print(escape_controls("\n".join([*problems, summary.removesuffix(": ")])))
        warn_of_lost_variables(lost_variables)
    raise typer.Exit(1 if lost_count else os.EX_TEMPFAIL if unreachable_count else 0)
