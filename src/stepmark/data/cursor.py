"""A Loader's saved position, and how it carries over to changed input.

A position identifies the applied records only in the order in which they were read. See
journal/changed-input.md.
"""

import logging
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from stepmark.data.history.periods import History, Period, describe_settings, extend_history
from stepmark.data.order.streams import Position, ReadSettings, RecordSource
from stepmark.errors import MismatchError

ORDER_CHANGE = "order"
"""The argument of --allow-change that restarts an epoch whose order has changed."""

logger = logging.getLogger(__name__)


class Cursor(msgspec.Struct, frozen=True, omit_defaults=True):
    """The point before the batch of `step`.

    Attributes:
        epoch: That of the rank's next record.
        order: The RecordSource.order_digest to which `position` and `stream` refer.
        skip_steps: The Loader's argument. `position` includes these steps.
        stream: The result of RecordStream.get_cursor. With a global batch, it is None or a list
            with an item for each of the rank's streams.
        is_synchronous: User code draws from a global generator, so it must run between steps.
        window_blocks: The window size of each dataset, which changed records may no longer imply.
        history: What `stepmark records` and `stepmark audit` read. Only rank 0 has it.
    """

    step: int
    position: Position
    epoch: int
    order: int | None
    skip_steps: int = 0
    stream: Any = None
    is_synchronous: bool = False
    window_blocks: list[int] = []
    history: History | None = None


def decode_cursor(
    saved: object,
    step: int,
    source: RecordSource,
    settings: ReadSettings,
    fingerprint: Mapping[str, str],
) -> Cursor:
    """A cursor of None, or of a release up to 0.2.0, has the position that follows from `step`."""
    if isinstance(saved, dict) and "position" in saved:
        cursor = msgspec.convert(saved, Cursor)
    else:
        stream = None
        if isinstance(saved, dict):
            saved, stream = saved["step"], saved["stream"]
        saved_step: Any = step if saved is None else saved[0] if isinstance(saved, list) else saved
        previous = {**fingerprint, **settings.context.saved_fingerprint}
        changed = {name for name in fingerprint if fingerprint[name] != previous[name]}
        batch_size = int(previous.get("batch_size", settings.batch_size))
        skip_steps = int(previous["skip_steps"])
        position = source.advance_position(Position(), step + skip_steps, batch_size)
        if "dataset" in changed:  # The length of its epochs is unknown.
            position = Position(0, (step + skip_steps) * batch_size)
        order = source.order_digest if changed <= {"batch_size", "skip_steps"} else None
        cursor = Cursor(
            saved_step, position, position.epoch, order, skip_steps, stream, isinstance(saved, list)
        )
    if cursor.step != step:
        raise MismatchError(f"the saved input cursor {cursor.step!r} does not match step {step}")
    return cursor


def restore_windows(cursor: Cursor, source: RecordSource, settings: ReadSettings) -> Cursor:
    """Keep the saved window sizes if that keeps the order, unless new input begins an epoch."""
    sources = source.list_epoch_sources()
    is_same_dataset = settings.context.saved_dataset == source.fingerprint
    is_continued = cursor.position.offset or is_same_dataset
    defaults = [inner.window_blocks for inner in sources]
    if is_continued and not settings.shuffle_blocks and len(cursor.window_blocks) == len(sources):
        for sizes in (cursor.window_blocks, defaults):
            for inner, size in zip(sources, sizes, strict=True):
                inner.window_blocks = size
            if source.order_digest == cursor.order:
                break
    return replace(cursor, window_blocks=[inner.window_blocks for inner in sources])


def adapt_cursor(
    cursor: Cursor, source: RecordSource, settings: ReadSettings, skip_steps: int
) -> Cursor:
    """Return the cursor in the order of `source`. It is a collective if that order has changed."""
    if cursor.order != source.order_digest:
        if cursor.position.offset:
            cursor = _restart_epoch(cursor, settings)
        cursor = replace(cursor, order=source.order_digest, stream=None)
    position = source.advance_position(
        cursor.position, skip_steps - cursor.skip_steps, settings.batch_size
    )
    if min(position.epoch, position.offset) < 0:
        raise MismatchError(
            f"skip_steps={skip_steps} instead of {cursor.skip_steps} would go back to before the "
            "start of the record order"
        )
    return replace(cursor, position=position, skip_steps=skip_steps)


def record_period(
    cursor: Cursor, saved_position: Position, source: RecordSource, settings: ReadSettings
) -> Cursor:
    """`cursor` is the result of adapt_cursor for one at `saved_position`."""
    if settings.context.rank:  # After a resize, it may have got the cursor of rank 0.
        return replace(cursor, history=None)
    input_settings = describe_settings(source, settings, cursor.skip_steps)
    period = Period(cursor.step, cursor.position, saved_position, input_settings)
    return replace(cursor, history=extend_history(cursor.history, period, source))


def _restart_epoch(cursor: Cursor, settings: ReadSettings) -> Cursor:
    context = settings.context
    # The ranks of a PackedDataset may be in different epochs.
    epoch = min(map(int, context.all_gather(b"%d" % cursor.epoch)))
    stream_count = int(context.saved_fingerprint.get("stream_count", context.world_size))
    consequence = (
        f"starts epoch {epoch} again with the new input, which skips no record and repeats the up "
        f"to {cursor.position.offset * stream_count} that this epoch has applied"
    )
    if ORDER_CHANGE not in context.accepted_changes:
        change = "may have changed" if cursor.order is None else "has changed"
        raise MismatchError(
            f"the record order {change} within epoch {epoch}, so continuing at step {cursor.step} "
            "would skip some records and repeat others, also in unchanged shards. The order "
            "depends on the shards' sizes and blocks, a mix's weights, seed, shuffle, "
            "shuffle_blocks and stream_count. Undo the change, or add --allow-change "
            f"{ORDER_CHANGE}: it {consequence}."
        )
    if context.rank == 0:
        logger.warning("--allow-change %s %s", ORDER_CHANGE, consequence)
    position = Position(epoch, 0, cursor.position.restart_count + 1)
    return replace(cursor, position=position, epoch=epoch)
