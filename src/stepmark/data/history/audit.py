"""Follows the committed positions through all periods, and names each gap and overlap.

An epoch's order is a permutation of its records. So they are applied exactly once if each period
begins where the previous one ended, in the same order or between two epochs.
"""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from stepmark.data.cursor import Cursor
from stepmark.data.history.limits import describe_audit_limits
from stepmark.data.history.replay import ReplayedPeriod, compute_stream_sizes, replay_history
from stepmark.data.layout import IntArray
from stepmark.data.order.mixing import MixedSource
from stepmark.data.order.packing import PackedSource
from stepmark.data.order.streams import EpochSource, Position


class PeriodSummary(msgspec.Struct, frozen=True):
    """`record_count` is None for packed sequences."""

    first_step: int
    step_count: int
    workers: int
    global_batch_size: int
    record_count: int | None


class Coverage(msgspec.Struct, frozen=True):
    """A dataset's progress. `dataset` is its index in the mix. `applied_count` is of `epoch`."""

    dataset: int
    record_count: int
    epoch: int
    applied_count: int


class Audit(msgspec.Struct, frozen=True):
    """Without `exceptions`, the cursors cover each record once in each epoch, up to `coverage`."""

    step: int
    periods: list[PeriodSummary]
    coverage: list[Coverage]
    exceptions: list[str]
    unknown: list[str]


def audit_cursors(cursors: Sequence[Cursor], world_size: int) -> Audit:
    """`cursors` are one checkpoint's, of rank 0 or of all `world_size` ranks."""
    periods = replay_history(cursors[0])
    exceptions = [
        text
        for previous, period in zip([None, *periods], periods, strict=False)
        for text in (*_check_start(previous, period), *_check_end(period))
    ]
    exceptions += [
        f"the cursor of rank {rank} is at {_describe_position(cursor.position)} of step "
        f"{cursor.step}, or in another order than that of rank 0"
        for rank, cursor in enumerate(cursors)
        if _get_shared_fields(cursor) != _get_shared_fields(cursors[0])
    ]
    unknown = describe_audit_limits(periods)
    if len(cursors) < world_size:
        unknown.append("only the cursor of rank 0 was read; --all-ranks compares the others")
    coverage = _compute_coverage(periods[-1], cursors, world_size)
    return Audit(cursors[0].step, list(map(_summarize, periods)), coverage, exceptions, unknown)


def _get_shared_fields(cursor: Cursor) -> object:
    return cursor.step, cursor.position, cursor.order, cursor.skip_steps


def _describe_position(position: Position) -> str:
    return f"offset {position.offset} of epoch {position.epoch}"


def _count_records(period: ReplayedPeriod, start: Position, end: Position) -> int:
    """Return the records of all ranks between two positions. It is negative if `end` is earlier."""
    if not isinstance(source := period.source, EpochSource):
        return (end.offset - start.offset) * period.settings.stream_count
    sizes = compute_stream_sizes(source)
    count = int((np.minimum(sizes, end.offset) - np.minimum(sizes, start.offset)).sum())
    return count + (end.epoch - start.epoch) * source.layout.record_count


def _summarize(period: ReplayedPeriod) -> PeriodSummary:
    settings, is_packed = period.settings, isinstance(period.source, PackedSource)
    return PeriodSummary(
        period.steps.start,
        len(period.steps),
        settings.context.world_size,
        settings.batch_size * settings.stream_count,
        None if is_packed else _count_records(period, period.period.position, period.saved_end),
    )


def _check_start(previous: ReplayedPeriod | None, period: ReplayedPeriod) -> Iterator[str]:
    step, start, saved = period.steps.start, period.period.position, period.period.saved_position
    if start.restart_count != saved.restart_count:
        yield f"step {step}: {_describe_restart(previous, start.epoch)}"
        # A restart goes to the start of an epoch, from which skip_steps may have moved on.
        skip_count = period.period.settings.skip_steps
        skip_count -= previous.period.settings.skip_steps if previous else skip_count
        saved = period.source.advance_position(start, -skip_count, period.settings.batch_size)
    if count := _count_records(period, saved, start):
        yield (
            f"step {step}: {abs(count)} records were {'skipped' if count > 0 else 'repeated'}, "
            f"with skip_steps={period.period.settings.skip_steps}"
        )


def _describe_restart(previous: ReplayedPeriod | None, epoch: int) -> str:
    count = "the"
    if previous and not previous.has_packing:
        end = previous.saved_end
        start = Position(epoch)
        if isinstance(source := previous.source, MixedSource):
            offset = end.offset * previous.settings.stream_count
            count = f"the {offset - source.find_end(epoch - end.epoch)}"
        else:
            count = f"the {_count_records(previous, start, end)}"
    return (
        f"epoch {epoch} started again in another order, so {count} records before its position "
        "are repeated if the new input has them"
    )


def _check_end(period: ReplayedPeriod) -> Iterator[str]:
    if (expected := period.compute_position(period.steps.stop)) != period.saved_end:
        yield (
            f"step {period.steps.stop}: the cursor is at {_describe_position(period.saved_end)}, "
            f"but the steps from {period.steps.start} on lead to {_describe_position(expected)}"
        )


def _compute_coverage(
    period: ReplayedPeriod, cursors: Sequence[Cursor], world_size: int
) -> list[Coverage]:
    source, end = period.source, period.saved_end
    if isinstance(source, EpochSource):
        count = _count_records(period, Position(end.epoch), end)
        return [Coverage(0, source.layout.record_count, end.epoch, count)]
    stream_count = period.settings.stream_count
    if isinstance(source, MixedSource):
        counts = source.schedule.count_all_records(end.offset * stream_count)
    elif len(cursors) == world_size and all(cursor.stream for cursor in cursors):
        assert isinstance(source, PackedSource)
        source, is_global = source.documents, period.settings.fixed_stream_count
        entries = [
            e for cursor in cursors for e in (cursor.stream if is_global else [cursor.stream])
        ]
        positions = np.array([entry["document"] for entry in entries])
        counts = source.schedule.count_records_at(np.arange(stream_count), positions)
    else:
        return []
    return [
        _cover_dataset(source, index, counts[index], end.epoch)
        for index, inner in enumerate(source.sources)
        if isinstance(inner, EpochSource)
    ]


def _cover_dataset(source: MixedSource, index: int, counts: IntArray, first_epoch: int) -> Coverage:
    """Find the first epoch that some stream has not finished. Packing lets others be ahead."""
    record_count = source.record_counts[index]
    total = int(counts.sum())
    epoch = total // record_count
    while (counts < source.count_epoch_starts(index, epoch)).any():
        epoch -= 1
    applied = np.minimum(counts, source.count_epoch_starts(index, epoch + 1))
    return Coverage(
        index, record_count, first_epoch + epoch, int(applied.sum()) - epoch * record_count
    )
