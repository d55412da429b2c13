"""The commands that start a job."""

import os
import signal
import socket
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace
from typer import Argument, Option

from stepmark.cli.archive_advice import DEADLINE_VARIABLE, ArchiveAdvice
from stepmark.cli.display import (
    ProgressDisplay,
    escape_controls,
    format_non_finite,
    format_status_line,
)
from stepmark.cli.help_panels import CLUSTER
from stepmark.cli.options import (
    DEFAULT_PORT,
    MAX_WORKERS,
    create_credentials,
    create_job_config,
    parse_host,
    parse_hosts,
    use_options,
)
from stepmark.cli.streams import is_terminating, write_line
from stepmark.errors import UsageError
from stepmark.launch.plan import LaunchPlan, MachineOptions, plan_local_cluster, plan_machine
from stepmark.protocol.config import MAX_COORDINATORS, MINIMUM_VOTERS, JobConfig
from stepmark.transport.handshake import Credentials

EXIT_CODES = {"finished": 0, "failed": 1, "stopped": os.EX_TEMPFAIL}
TARGET_HELP = "FILE.py:FUNCTION or MODULE:FUNCTION."
Arguments = Annotated[list[str] | None, Argument(help="After --: the strings in worker.args.")]
RunDirectory = Annotated[
    Path,
    Option(
        "--dir",
        file_okay=False,
        help="The run directory: new, empty, or that of the job to resume.",
    ),
]


@use_options(job=create_job_config)
def run_local_job(
    job: JobConfig,
    target: Annotated[str, Argument(help=TARGET_HELP)],
    workers: Annotated[int, Option(min=1, max=MAX_WORKERS, help="Number of ranks.")],
    run_dir: RunDirectory,
    args: Arguments = None,
    spares: Annotated[int, Option(min=0, max=MAX_WORKERS, help="Agents without a rank.")] = 0,
    storage_nodes: Annotated[
        int,
        Option(
            min=MINIMUM_VOTERS,
            max=MAX_WORKERS,
            help="Processes that store the checkpoints.",
            rich_help_panel=CLUSTER,
        ),
    ] = 5,
    coordinators: Annotated[
        int,
        Option(
            min=1,
            max=MAX_COORDINATORS,
            help="One leader; the others stand by.",
            rich_help_panel=CLUSTER,
        ),
    ] = 1,
) -> None:
    """Run a job on this machine, or resume it.

    The function's own options go after --, as in:

    \b
    stepmark run train.py:train --workers 4 --dir runs/a -- --learning-rate 0.1
    """
    if storage_nodes < (required_count := 2 * (job.parity_fragments or 0) + 1):
        raise UsageError(
            f"--parity-fragments {job.parity_fragments} needs --storage-nodes {required_count} or "
            f"more, so that a majority remains; got {storage_nodes}"
        )
    job = replace(
        job, target=target, args=tuple(args or ()), workers=workers, storage_nodes=storage_nodes
    )
    with ExitStack() as resources:
        _launch_job(plan_local_cluster(resources, run_dir, job, spares, coordinators))


