"""Reads a Loader's cursors from a checkpoint."""

import msgspec

from stepmark.data.cursor import Cursor
from stepmark.data.resizing import PHASES_SETTING
from stepmark.errors import UsageError
from stepmark.parts.layout import split_part
from stepmark.reader.job import Job
from stepmark.reader.retention import keep_readable
from stepmark.state.snapshot.restore import read_cursor
from stepmark.worker.snapshots import IMPORTS_KEY


def read_loader_cursor(job: Job, rank: int, step: int) -> Cursor | None:
    """Return None for a cursor of a release up to 0.2.0, or of a loader that was not started."""
    with keep_readable(job, step):
        state, _, _ = split_part(job.read(lambda view: view.read_part(rank, step)))
    cursor = read_cursor(state)
    if isinstance(cursor, dict) and IMPORTS_KEY in cursor:
        cursor = cursor["cursor"]
    has_position = isinstance(cursor, dict) and "position" in cursor
    return msgspec.convert(cursor, Cursor) if has_position else None


def read_input_history(job: Job) -> Cursor:
    """Return rank 0's cursor in the newest checkpoint. Raise UsageError unless it has a history."""
    view = job.get_view()
    checkpoint = view.find_checkpoint()
    fingerprint = checkpoint.input_fingerprint or view.record.index.input_fingerprint
    if PHASES_SETTING in fingerprint:
        raise UsageError(
            "the job has several phases (last_phase=False), and records can be listed only for one "
            "loader. To keep them, emit their ids with worker.emit."
        )
    if "shuffle_blocks" not in fingerprint:
        is_range = fingerprint.get("dataset", "").startswith("range(")
        raise UsageError(
            "the job's input is a range, which has no records"
            if is_range
            else "the job's input is a TorchLoader or another source whose order only its own code "
            "can compute, so its checkpoints do not tell which records a step had. To keep them, "
            "emit their ids with worker.emit."
        )
    cursor = read_loader_cursor(job, 0, checkpoint.step)
    if cursor is None or cursor.history is None:
        raise UsageError(
            f"the checkpoint of step {checkpoint.step} has no input history, because an earlier "
            "release wrote it. A resume with this release stores one for the steps that follow."
        )
    return cursor
