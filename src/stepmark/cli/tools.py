"""The commands that export, monitor and check a job. Each imports its own heavy modules."""

import sys
from collections.abc import Callable
from contextlib import ExitStack, closing
from enum import StrEnum
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

from typer import Argument, Exit, Option

from stepmark.cli.display import (
    ProgressDisplay,
    escape_controls,
    format_named_code,
    warn_of_lost_variables,
)
from stepmark.cli.options import (
    MAX_WORKERS,
    AcceptLostOutput,
    ArchiveUrl,
    JoinedHosts,
    RunDirectory,
    connect_job_or_archive,
    create_credentials,
    open_job_or_archive,
    use_options,
)
from stepmark.cli.run import TARGET_HELP, Arguments
from stepmark.cli.termination import clean_up_at_sigterm, release_leases_at_sigterm
from stepmark.errors import StepmarkError, UsageError, redact_credentials
from stepmark.files import write_private_file
from stepmark.parts.external_directory import check_local_destination
from stepmark.protocol.config import EVENT_LOG_NAME, JobConfig
from stepmark.protocol.logs import get_rotated_path
from stepmark.protocol.text import join_names
from stepmark.protocol.timeline import Timeline
from stepmark.protocol.timeline_builder import build_timeline, load_timeline
from stepmark.quorum.record import ControlRecord
from stepmark.reader.disk import find_highest_record
from stepmark.reader.job import Job, create_stored_status
from stepmark.reader.retention import keep_readable
from stepmark.transport.handshake import Credentials

PYTORCH_PANEL = "PyTorch"

Destination = Annotated[
    str, Argument(help="A directory or an fsspec URL, such as s3://bucket/run.")
]
Step = Annotated[int | None, Option(min=0, help="A retained checkpoint. Default: the newest.")]
Overwrite = Annotated[bool, Option("--overwrite", help="Replace an earlier copy.")]


class ExportFormat(StrEnum):
    SAFETENSORS = "safetensors"
    DCP = "dcp"


@use_options(job=open_job_or_archive)
def export_checkpoint(
    job: Job,
    destination: Destination,
    step: Step = None,
    rank: Annotated[int | None, Option(min=0, help="Only this rank.")] = None,
    weights: Annotated[
        str | None,
        Option(
            metavar="KEY",
            help="Only the PyTorch module at this key path, with its shards merged.",
            rich_help_panel=PYTORCH_PANEL,
        ),
    ] = None,
    file_format: Annotated[
        ExportFormat,
        Option(
            "--format",
            help="dcp: the state with all shards, for torch.distributed.checkpoint.",
            rich_help_panel=PYTORCH_PANEL,
        ),
    ] = ExportFormat.SAFETENSORS,
    overwrite: Overwrite = False,
    accept_lost_output: AcceptLostOutput = False,
) -> None:
    """Write a checkpoint as one safetensors file per rank, with the output up to its step."""
    from stepmark.export import safetensors_writer, weights_writer
    from stepmark.export.checkpoint_reader import CheckpointReader

    _check_overwrite(overwrite, accept_lost_output)
    if file_format is ExportFormat.DCP and weights is not None:
        raise UsageError("--weights writes safetensors; omit it or --format dcp")
    if file_format is ExportFormat.DCP and find_spec("torch") is None:
        raise UsageError("--format dcp needs PyTorch; install stepmark[torch]")
    with keep_readable(job), clean_up_at_sigterm():
        reader = CheckpointReader(job, step, accept_lost_output)
        warn_of_lost_variables(reader.record.diagnostics.lost_variables)
        if file_format is ExportFormat.DCP:
            from stepmark.export.dcp_writer import export_dcp

            export_dcp(reader, destination, rank or 0, overwrite)
            _print_copy(f"exported step {reader.checkpoint.step} as DCP", destination)
            return
        if weights is not None:
            weights_writer.export_weights(reader, destination, weights, rank or 0, overwrite)
            _print_copy(f"exported {weights} of step {reader.checkpoint.step}", destination)
            return
        manifest = safetensors_writer.export_checkpoint(reader, destination, rank, overwrite)
    ranks = f"{len(manifest.ranks)} of {manifest.workers} ranks"
    _print_copy(f"exported step {manifest.step} ({ranks})", destination)


