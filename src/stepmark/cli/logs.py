"""The command `logs`."""

import datetime
import sys
from typing import Annotated

import msgspec
from typer import Option

from stepmark.cli.display import escape_controls
from stepmark.cli.inspect import JsonFlag
from stepmark.cli.options import open_job_or_archive, use_options
from stepmark.errors import redact_credentials
from stepmark.parts.archive import open_archive
from stepmark.reader.job import Job
from stepmark.reader.logs import archive_logs, read_logs
from stepmark.reader.retention import keep_readable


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
    with keep_readable(job):
        entries = read_logs(job, rank)
    if copy_to:
        (archive := open_archive(copy_to)).read_newest_record()  # Refuses any other directory.
        archive_logs(entries, archive.directory)
        print(escape_controls(f"copied the logs to {redact_credentials(copy_to)}"))
        return
    for entry in entries:
        if as_json:
            sys.stdout.buffer.write(msgspec.json.encode(entry) + b"\n")
            continue
        moment = datetime.datetime.fromtimestamp(entry.unix_time, datetime.UTC)
        step = "set-up" if entry.step is None else f"step {entry.step}"
        prefix = (
            f"{moment:%FT%T.%f}"[:-3] + f"Z rank {entry.rank} generation {entry.generation} {step}"
        )
        for line in entry.text.removesuffix("\n").split("\n"):
            last_drawn = line.rstrip("\r").rpartition("\r")[2]
            print(escape_controls(f"{prefix}: {last_drawn}"))
