"""The documents of a PackedDataset. Their steps depend on `tokenize`. Checkpoints bound them."""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import count, groupby
from operator import itemgetter

import msgspec

from stepmark.data.cursor import Cursor
from stepmark.data.history.records import MixLookup
from stepmark.data.history.replay import ReplayedPeriod
from stepmark.data.order.packing import PackedSource

ReadCursor = Callable[[int, int, int], tuple[Cursor, int]]
"""Takes a checkpoint's step, a stream and the stream count. Returns the cursor that has the stream,
and the stream's index among that rank's.
"""


class DocumentUse(msgspec.Struct, frozen=True):
    """A document's tokens are in steps from first_step to last_step.

    A last_step of None means that the newest checkpoint has not used all of its tokens.
    """

    first_step: int
    last_step: int | None
    stream: int
    id: int
    epoch: int
    file: str
    position: int


def generate_document_uses(
    periods: list[ReplayedPeriod], document_id: int, steps: Sequence[int], read_cursor: ReadCursor
) -> Iterator[DocumentUse]:
    """`steps` are those of the retained checkpoints, in ascending order.

    The search in one record order ends at the first epoch whose stream has not had the document.
    """
    for first, last, own_steps in _generate_packed_orders(periods, steps):
        assert isinstance(last.source, PackedSource)
        yield from _generate_uses(first, last.source, document_id, own_steps, read_cursor)


def list_unsearched_steps(periods: list[ReplayedPeriod], steps: Sequence[int]) -> list[range]:
    """Return the steps of each record order that follow its last retained checkpoint."""
    ranges = (
        range(max(own_steps, default=first.steps.start), last.steps.stop)
        for first, last, own_steps in _generate_packed_orders(periods, steps)
    )
    return list(filter(None, ranges))


def _generate_packed_orders(
    periods: list[ReplayedPeriod], steps: Sequence[int]
) -> Iterator[tuple[ReplayedPeriod, ReplayedPeriod, list[int]]]:
    """Yield each order's first and last period, and the steps of its checkpoints."""

    def get_order(period: ReplayedPeriod) -> tuple[int, int]:
        return period.period.settings.order, period.period.position.restart_count

    for _, group in groupby(periods, get_order):
        first, last = itemgetter(0, -1)(list(group))
        if isinstance(last.source, PackedSource):
            yield first, last, [s for s in steps if first.steps.start < s <= last.steps.stop]


def _generate_uses(
    period: ReplayedPeriod,
    source: PackedSource,
    document_id: int,
    steps: list[int],
    read_cursor: ReadCursor,
) -> Iterator[DocumentUse]:
    lookup = MixLookup(source.documents, period.period.position)
    if not steps or (record := lookup.split_id(document_id)) is None:
        return

    def read_progress(stream: int, step: int) -> tuple[int, int]:
        """Return the first document with unused tokens, and the number of its used ones."""
        cursor, row = read_cursor(step, stream, period.settings.stream_count)
        entry = cursor.stream[row] if period.settings.fixed_stream_count else cursor.stream
        return entry["document"], entry.get("token", 0)

    for epoch, stream, position in lookup.generate_positions(*record, count()):
        get_progress = partial(read_progress, stream)
        begun = bisect_left(steps, (position, 1), key=get_progress)
        if begun == len(steps):
            return
        ended = bisect_left(steps, (position + 1, 0), begun, key=get_progress)
        first_step = steps[begun - 1] if begun else period.steps.start
        last_step = steps[ended] - 1 if ended < len(steps) else None
        location = lookup.locate_record(*record)
        yield DocumentUse(first_step, last_step, stream, document_id, epoch, *location)
