"""Groups of options that several commands share."""

import functools
import inspect
import math
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer
from typer import Option

from stepmark.cli.help_panels import ARCHIVE, CLUSTER, FAILURES, RESUME, SECURITY, TUNING
from stepmark.errors import UsageError, check_utf8
from stepmark.parts.archive import open_archive
from stepmark.parts.external_directory import check_destination_url, normalize_url
from stepmark.protocol.config import MAX_DATA_FRAGMENTS, MAX_PARITY_FRAGMENTS, JobConfig
from stepmark.quorum.launch_options import MAX_KEEP_COUNT, MIN_KEEP_COUNT
from stepmark.reader.archive import ArchiveJob
from stepmark.reader.job import Job
from stepmark.transport.handshake import Credentials, TlsFiles
from stepmark.transport.sockets import Address, check_host
from stepmark.transport.tokens import read_secret

DEFAULT_PORT = 7450
MAX_WORKERS = 16384
MAX_INTEGER = 2**64 - 1
"""No message holds a larger one."""
MAX_TIMEOUT_SECONDS = 1e6
DEFAULTS = JobConfig()
AcceptLostOutput = Annotated[
    bool, Option("--accept-lost-output", help="Omit lost output, with a warning for each gap.")
]
ArchiveUrl = Annotated[str | None, Option(help="Read this archive (a directory or URL) instead.")]
RunDirectory = Annotated[Path | None, Option("--dir", help="The run directory.")]
JoinedHosts = Annotated[
    str | None, Option(help="Any machines of a job on many machines: HOST[:PORT],...")
]


def use_options(**builders: Callable[..., Any]) -> Callable[[Any], Any]:
    """Replace each named parameter of a function with the parameters of its builder."""

    def decorate_function(function: Callable[..., Any]) -> Callable[..., Any]:
        groups = {name: inspect.signature(build).parameters for name, build in builders.items()}
        own = {n: p for n, p in inspect.signature(function).parameters.items() if n not in groups}
        merged = own | {name: p for group in groups.values() for name, p in group.items()}

        @functools.wraps(function)
        def call_function(**values: Any) -> Any:
            for name, value in values.items():
                if isinstance(value, int) and value > MAX_INTEGER:
                    raise UsageError(f"{name}={value} exceeds the largest integer, {MAX_INTEGER}")
            built = {n: builders[n](**{key: values[key] for key in groups[n]}) for n in groups}
            return function(**{name: values[name] for name in own}, **built)

        parameters = [p.replace(kind=inspect.Parameter.KEYWORD_ONLY) for p in merged.values()]
        call_function.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
        call_function.__annotations__ = {name: p.annotation for name, p in merged.items()}
        return call_function

    return decorate_function


def check_positive(value: float | None) -> float | None:
    if value is not None and not 0 < value < math.inf:
        raise typer.BadParameter(f"{value} is not a positive number")
    return value


def limit_seconds(seconds: float) -> float:
    """A longer timeout is as good as none, and overflows those of the kernel and of Python."""
    return min(seconds, MAX_TIMEOUT_SECONDS)


def create_positive_option(description: str, panel: str | None = None) -> Any:
    return Option(help=description, callback=check_positive, rich_help_panel=panel)