@use_options(job=open_job_or_archive)
def archive_checkpoint(
    job: Job,
    destination: Destination,
    step: Step = None,
    overwrite: Overwrite = False,
    accept_lost_output: AcceptLostOutput = False,
) -> None:
    """Copy a checkpoint and its output off the cluster, to resume with --from-archive."""
    from stepmark.export import archive_writer
    from stepmark.export.checkpoint_reader import CheckpointReader

    _check_overwrite(overwrite, accept_lost_output)
    with keep_readable(job), clean_up_at_sigterm():
        reader = CheckpointReader(job, step, accept_lost_output)
        warn_of_lost_variables(reader.record.diagnostics.lost_variables)
        archive_writer.archive_checkpoint(reader, destination, overwrite)
    if reader.checkpoint.named_code:
        print(format_named_code(reader.checkpoint.named_code), file=sys.stderr)
    _print_copy(f"archived step {reader.checkpoint.step}", destination)


def _check_overwrite(overwrite: bool, accept_lost_output: bool) -> None:
    if overwrite and accept_lost_output:
        raise UsageError(
            "--overwrite with --accept-lost-output could delete the last copy of the lost output; "
            "choose an empty destination and omit --overwrite"
        )


def _print_copy(description: str, destination: str) -> None:
    print(escape_controls(f"{description} to {redact_credentials(destination)}"))


@use_options(credentials=create_credentials)
def write_report(
    credentials: Credentials | None,
    output: Annotated[Path, Option(dir_okay=False, help="The HTML file to write.")],
    run_dir: RunDirectory = None,
    join: JoinedHosts = None,
    archive: ArchiveUrl = None,
    events: Annotated[
        list[Path] | None, Option(help="The event log of another coordinator. Repeatable.")
    ] = None,
    more_events: Annotated[list[Path] | None, Argument(hidden=True)] = None,
) -> None:
    """Write an HTML page with a timeline of steps, commits and failures, and the lost time."""
    paths = [*(events or ()), *(more_events or ())]  # `--events logs/*` gives several values.
    check_local_destination("--output", output)
    own_logs = [run_dir / EVENT_LOG_NAME] if run_dir else []
    if output.resolve() in map(Path.resolve, paths + own_logs):
        raise UsageError(f"--output {output} is one of the event logs")
    if source := join or archive:
        if paths:
            raise UsageError("--events excludes --join and --archive")
        job = connect_job_or_archive(credentials, run_dir, join, archive)
        view = job.get_view()
        values = _read_job(lambda: job)[1]
        page = _render_record(view.record, source, values, view.live_timeline)
    else:
        record = _find_machine_record(run_dir) if run_dir and not paths else None
        committed, values = (
            _read_job(lambda: Job.open_directory(run_dir)) if run_dir else (None, {})
        )
        if run_dir and record:
            page = _render_record(committed or record, run_dir.resolve().name, values)
        else:
            page = _render_event_logs(paths, run_dir, committed, values)
    write_private_file(output, page.encode(errors="replace"))
    print(escape_controls(f"wrote {output}"))


def _read_job(open_job: Callable[[], Job]) -> tuple[ControlRecord | None, dict[str, str]]:
    """Return the record, and the sections with the job's own values. The others need neither."""
    from stepmark.monitoring.metric_charts import MAX_READ_BYTES, render_metrics
    from stepmark.reader.metrics import iterate_job_metrics, select_first_ranks

    record = None
    try:
        with closing(open_job()) as job, release_leases_at_sigterm(job), keep_readable(job):
            record = job.get_view().record
            ranks, has_more = select_first_ranks(record, MAX_READ_BYTES)
            charts = render_metrics(iterate_job_metrics(job, record, ranks), ranks, has_more)
    except (StepmarkError, OSError) as error:
        print(escape_controls(f"warning: the report has no metrics: {error}"), file=sys.stderr)
        return record, {}
    return record, {"Metrics": charts} if charts else {}


