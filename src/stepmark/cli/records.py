"""The commands that show where a job's records went. Each imports its own heavy modules."""

import json
import sys
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import chain
from typing import TYPE_CHECKING, Annotated

import msgspec
from typer import Exit, Option

from stepmark.cli.display import escape_controls
from stepmark.cli.inspect import JsonFlag, print_json
from stepmark.cli.options import open_job_or_archive, use_options
from stepmark.cli.termination import release_leases_at_sigterm
from stepmark.errors import CorruptionError, UsageError
from stepmark.protocol.text import format_count
from stepmark.reader.job import Job
from stepmark.reader.retention import keep_readable

if TYPE_CHECKING:
    from stepmark.data.cursor import Cursor
    from stepmark.data.history.audit import Audit
    from stepmark.data.history.replay import ReplayedPeriod


@use_options(job=open_job_or_archive)
def list_records(
    job: Job,
    step: Annotated[int | None, Option(min=0, help="List the records of this step.")] = None,
    record_id: Annotated[
        int | None, Option("--id", min=0, help="List the steps of this id of `batch.ids`.")
    ] = None,
    rank: Annotated[int | None, Option(min=0, help="With --step, only this rank.")] = None,
    as_json: Annotated[bool, Option("--json", help="Print one JSON object per line.")] = False,
) -> None:
    """List a committed step's records, or a record's steps, without running the job."""
    from stepmark.data.history.limits import describe_record_limits
    from stepmark.data.history.records import list_step_records
    from stepmark.data.history.replay import find_period, replay_history
    from stepmark.reader.cursors import read_input_history

    if (step is None) == (record_id is None) or (step is None and rank is not None):
        raise UsageError("pass either --step, optionally with --rank, or --id")
    with release_leases_at_sigterm(job), keep_readable(job):
        periods = replay_history(read_input_history(job))
        if record_id is None:
            assert step is not None
            periods = [find_period(periods, step, rank)]
            _print_rows(list_step_records(periods[0], step, rank), as_json)
        else:
            _print_uses(job, periods, record_id, as_json)
    for limit in describe_record_limits(periods, is_by_id=step is None):
        _print_note(f"not known: {limit}")


def _print_uses(job: Job, periods: list["ReplayedPeriod"], record_id: int, as_json: bool) -> None:
    from stepmark.data.history.documents import list_unsearched_steps

    steps = [checkpoint.step for checkpoint in job.get_view().record.checkpoints]
    unsearched = list_unsearched_steps(periods, steps)
    if not _print_rows(_generate_uses(job, periods, record_id), as_json) and not unsearched:
        _print_note(f"id {record_id} was found in no step before {periods[-1].steps.stop}")
    for span in unsearched:
        _print_note(
            f"not known: whether steps {span.start} to {span.stop - 1} used id {record_id}, "
            "because no later checkpoint of their record order is retained"
        )


def _generate_uses(
    job: Job, periods: list["ReplayedPeriod"], record_id: int
) -> Iterator[msgspec.Struct]:
    from stepmark.data.history.documents import generate_document_uses
    from stepmark.data.history.records import generate_record_uses

    checkpoints = job.get_view().record.checkpoints
    world_sizes = {checkpoint.step: len(checkpoint.parts) for checkpoint in checkpoints}
    read_cursor = lru_cache(lambda rank, step: _read_cursor(job, rank, step))

    def read_stream_cursor(step: int, stream: int, stream_count: int) -> tuple["Cursor", int]:
        rank, row = divmod(stream, stream_count // world_sizes[step])
        return read_cursor(rank, step), row

    steps = sorted(step for step in world_sizes if step <= periods[-1].steps.stop)
    yield from chain.from_iterable(generate_record_uses(period, record_id) for period in periods)
    yield from generate_document_uses(periods, record_id, steps, read_stream_cursor)


def _read_cursor(job: Job, rank: int, step: int) -> "Cursor":
    from stepmark.reader.cursors import read_loader_cursor

    if (cursor := read_loader_cursor(job, rank, step)) is None:
        raise CorruptionError(f"rank {rank} has no input cursor in the checkpoint of step {step}")
    return cursor


def _print_rows(rows: Iterable[msgspec.Struct], as_json: bool) -> int:
    """Return their number. Columns are separated by tabs, so that a row needs no later one."""
    names, row_count = None, 0
    for row_count, row in enumerate(rows, 1):  # noqa: B007
        fields = msgspec.structs.asdict(row)
        if as_json:
            print(json.dumps(fields))
            continue
        if names != list(fields):
            print(*(names := list(fields)), sep="\t")
        values = (
            "-" if value is None else escape_controls(str(value)) for value in fields.values()
        )
        print(*values, sep="\t")
    return row_count


def _print_note(text: str) -> None:
    print(text, file=sys.stderr)


def _describe_steps(steps: range) -> str:
    return f"steps {steps[0]} to {steps[-1]}" if steps else f"no steps at step {steps.start}"


@use_options(job=open_job_or_archive)
def audit_input(
    job: Job,
    all_ranks: Annotated[
        bool, Option("--all-ranks", help="Read every rank's part, and compare the cursors.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Check that the committed cursors cover each record exactly once in each epoch.

    Exit 1 if records were skipped or repeated, and 2 if the checkpoints cannot tell.
    """
    from stepmark.data.history.audit import audit_cursors
    from stepmark.reader.cursors import read_input_history

    with release_leases_at_sigterm(job), keep_readable(job):
        cursors = [read_input_history(job)]
        step = cursors[0].step
        world_size = len(job.get_view().find_checkpoint(step).parts)
        with keep_readable(job, step):
            cursors += (_read_cursor(job, rank, step) for rank in range(1, world_size) if all_ranks)
    audit = audit_cursors(cursors, world_size)
    if as_json:
        print_json(audit)
    else:
        print("\n".join(_format_audit(audit)))
    if audit.exceptions:
        raise Exit(1)


def _format_audit(audit: "Audit") -> Iterator[str]:
    for period in audit.periods:
        steps = range(period.first_step, period.first_step + period.step_count)
        records = "packed" if period.record_count is None else f"{period.record_count} records"
        yield (
            f"{_describe_steps(steps)}: {format_count(period.workers, 'worker')}, batches of "
            f"{period.global_batch_size}, {records}"
        )
    for coverage in audit.coverage:
        yield (
            f"dataset {coverage.dataset}: {format_count(coverage.epoch, 'complete epoch')}, and "
            f"{coverage.applied_count} of {coverage.record_count} records of the next"
        )
    yield from (f"exception: {text}" for text in audit.exceptions)
    yield from (f"not known: {text}" for text in audit.unknown)
    if audit.exceptions:
        yield f"{format_count(len(audit.exceptions), 'exception')} before step {audit.step}"
    else:
        steps = range(audit.periods[0].first_step, audit.step)
        yield f"no record was skipped or repeated in {_describe_steps(steps)}"
