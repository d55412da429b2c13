"""What a checkpoint stores for a TorchLoader: where to start reading, and what must follow."""

from typing import Any

import msgspec


class Position(msgspec.Struct, frozen=True, array_like=True):
    """The point before batch `index` of `epoch`. An empty `loader_state` begins the epoch."""

    epoch: int = 0
    index: int = 0
    loader_state: Any = {}
    checksum: int = 0


class Cursor(msgspec.Struct):
    """The input after a step.

    Attributes:
        seeds: The initial seeds of the loader's and the samplers' generators.
        epoch_steps: The steps in one epoch, which relate positions to steps.
        epoch_keys: The seeds of each epoch's global generators.
        origin: Where the recorded history begins: step 0, or the last unverifiable resume.
        epoch_start: The first position in the current epoch.
        recent: The last two positions that were saved at a fixed interval in the current epoch.
        loader_state: The loader's state after the last batch.
        checksum: A running digest of the batches since `origin` that did not draw from the job's
            global generators.
        samples: By step, a batch's digest and the prior states of the job's generators that it
            drew from. It has the first batches after each position above.
        variables: By process and path, a digest of each variable that has changed.
        ignored_paths: Variables that even reading from `origin` did not reproduce, such as timers.
        endless_epoch: The epoch after whose last step the loader turned out to be endless.
    """

    seeds: list[int]
    epoch_steps: int
    epoch_keys: dict[int, list[int]] = {}
    origin: Position = Position()
    epoch_start: Position = Position()
    recent: list[Position] = []
    loader_state: Any = {}
    checksum: int = 0
    samples: dict[int, tuple[int, dict[str, Any]]] = {}
    variables: dict[str, dict[str, int]] = {}
    ignored_paths: list[str] = []
    endless_epoch: int | None = None


def encode_cursor(cursor: Cursor) -> dict[str, Any]:
    """Return plain data that later steps do not change. msgspec.convert inverts it."""
    return msgspec.structs.asdict(cursor) | {
        "origin": msgspec.structs.astuple(cursor.origin),
        "epoch_start": msgspec.structs.astuple(cursor.epoch_start),
        "recent": [msgspec.structs.astuple(position) for position in cursor.recent],
        "epoch_keys": dict(cursor.epoch_keys),
        "samples": dict(cursor.samples),
    }


def compute_step(cursor: Cursor, position: Position) -> int:
    return position.epoch * cursor.epoch_steps + position.index