def create_job_config(
    checkpoint_steps: Annotated[
        int | None, Option(min=1, help="Checkpoint at multiples of this step count.")
    ] = None,
    checkpoint_seconds: Annotated[
        float | None, create_positive_option("Checkpoint interval. Default: from measured cost.")
    ] = None,
    keep_checkpoints: Annotated[
        int | None,
        Option(
            min=MIN_KEEP_COUNT,
            max=MAX_KEEP_COUNT,
            help=f"Unpinned checkpoints to retain. Default: as before, or {MIN_KEEP_COUNT}.",
        ),
    ] = None,
    failure_timeout: Annotated[
        float,
        create_positive_option("Seconds of silence after which a node counts as failed.", FAILURES),
    ] = DEFAULTS.failure_timeout,
    step_timeout: Annotated[
        float | None,
        create_positive_option(
            "Seconds to wait for a straggler. Default: a rollback's cost.", FAILURES
        ),
    ] = None,
    restart_limit: Annotated[
        int,
        Option(min=1, help="Exceptions at one step that stop the job.", rich_help_panel=FAILURES),
    ] = DEFAULTS.restart_limit,
    allow_change: Annotated[
        list[str] | None,
        Option(
            help="Resume although this named setting differs. Repeatable.", rich_help_panel=RESUME
        ),
    ] = None,
    replay_check: Annotated[
        bool,
        Option(
            help="Stop if a repeated step differs from its first execution.",
            rich_help_panel=FAILURES,
        ),
    ] = True,
    trial_restore: Annotated[
        bool,
        Option(
            help="Repeat about 30 steps early in a long job, to verify its resume.",
            rich_help_panel=FAILURES,
        ),
    ] = True,
    trial_restore_seconds: Annotated[
        float | None, create_positive_option("When the trial restore starts.", TUNING)
    ] = DEFAULTS.trial_restore_seconds,
    prestart: Annotated[
        bool,
        Option(
            "--prestart",
            help="Run the job's set-up in standbys and spares, before a failure needs them.",
            rich_help_panel=FAILURES,
        ),
    ] = False,
    continue_after: Annotated[
        int | None,
        Option(
            min=1,
            help="Go on although worker.finish() ended the job at this step.",
            rich_help_panel=RESUME,
        ),
    ] = None,
    stop_at_step: Annotated[
        int | None,
        Option(min=1, help="Stop with a checkpoint of exactly this step.", rich_help_panel=RESUME),
    ] = None,
    accept_bare_majority: Annotated[
        bool,
        Option(
            "--accept-bare-majority",
            help="Start from a majority of restarted storage nodes, trusting that none has an "
            "old disk image.",
            rich_help_panel=RESUME,
        ),
    ] = False,
    accept_lost_output: Annotated[
        bool,
        Option(
            "--accept-lost-output",
            help="Continue although committed output cannot be read.",
            rich_help_panel=RESUME,
        ),
    ] = False,
    accept_global_local_rank: Annotated[
        bool,
        Option(
            "--accept-global-local-rank",
            help="Let a job on many machines read LOCAL_RANK, which equals RANK.",
            rich_help_panel=CLUSTER,
        ),
    ] = False,
    from_archive: Annotated[
        str | None,
        Option(
            help="Create the job from this archive (a directory or URL).", rich_help_panel=RESUME
        ),
    ] = None,
    from_step: Annotated[
        int | None,
        Option(
            min=0, help="The step in that archive. Default: the newest.", rich_help_panel=RESUME
        ),
    ] = None,
    trust_archive: Annotated[
        bool,
        Option(
            "--trust-archive",
            help="Let that archive's checkpoint name classes and functions, which then run.",
            rich_help_panel=RESUME,
        ),
    ] = False,
    archive: Annotated[
        str | None,
        Option(
            help="Copy checkpoints and output to this directory or URL.", rich_help_panel=ARCHIVE
        ),
    ] = None,
    archive_seconds: Annotated[
        float, create_positive_option("Interval between those copies.", ARCHIVE)
    ] = DEFAULTS.archive_seconds,
    archive_timeout: Annotated[
        float, create_positive_option("Seconds to retry the copy at the end of the job.", ARCHIVE)
    ] = DEFAULTS.archive_timeout,
    milestone_steps: Annotated[
        int | None,
        Option(
            min=0,
            help="Keep the checkpoint of each multiple of this step count; 0 keeps none. "
            "Default: as before, or 0.",
            rich_help_panel=ARCHIVE,
        ),
    ] = None,
    local_snapshots: Annotated[
        bool, Option(help="Also take snapshots into memory.", rich_help_panel=TUNING)
    ] = True,
    snapshot_seconds: Annotated[
        float | None,
        create_positive_option("Local snapshot interval. Default: from measured cost.", TUNING),
    ] = None,
    snapshot_buffers: Annotated[
        int, Option(min=1, max=3, help="The most snapshots in memory.", rich_help_panel=TUNING)
    ] = DEFAULTS.snapshot_buffers,
    seconds_between_failures: Annotated[
        float, create_positive_option("M in the automatic interval sqrt(2CM).", TUNING)
    ] = DEFAULTS.seconds_between_failures,
    data_fragments: Annotated[
        int | None,
        Option(
            min=1,
            max=MAX_DATA_FRAGMENTS,
            help="Widest Reed-Solomon code; 1 replicates. Default: 8 to 32, by the parity.",
            rich_help_panel=TUNING,
        ),
    ] = None,
    parity_fragments: Annotated[
        int | None,
        Option(
            min=0,
            max=MAX_PARITY_FRAGMENTS,
            help="Machines that may be lost at once. Default: as before, or 0, which chooses "
            "1 to 8 by the number of machines.",
            rich_help_panel=FAILURES,
        ),
    ] = None,
    upload_mb_per_second: Annotated[
        float | None, create_positive_option("Upload rate. Default: from measured cost.", TUNING)
    ] = None,
    background_copy: Annotated[
        bool, Option(help="Copy large arrays during the next step.", rich_help_panel=TUNING)
    ] = True,
    scrub_seconds: Annotated[
        float, create_positive_option("Interval between checks of stored fragments.", TUNING)
    ] = DEFAULTS.scrub_seconds,
) -> JobConfig:
    if checkpoint_steps and checkpoint_seconds:
        raise UsageError("--checkpoint-steps and --checkpoint-seconds exclude each other")
    if from_archive == "":
        raise UsageError("--from-archive must be a directory or URL, got an empty string")
    if from_step is not None and from_archive is None:
        raise UsageError("--from-step needs --from-archive")
    if archive is None and archive_seconds != DEFAULTS.archive_seconds:
        raise UsageError("--archive-seconds needs --archive")
    return JobConfig(
        archive_url=from_archive,
        archive_step=from_step,
        trust_archive=trust_archive,
        archive_destination=None if archive is None else parse_archive_url(archive),
        archive_seconds=archive_seconds,
        archive_timeout=archive_timeout,
        milestone_steps=milestone_steps,
        checkpoint_steps=checkpoint_steps,
        checkpoint_seconds=checkpoint_seconds,
        local_snapshots=local_snapshots,
        snapshot_seconds=snapshot_seconds,
        snapshot_buffers=snapshot_buffers,
        seconds_between_failures=seconds_between_failures,
        keep_checkpoints=keep_checkpoints,
        failure_timeout=limit_seconds(failure_timeout),
        step_timeout=step_timeout,
        restart_limit=restart_limit,
        allowed_changes=tuple(allow_change or ()),
        accept_bare_majority=accept_bare_majority,
        accept_lost_output=accept_lost_output,
        accept_global_local_rank=accept_global_local_rank,
        replay_check=replay_check,
        trial_restore_seconds=trial_restore_seconds if trial_restore else None,
        prestart=prestart,
        continue_after=continue_after,
        stop_at_step=stop_at_step,
        data_fragments=data_fragments,
        parity_fragments=parity_fragments,
        upload_bytes_per_second=upload_mb_per_second and upload_mb_per_second * 1e6,
        background_copy=background_copy,
        scrub_seconds=min(scrub_seconds, threading.TIMEOUT_MAX / 2),
    )


