"""Keeps the control record within one frame, which must carry it to every node and reader."""

import msgspec
from msgspec.structs import replace

from stepmark.errors import StepmarkError
from stepmark.quorum.record import ControlRecord

MAX_RECORD_BYTES = 62 << 20
"""The rest of a frame of 64 MiB is for the holders and the timeline in a reply to a reader."""
RETENTION_BYTES = 56 << 20
"""No pin or milestone is added beyond this size, because later manifests may be larger."""


def can_retain(record: ControlRecord, step: int) -> bool:
    """Whether the checkpoint of step fits beside the pinned ones, milestones and newest ones."""
    kept = tuple(c for c in record.checkpoints if c.pinned or c.is_milestone)
    if any(checkpoint.step == step for checkpoint in kept):
        return True
    kept += tuple(c for c in record.checkpoints if c.step == step)
    newest_bytes = record.get_keep_count() * _measure_size(record.checkpoints[-1])
    return _measure_size(replace(record, checkpoints=kept)) + newest_bytes <= RETENTION_BYTES


def check_record_size(record: ControlRecord) -> None:
    if (size := _measure_size(record)) > MAX_RECORD_BYTES:
        raise StepmarkError(
            f"the control record would have {size} bytes with {len(record.checkpoints)} retained "
            f"checkpoints, and its limit is {MAX_RECORD_BYTES}; resume with a lower "
            "--keep-checkpoints, or release pins and milestones with `stepmark pin --remove`"
        )


def _measure_size(value: object) -> int:
    return len(msgspec.msgpack.encode(value))
