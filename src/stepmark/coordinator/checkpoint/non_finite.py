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
"""The job's first value of each kind is pinned even beyond it."""
MAX_UNPINNED_COUNT = 4
"""Of the checkpoints that are retained for values without a pin. All values are reported."""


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
    earlier_steps = {(entry.name, entry.step): entry.kept_step for entry in earlier}
    for value in reported:
        kept_step = max((c.step for c in record.checkpoints if c.step <= value.step), default=None)
        kept_step = earlier_steps.get((value.name, value.step), kept_step)
        if any(_is_consequence(value, kept_step, entry) for entry in entries):
            continue
        is_first = all((entry.name == SUM_NAME) != (value.name == SUM_NAME) for entry in entries)
        if value.has_ended and not is_first:
            continue
        is_due = (value.name, value.step) in earlier_steps or snapshots[0].final
        is_pinned = is_first or (is_due and _has_free_pin(entries))
        ranks = {v.rank for v in reported if (v.step, v.order) == (value.step, value.order)}
        entries.append(
            replace(value, rank_count=len(ranks), kept_step=kept_step, is_pinned=is_pinned)
        )
        if is_pinned:
            new_pins.add(kept_step)
    return _pin_steps(record, new_pins, has_archive), tuple(entries)


def pin_lasting_values(record: ControlRecord, has_archive: bool) -> ControlRecord:
    """Call it in the write of any outcome, because no second commit may follow."""
    if (newest := record.get_newest_checkpoint()) is None:
        return record
    entries, new_pins = list(newest.non_finite), set()
    for index, entry in enumerate(entries):
        if not entry.is_pinned and _has_free_pin(entries):
            entries[index] = replace(entry, is_pinned=True)
            new_pins.add(entry.kept_step)
    if not new_pins:
        return record
    checkpoints = (*record.checkpoints[:-1], replace(newest, non_finite=tuple(entries)))
    return _pin_steps(record.replace_index(checkpoints=checkpoints), new_pins, has_archive)


def list_unpinned_steps(record: ControlRecord) -> list[int | None]:
    """Return the checkpoints to retain for lasting values: those of the oldest, and the newest."""
    values = record.checkpoints[-1].non_finite if record.checkpoints else ()
    steps = [value.kept_step for value in values if not value.is_pinned]
    return steps[: MAX_UNPINNED_COUNT // 2] + steps[-MAX_UNPINNED_COUNT // 2 :]


def _has_free_pin(entries: Sequence[NonFiniteValue]) -> bool:
    return sum(entry.is_pinned for entry in entries) < MAX_PINNED_COUNT


def _pin_steps(record: ControlRecord, steps: set[int | None], has_archive: bool) -> ControlRecord:
    if not steps:
        return record
    checkpoints = tuple(
        replace(c, pinned=True, is_milestone=c.is_milestone or has_archive)
        if c.step in steps
        else c
        for c in record.checkpoints
    )
    return record.replace_index(checkpoints=checkpoints)


def _is_consequence(value: NonFiniteValue, kept_step: int | None, entry: NonFiniteValue) -> bool:
    """Whether `entry` explains `value`, or is that value itself."""
    if entry.step == value.step:
        return entry.name == value.name or value.has_ended or not entry.has_ended
    is_related = entry.name in (SUM_NAME, value.name) or entry.kept_step == kept_step
    return is_related and entry.step < value.step and not entry.has_ended