def parse_archive_url(url: str) -> str:
    open_archive(url)  # Refuses credentials, and a protocol whose backend is not installed.
    check_destination_url(url)
    return normalize_url(url)


def _create_file_option(description: str, variable: str, panel: str | None = SECURITY) -> Any:
    return Option(
        help=description, envvar=variable, exists=True, dir_okay=False, rich_help_panel=panel
    )


def create_credentials(
    token_file: Annotated[
        Path | None,
        _create_file_option("File with the job's secret token.", "STEPMARK_TOKEN_FILE", panel=None),
    ] = None,
    job_name: Annotated[
        str, Option(help="Tells apart jobs that share a token.", rich_help_panel=SECURITY)
    ] = "default",
    tls_certificate: Annotated[
        Path | None, _create_file_option("PEM certificate.", "STEPMARK_TLS_CERTIFICATE")
    ] = None,
    tls_key: Annotated[
        Path | None, _create_file_option("PEM private key.", "STEPMARK_TLS_KEY")
    ] = None,
    tls_authority: Annotated[
        Path | None, _create_file_option("PEM certificate of the signer.", "STEPMARK_TLS_AUTHORITY")
    ] = None,
    trusted_network: Annotated[
        bool,
        Option(
            "--trusted-network",
            help="Do not encrypt. Anyone on the network path can read and change the job.",
            rich_help_panel=SECURITY,
        ),
    ] = False,
) -> Credentials | None:
    paths = [str(path.resolve()) for path in (tls_certificate, tls_key, tls_authority) if path]
    if len(paths) not in (0, 3):
        raise UsageError("TLS needs all of --tls-certificate, --tls-key and --tls-authority")
    if paths and trusted_network:
        raise UsageError("--trusted-network turns encryption off, so it excludes the TLS options")
    if token_file is None:
        return None
    check_utf8("--job-name", job_name)
    tls = TlsFiles(*paths) if paths else None
    credentials = Credentials(read_secret(token_file, job_name), job_name, tls, trusted_network)
    _ = credentials.client_context  # Refuses unusable TLS files now, not at each connection.
    return credentials


def parse_host(host: str) -> str:
    try:
        check_host(host)
    except OSError as error:
        raise UsageError(str(error)) from error
    return host


def parse_hosts(hosts: str, default_port: int = DEFAULT_PORT) -> tuple[Address, ...]:
    addresses = []
    for entry in hosts.replace(",", " ").split():
        host, _, port = entry.partition(":")
        if not host or (port and not (port.isdecimal() and 0 < int(port) < 65536)):
            raise UsageError(f"--join entry {entry!r} must be HOST or HOST:PORT")
        addresses.append((parse_host(host), int(port or default_port)))
    if not addresses:
        raise UsageError("--join names no host")
    return tuple(dict.fromkeys(addresses))


def connect_job(
    credentials: Credentials | None, run_dir: RunDirectory = None, join: JoinedHosts = None
) -> Job:
    if run_dir and not join:
        return Job.open_directory(run_dir)
    if run_dir or not join:
        raise UsageError(
            "pass either --dir RUN_DIRECTORY, or --join HOSTS for a job on many machines"
        )
    if credentials is None:
        raise UsageError("--join needs --token-file")
    return Job(parse_hosts(join), credentials, None)


def connect_job_or_archive(
    credentials: Credentials | None,
    run_dir: RunDirectory = None,
    join: JoinedHosts = None,
    archive: ArchiveUrl = None,
) -> Job:
    if archive is None:
        return connect_job(credentials, run_dir, join)
    if run_dir or join:
        raise UsageError("--archive excludes --dir and --join")
    return ArchiveJob(archive)


open_job = use_options(credentials=create_credentials)(connect_job)
open_job_or_archive = use_options(credentials=create_credentials)(connect_job_or_archive)
