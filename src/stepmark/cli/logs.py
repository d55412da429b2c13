"""The command `logs`."""

import datetime
import sys
from functools import lru_cache
from typing import Annotated

from typer import Option

from stepmark.cli.display import escape_controls
from stepmark.cli.inspect import JsonFlag
from stepmark.cli.options import open_job_or_archive, use_options
from stepmark.cli.termination import release_leases_at_sigterm
from stepmark.errors import UsageError, redact_credentials
from stepmark.export.claim import DestinationClaim
from stepmark.parts.archive import Archive, choose_log_name, open_archive
from stepmark.parts.external_directory import open_external_directory
from stepmark.protocol.logs import LogEntry
from stepmark.reader.job import Job
from stepmark.reader.logs import archive_logs, iterate_logs


@use_options(job=open_job_or_archive)
def show_logs(
    job: Job,
    rank: Annotated[int | None, Option(min=0, help="Only this rank.")] = None,
    as_json: JsonFlag = False,
    copy_to: Annotated[
        str | None, Option(metavar="URL", help="Add the logs to this archive, and print none.")
    ] = None,
) -> None:
    """Print what the ranks have printed on any machine, with steps and times."""
    if copy_to is not None:
        with release_leases_at_sigterm(job):
            _copy_logs(job, rank, open_archive(copy_to))
        print(escape_controls(f"copied the logs to {redact_credentials(copy_to)}"))
        return
    with release_leases_at_sigterm(job):
        for logs in iterate_logs(job, rank):
            if as_json:
                sys.stdout.buffer.writelines(logs.iterate_json_lines())
            else:
                for batch in logs.iterate_batches():
                    sys.stdout.write(escape_controls("".join(map(_format_entry, batch))))


def _copy_logs(job: Job, rank: int | None, archive: Archive) -> None:
    def choose_own_name() -> str:
        names = archive.directory.list_sizes()
        if archive.read_newest_record().job_id != job.get_view().record.job_id:
            url = archive.directory.url
            raise UsageError(f"{url} is the archive of another job; pass this job's archive")
        return choose_log_name(names)

    choose_own_name()
    for logs in iterate_logs(job, rank):
        with DestinationClaim(archive.directory) as claim:
            writer = open_external_directory(
                archive.directory.url,
                partial_suffix=claim.partial_suffix,
                check_retry=claim.check_held,
            )
            archive_logs(logs, writer, choose_own_name(), claim.check_exclusive)


def _format_entry(entry: LogEntry) -> str:
    """Of a line that carriage returns have redrawn, keep the last text."""
    seconds, milliseconds = divmod(round(entry.unix_time * 1e6) // 1000, 1000)
    step = "set-up" if entry.step is None else f"step {entry.step}"
    prefix = (
        f"{_format_time(seconds)}.{milliseconds:03}Z rank {entry.rank} "
        f"generation {entry.generation} {step}: "
    )
    text = entry.text.removesuffix("\n")
    if "\r" in text:
        text = "\n".join(line.rstrip("\r").rpartition("\r")[2] for line in text.split("\n"))
    return prefix + text.replace("\n", "\n" + prefix) + "\n"


@lru_cache(1)
def _format_time(unix_seconds: int) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_seconds, datetime.UTC):%FT%T}"
