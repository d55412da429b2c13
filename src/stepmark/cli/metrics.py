"""The command `metrics`: the job's own state for Prometheus, or the values of Worker.log."""

import io
import sys
import time
from contextlib import ExitStack, closing
from enum import StrEnum
from pathlib import Path
from typing import Annotated

from typer import Option

from stepmark.cli.options import AcceptLostOutput, open_job_or_archive, use_options
from stepmark.cli.termination import release_leases_at_sigterm
from stepmark.errors import UsageError
from stepmark.monitoring import metric_files
from stepmark.parts.external_directory import check_local_destination
from stepmark.protocol.config import EVENT_LOG_NAME
from stepmark.protocol.control import JobStatus
from stepmark.reader.archive import ArchiveJob
from stepmark.reader.job import FAILOVER_SECONDS, Job, UnreachableError
from stepmark.reader.metrics import iterate_job_metrics
from stepmark.reader.output import SILENCE_TIMEOUT_SECONDS, iterate_commits
from stepmark.reader.retention import keep_readable

SERVER = "Prometheus server"

SCRAPE_WAIT_SECONDS = 7.0
"""Prometheus ends a scrape after 10 s by default."""


class MetricFormat(StrEnum):
    PROMETHEUS = "prometheus"
    JSONL = "jsonl"
    CSV = "csv"
    TENSORBOARD = "tensorboard"


@use_options(job=open_job_or_archive)
def write_metrics(
    job: Job,
    run_dir: Path | None,
    file_format: Annotated[
        MetricFormat,
        Option(
            "--format", help="prometheus: the job's state. Any other: the values of worker.log."
        ),
    ] = MetricFormat.PROMETHEUS,
    output: Annotated[
        Path | None, Option(help="A file, or TensorBoard's directory. Default: standard output.")
    ] = None,
    rank: Annotated[int | None, Option(min=0, help="Only this rank's values.")] = None,
    follow: Annotated[
        bool, Option("--follow", help="Append the values of each commit until the job ends.")
    ] = False,
    accept_lost_output: AcceptLostOutput = False,
    port: Annotated[
        int | None,
        Option(min=0, max=65535, help="Serve Prometheus on this port.", rich_help_panel=SERVER),
    ] = None,
    bind: Annotated[
        str, Option(help="The interface to listen on.", rich_help_panel=SERVER)
    ] = "127.0.0.1",
) -> None:
    """Write the committed values of worker.log, or print or serve Prometheus metrics."""
    if file_format is MetricFormat.PROMETHEUS:
        if output or follow or accept_lost_output or rank is not None:
            raise UsageError(
                "--output, --rank, --follow and --accept-lost-output apply to the values of "
                "worker.log; pass --format jsonl, csv or tensorboard"
            )
        _serve_prometheus(job, run_dir, port, bind)
        return
    if port is not None:
        raise UsageError(f"--port serves Prometheus metrics; omit it or --format {file_format}")
    if file_format is MetricFormat.TENSORBOARD and output is None:
        raise UsageError("--format tensorboard needs a directory; pass --output")
    if output:
        check_local_destination("--output", output)
    if output and run_dir and output.resolve() == (run_dir / EVENT_LOG_NAME).resolve():
        raise UsageError(f"--output {output} is the job's event log")
    with ExitStack() as stack:
        stack.enter_context(release_leases_at_sigterm(job))
        stack.enter_context(keep_readable(job))
        stack.enter_context(job.extend_timeouts(SILENCE_TIMEOUT_SECONDS if follow else 0.0))
        writer = None
        for record, ranks, written in iterate_commits(job, rank, follow):
            # An unreadable job must not cost the earlier file.
            writer = writer or _open_writer(stack, file_format, output)
            writer.write_rows(iterate_job_metrics(job, record, ranks, written, accept_lost_output))


def _open_writer(
    stack: ExitStack, file_format: MetricFormat, output: Path | None
) -> metric_files.MetricWriter:
    if output and file_format is MetricFormat.TENSORBOARD:
        return metric_files.TensorBoardWriter(output)
    stream = stack.enter_context(output.open("w", encoding="utf-8")) if output else sys.stdout
    if isinstance(stream, io.TextIOWrapper):
        stream.reconfigure(encoding="utf-8")
    if file_format is MetricFormat.CSV:
        return metric_files.CsvWriter(stream)
    return metric_files.JsonLinesWriter(stream)


def _get_known_status(job: Job, wait_seconds: float = SCRAPE_WAIT_SECONDS) -> JobStatus:
    """A standby knows only the state. A wait for a leader could outlast the scrape's timeout."""
    job.deadline = time.monotonic() + wait_seconds
    status = job.get_status()
    is_known = status.is_leader or job.local_dir or isinstance(job, ArchiveJob)
    if status.hears_leader and not is_known and status.state == "starting":  # Its own state.
        raise UnreachableError(f"the job's leader has not answered within {wait_seconds:g} s")
    return status if is_known else JobStatus(state=status.state)


def _serve_prometheus(job: Job, run_dir: Path | None, port: int | None, bind: str) -> None:
    from prometheus_client import generate_latest, start_http_server

    from stepmark.monitoring.metrics import create_registry

    def get_status() -> JobStatus:
        if run_dir is None:
            return _get_known_status(job)
        with closing(Job.open_directory(run_dir)) as current:  # Each launch has new ports.
            return _get_known_status(current)

    if port is None:
        status = _get_known_status(job, FAILOVER_SECONDS)
        sys.stdout.buffer.write(generate_latest(create_registry(lambda: status)))
        return
    try:
        server, thread = start_http_server(port, bind, create_registry(get_status))
    except OSError as error:
        raise UsageError(f"cannot listen on {bind}:{port}: {error}") from error
    print(f"serving metrics at http://{bind}:{server.server_port}/metrics", flush=True)
    thread.join()
