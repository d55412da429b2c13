"""What a checkpoint stores for a TorchLoader: where to start reading, and what must follow."""

import bisect
from typing import Any

import msgspec


class LoaderPosition(msgspec.Struct, frozen=True, array_like=True):
    """The point before batch `index` of `epoch`. An empty `loader_state` begins the epoch."""

    epoch: int = 0
    index: int = 0
    loader_state: Any = {}
    checksum: int = 0
    batch_counts: dict[int, int] = {}
    """By index of a loader process, the batches that it has delivered in this epoch."""


class Changes(msgspec.Struct, frozen=True, array_like=True):
    """The variables of a loader in one process."""

    digests: dict[str, int | None]
    """By name, each that has changed since the loader was opened. None stands for a deleted one."""
    unchanged_digest: int


class Report(msgspec.Struct, frozen=True, array_like=True):
    """The variables of a loader process after the batch of `step`."""

    step: int
    process_index: int
    batch_count: int
    changes: Changes


class LoaderCursor(msgspec.Struct):
    """The input after a step.

    Attributes:
        seeds: The initial seeds of the loader's and the samplers' generators.
        epoch_steps: The steps in an epoch, unless `epoch_ends` has it.
        epoch_keys: The seeds of each epoch's global generators.
        origin: Where the recorded history begins: step 0, or the last unverifiable resume.
        epoch_start: The first position in the current epoch.
        recent: The last two positions that were saved at a fixed interval in the current epoch.
        loader_state: The loader's state after the last batch.
        checksum: A running digest of the batches since `origin` that did not draw from the job's
            global generators.
        samples: By step, a batch's digest and the prior states of the job's generators that it
            drew from. It has the first batches after each position above.
        changes: The variables in the worker. None in a cursor of version 0.2.0.
        reports: The latest report of each loader process that has not ended.
        hint: A recent position that precedes these reports.
        generator_states: The states of the loader's generators, as the loop sees them.
        endless_epoch: The first epoch after whose last step the loader had further batches.
        discard_count: The batches that are discarded there. It is 0 unless 0.2.0 began the job.
        step_offset: The step of the first position. It is 0 unless earlier batches or epochs had
            other sizes.
        batch_size: That of the loader. None also in a cursor of a release up to 0.3.0.
        order_seed: The result of choose_order_seed. It replaces PyTorch's seed in `epoch_keys`.
        record_digests: Of the variables that hold records, and that no process has changed.
        epoch_ends: For each epoch up to the last that had fewer than `epoch_steps` batches on every
            rank, the number of steps from the first position to its end.
        values: The result of VariableValues.save_values for `changes`.
        has_step_writes: Whether code outside the loader is known to have changed one of those.
        files_time: That of RecordVariables, which a recovery keeps.
    """

    seeds: list[int]
    epoch_steps: int
    epoch_keys: dict[int, list[int]] = {}
    origin: LoaderPosition = LoaderPosition()
    epoch_start: LoaderPosition = LoaderPosition()
    recent: list[LoaderPosition] = []
    loader_state: Any = {}
    checksum: int = 0
    samples: dict[int, tuple[int, dict[str, Any]]] = {}
    changes: Changes | None = None
    reports: list[Report] = []
    hint: LoaderPosition = LoaderPosition()
    generator_states: list[bytes] = []
    endless_epoch: int | None = None
    discard_count: int = 0
    step_offset: int = 0
    batch_size: int | None = None
    order_seed: int | None = None
    record_digests: dict[str, int] | None = None
    epoch_ends: list[int] = []
    values: dict[str, tuple[bool, Any]] = {}
    has_step_writes: bool = False
    files_time: float | None = None


def encode_cursor(cursor: LoaderCursor) -> dict[str, Any]:
    """Return plain data that later steps do not change. msgspec.convert inverts it."""
    return msgspec.structs.asdict(cursor) | {
        "origin": msgspec.structs.astuple(cursor.origin),
        "epoch_start": msgspec.structs.astuple(cursor.epoch_start),
        "recent": [msgspec.structs.astuple(position) for position in cursor.recent],
        "hint": msgspec.structs.astuple(cursor.hint),
        "changes": msgspec.to_builtins(cursor.changes),
        "reports": msgspec.to_builtins(cursor.reports),
        "epoch_keys": dict(cursor.epoch_keys),
        "samples": dict(cursor.samples),
    }


def compute_step(cursor: LoaderCursor, position: LoaderPosition) -> int:
    listed_count = min(position.epoch, len(cursor.epoch_ends))
    offset = cursor.step_offset + (cursor.epoch_ends[listed_count - 1] if listed_count else 0)
    return offset + (position.epoch - listed_count) * cursor.epoch_steps + position.index


def compute_first_step(cursor: LoaderCursor, epoch: int) -> int:
    return compute_step(cursor, LoaderPosition(epoch))


def count_epoch_steps(cursor: LoaderCursor, epoch: int) -> int:
    return compute_first_step(cursor, epoch + 1) - compute_first_step(cursor, epoch)


def locate_step(cursor: LoaderCursor, step: int) -> tuple[int, int]:
    """Return the epoch, and the index in it."""
    epoch = bisect.bisect_right(cursor.epoch_ends, step - cursor.step_offset)
    index = step - compute_first_step(cursor, epoch)
    if epoch < len(cursor.epoch_ends):
        return epoch, index
    return epoch + index // cursor.epoch_steps, index % cursor.epoch_steps


def record_epoch_end(cursor: LoaderCursor, epoch: int, step: int) -> None:
    """Make `step` the first one after `epoch`. Copies of the cursor keep their list."""
    steps = [compute_first_step(cursor, e + 1) for e in range(len(cursor.epoch_ends), epoch)]
    cursor.epoch_ends = cursor.epoch_ends[:epoch] + [s - cursor.step_offset for s in (*steps, step)]
