"""Keeps the last checkpoint before a job's values stopped being finite.

The snapshots report such values, so the commit that could retire that checkpoint also retains it.
A loss scaler overflows routinely and recovers in the next step. So only the job's first value of
each kind is pinned at once, and a later one once it has lasted for two commits or to the end.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from stepmark.protocol.agent import Snapshot
from stepmark.quorum.non_finite import SUM_NAME, NonFiniteValue
from stepmark.quorum.record import ControlRecord

MAX_PINNED_COUNT = 4


def keep_finite_checkpoints(
    record: ControlRecord, snapshots: Sequence[Snapshot], has_archive: bool
) -> tuple[ControlRecord, tuple[NonFiniteValue, ...]]:
    """Return the record with its new pins, and the entries for the manifest of `snapshots`."""
    newest = record.get_newest_checkpoint()
    earlier = newest.non_finite if newest else ()
    reported = [value for snapshot in snapshots for value in snapshot.non_finite]
    reported.sort(key=lambda value: (value.step, value.order, value.rank))
    lasting = {(value.name, value.step) for value in reported if not value.has_ended}
    entries = [
        replace(entry, has_ended=(entry.name, entry.step) not in lasting)
        for entry in earlier
        if entry.is_pinned
    ]
    new_pins = set()
    for value in reported:
        kept_step = max((c.step for c in record.checkpoints if c.step <= value.step), default=None)
        if any(_is_consequence(value, kept_step, entry) for entry in entries):
            continue
        is_first = all((entry.name == SUM_NAME) != (value.name == SUM_NAME) for entry in entries)
        if value.has_ended and not is_first:
            continue
        is_repeated = any((e.name, e.step) == (value.name, value.step) for e in earlier)
        is_due = is_first or is_repeated or snapshots[0].final
        is_pinned = is_due and len(entries) < MAX_PINNED_COUNT
        ranks = {v.rank for v in reported if (v.step, v.order) == (value.step, value.order)}
        entries.append(
            replace(value, rank_count=len(ranks), kept_step=kept_step, is_pinned=is_pinned)
        )
        if not is_pinned:
            break
        new_pins.add(kept_step)
    if new_pins:
        checkpoints = tuple(
            replace(c, pinned=True, is_milestone=c.is_milestone or has_archive)
            if c.step in new_pins
            else c
            for c in record.checkpoints
        )
        record = record.replace_index(checkpoints=checkpoints)
    return record, tuple(entries)


def _is_consequence(value: NonFiniteValue, kept_step: int | None, entry: NonFiniteValue) -> bool:
    """Whether `entry` explains `value`, or is that value itself."""
    if entry.step == value.step:
        return entry.name == value.name or value.has_ended or not entry.has_ended
    is_related = entry.name in (SUM_NAME, value.name) or entry.kept_step == kept_step
    return is_related and entry.step < value.step and not entry.has_ended