def _find_machine_record(run_dir: Path) -> ControlRecord | None:
    """The event log of one of many machines lacks the generations that others led."""
    directories = [run_dir / "storage", run_dir / "witness"]
    if get_rotated_path(run_dir / EVENT_LOG_NAME).exists():  # It lacks the job's start.
        directories += run_dir.glob("storage-*")
    record = find_highest_record(directories)
    return record if record and load_timeline(record.diagnostics.timeline).launch_count else None


def _render_record(
    record: ControlRecord, name: str, values: dict[str, str], live_timeline: bytes = b""
) -> str:
    from stepmark.monitoring.report import render_report

    timeline = load_timeline(live_timeline or record.diagnostics.timeline)
    if not timeline.launch_count:
        raise UsageError(f"the job at {name} has no stored history yet; use --events")
    dead_machines = record.diagnostics.failure_log.list_dead_machines()
    return render_report(timeline, name, 0, dead_machines, _apply_record(timeline, record) | values)


def _apply_record(timeline: Timeline, record: ControlRecord) -> dict[str, str]:
    """Take what `status` shows from the same source. Return the sections that the record adds."""
    from stepmark.monitoring.report import render_non_finite

    status = create_stored_status(record)
    timeline.state = status.state if record.outcome else ""
    timeline.message = status.message
    timeline.committed_step = status.committed_step if record.checkpoints else None
    if not status.non_finite:
        return {}
    return {"Values that were not finite": render_non_finite(status.non_finite)}


def _render_event_logs(
    paths: list[Path], run_dir: Path | None, record: ControlRecord | None, values: dict[str, str]
) -> str:
    from stepmark.monitoring.events import read_events
    from stepmark.monitoring.report import render_report

    # The run directory of a machine whose coordinator never led has no event log.
    if run_dir and (not paths or not run_dir.is_dir() or (run_dir / EVENT_LOG_NAME).exists()):
        paths.append(run_dir / EVENT_LOG_NAME)
    if not paths:
        raise UsageError("pass --dir, --events or both, or else --join")
    entries, invalid_line_count = read_events(paths)
    timeline = build_timeline(entries)
    if not timeline.launch_count:
        raise UsageError(f"no event in {join_names(paths)} shows a job that has started")
    if record:
        values = _apply_record(timeline, record) | values
    return render_report(
        timeline, (run_dir or paths[0]).resolve().name, invalid_line_count, (), values
    )


def check_job(
    target: Annotated[str, Argument(help=TARGET_HELP)],
    workers: Annotated[int, Option(min=1, max=MAX_WORKERS, help="Number of ranks.")],
    args: Arguments = None,
    steps: Annotated[
        int | None, Option(min=4, help="Stop each run after this many steps. Default: all.")
    ] = None,
    seed: Annotated[int, Option(help="Selects the steps and ranks of the faults.")] = 0,
    directory: Annotated[
        Path | None,
        Option("--dir", file_okay=False, help="Keep the runs here. Default: delete them."),
    ] = None,
    prestart: Annotated[
        bool, Option("--prestart", help="Recover from the faults with prestarted processes.")
    ] = False,
) -> None:
    """Run a job without and with injected faults, and report the first difference."""
    import tempfile

    from stepmark.divergence.check import JobCheck

    if directory:
        check_local_destination("--dir", directory)
    if directory and directory.exists() and any(directory.iterdir()):
        raise UsageError(f"--dir {directory} is not empty")
    job = JobConfig(target=target, args=tuple(args or ()), workers=workers, prestart=prestart)
    with ExitStack() as resources:
        if directory is None:
            directory = Path(
                resources.enter_context(tempfile.TemporaryDirectory(".stepmark-check"))
            )
        display = resources.enter_context(ProgressDisplay())
        result = JobCheck(directory, job, steps, seed, display).run_check()
    print(escape_controls("\n".join(result.lines)))
    raise Exit(0 if result.has_passed else 1)