@use_options(job=create_job_config, credentials=create_credentials)
def run_machine(
    job: JobConfig,
    credentials: Credentials | None,
    token_file: Path | None,
    run_dir: RunDirectory,
    join: Annotated[
        str,
        Option(help="HOST[:PORT],... Any machines of the job. A new job starts on the first ones."),
    ],
    target: Annotated[
        str | None, Argument(help=f"{TARGET_HELP} Without it, only serve the stored job.")
    ] = None,
    args: Arguments = None,
    workers: Annotated[int, Option(min=0, max=MAX_WORKERS, help="Ranks in the whole job.")] = 0,
    create: Annotated[
        bool, Option("--create", help="Create the job if every storage node is empty.")
    ] = False,
    create_deadline: Annotated[
        int | None,
        Option(
            help="Unix time after which --create and --from-archive create no job.",
            envvar=DEADLINE_VARIABLE,
            rich_help_panel=CLUSTER,
        ),
    ] = None,
    storage_nodes: Annotated[
        int | None,
        Option(
            min=MINIMUM_VOTERS,
            help="Storage nodes to wait for. Default: --workers / --agents, at least 3.",
            rich_help_panel=CLUSTER,
        ),
    ] = None,
    coordinators: Annotated[
        int,
        Option(
            min=1,
            max=MAX_COORDINATORS,
            help="How many machines run a coordinator, at first those of --join.",
            rich_help_panel=CLUSTER,
        ),
    ] = 3,
    agents: Annotated[int, Option(min=0, max=1024, help="Worker slots on this machine.")] = 1,
    pack_ranks: Annotated[
        bool,
        Option(
            help="Without a spare, run up to twice --agents ranks here, if memory allows.",
            rich_help_panel=CLUSTER,
        ),
    ] = True,
    storage: Annotated[
        bool, Option(help="Run a storage node on this machine.", rich_help_panel=CLUSTER)
    ] = True,
    host: Annotated[
        str | None,
        Option(
            help="The name by which others reach this machine. Default: its host name.",
            rich_help_panel=CLUSTER,
        ),
    ] = None,
    bind: Annotated[
        str, Option(help="The interface to listen on.", rich_help_panel=CLUSTER)
    ] = "0.0.0.0",
    port: Annotated[
        int,
        Option(
            min=1,
            max=64000,
            help="The first of 2 + 2 * --agents consecutive ports.",
            rich_help_panel=CLUSTER,
        ),
    ] = DEFAULT_PORT,
    failure_domain: Annotated[
        str | None,
        Option(help="A rack or zone. Default: as before, or --host.", rich_help_panel=CLUSTER),
    ] = None,
    keep_serving: Annotated[
        bool,
        Option(
            "--keep-serving",
            help="Serve readers after the job, until SIGTERM.",
            rich_help_panel=CLUSTER,
        ),
    ] = False,
) -> None:
    """Run this machine's share of a job. Give every machine the same command."""
    if credentials is None or token_file is None:
        raise UsageError("stepmark node needs --token-file, with the same secret on every machine")
    if target and not workers:
        raise UsageError("stepmark node needs --workers to run a target")
    may_create = create_deadline is None or time.time() < create_deadline
    job = replace(
        job,
        target=target,
        args=tuple(args or ()),
        workers=workers if target else 0,
        pack_ranks=pack_ranks,
        storage_nodes=storage_nodes or max(MINIMUM_VOTERS, workers // max(1, agents)),
        coordinator_count=coordinators,
        create_deadline=create_deadline,
        create=may_create and (create or job.archive_url is not None),
    )
    host = parse_host(host or socket.gethostname())
    run_dir = Path(str(run_dir).replace("{host}", host))
    entries = parse_hosts(join, port)
    options = MachineOptions(
        entries[:coordinators],
        token_file,
        credentials,
        host,
        port,
        agents,
        storage,
        failure_domain,
        parse_host(bind),
        other_entries=entries[coordinators:],
    )
    with ExitStack() as resources:
        _launch_job(plan_machine(resources, run_dir, job, options), keep_serving or target is None)


def _launch_job(plan: LaunchPlan, keep_serving: bool = False) -> None:
    from stepmark.launch.launcher import run_launch  # Slow to import.
    from stepmark.launch.setup_heartbeat import SetupHeartbeat
    from stepmark.launch.upgrade_backup import UpgradeBackup, describe_backup

    try:
        with ProgressDisplay(ArchiveAdvice(plan.job, sys.argv[1:])) as display:
            backup = UpgradeBackup(plan, display)
            with closing(SetupHeartbeat(plan, backup)) as observer:
                status = run_launch(plan, observer, keep_serving, is_terminating=is_terminating)
            display.show_variables(status)
            display.show_launch_warnings(status)
            display.show_archive_advice(status)
    except KeyboardInterrupt:
        write_line(sys.stderr, "interrupted: the same command resumes from the last checkpoint")
        raise typer.Exit(128 + signal.SIGINT) from None
    except UsageError:
        plan.restore_launch_info()
        raise
    if path := backup.end_launch(status):
        write_line(sys.stderr, escape_controls(describe_backup(path)))
    if status.state == "failed" and (status.is_refusal or not status.generation):
        plan.restore_launch_info()
    write_line(sys.stderr, "\n".join([*format_non_finite(status), format_status_line(status)]))
    if plan.job.archive_destination and status.archive and status.archive.is_abandoned:
        write_line(sys.stderr, escape_controls(status.archive.describe_abandonment()))
        raise typer.Exit(EXIT_CODES[status.state] or os.EX_TEMPFAIL)
    url, archive = plan.job.archive_destination, status.archive
    is_archived = archive is not None and archive.is_active and archive.url == url
    if url and plan.job.target and status.state == "finished" and not is_archived:
        message = f"the archive {url} is not up to date: the other machines have another --archive"
        write_line(sys.stderr, escape_controls(message))
        raise typer.Exit(os.EX_TEMPFAIL)
    raise typer.Exit(EXIT_CODES[status.state])
