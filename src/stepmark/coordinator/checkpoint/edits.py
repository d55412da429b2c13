"""An operator's pins, unpins and rollbacks."""

import math

from msgspec.structs import replace

from stepmark.protocol.control import Command
from stepmark.quorum.record import ControlRecord

EDIT_ACTIONS = ("pin", "unpin", "rollback")
MAX_RECORDED_EDITS = 32
"""A command finds its edit in the record unless this many follow within one of its polls."""
MAX_RECORDED_ROLLBACKS = 16
"""For an older one, an archive keeps its output only up to one of its own checkpoints."""


def apply_edit(record: ControlRecord, edit: Command) -> ControlRecord | None:
    """Return None if edit does not apply.

    An edit applies only directly after the one that its sender saw last. So a delayed or
    repeated message cannot undo an edit that another command has reported as committed.
    """
    steps = [checkpoint.step for checkpoint in record.checkpoints]
    is_next = edit.previous_edit_id == record.get_last_edit_id()
    if not is_next or edit.step not in steps or edit.edit_id in record.index.edit_ids:
        return None
    if edit.action != "rollback":
        record = _set_pin(record, edit.step, edit.action == "pin")
    elif record.outcome and steps[-1] == edit.newest_step:
        record = _roll_back(record, edit.step)
    else:
        return None
    return record.replace_index(
        edit_ids=(*record.index.edit_ids, edit.edit_id)[-MAX_RECORDED_EDITS:]
    )


def _set_pin(record: ControlRecord, step: int, pinned: bool) -> ControlRecord:
    checkpoints = tuple(
        replace(c, pinned=pinned, is_milestone=pinned and c.is_milestone) if c.step == step else c
        for c in record.checkpoints
    )
    return record.replace_index(checkpoints=checkpoints)


def _roll_back(record: ControlRecord, step: int) -> ControlRecord:
    state, truncated = record.archive, record.truncate_history(step)
    sizes = [*state.rollback_output_sizes.items()][1 - MAX_RECORDED_ROLLBACKS :]
    sizes.append((record.version.sequence, truncated.checkpoints[-1].output_sizes))
    state = replace(
        state,
        step=None if (state.step or 0) > step else state.step,
        elapsed_seconds=-math.inf,
        rollbacks=(*state.rollbacks, (record.version.sequence, step)),
        confirmed_urls=(),
        rollback_output_sizes=dict(sizes),
    )
    return truncated.replace_index(archive=state)
