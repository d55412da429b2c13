"""The simulated job, and its failure-free result."""

from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

import msgspec
import xxhash

MODULUS = (1 << 61) - 1
PREFETCH_COUNT = 8
SLOW_BLOCK_BYTES = 8
SLOW_BLOCK_STEPS = 12
"""A part's first block changes once in this many steps. In between, a delta leaves it out."""
UNIT_BYTES = 16
"""Each byte of a unit stands for one block."""
_UNIT_MARKER = b"<start of the units>"


class PartContent(NamedTuple):
    rank: int
    step: int
    state: int
    cursor: int
    output_tail: bytes
    output_size: int


_PART_DECODER = msgspec.msgpack.Decoder(PartContent)


def encode_part(content: PartContent) -> bytes:
    return _create_slow_block(content.step) + msgspec.msgpack.encode(content)


def decode_part(data: bytes) -> PartContent | None:
    """Return None if the two blocks are of different steps."""
    data, _ = split_units(data)
    content = _PART_DECODER.decode(data[SLOW_BLOCK_BYTES:])
    return content if data.startswith(_create_slow_block(content.step)) else None


def append_units(data: bytes, rank: int, step: int) -> bytes:
    """Add arrays that are equal on all ranks, on every second rank, or on none."""
    names = [("own", rank, step, index) for index in range(rank % 3)]
    names += [("frozen", step // SLOW_BLOCK_STEPS, index) for index in range(5)]
    names.append(("trained", step, rank == step % 5))
    names += [("group", rank % 2, step, index) for index in range(2)]
    return data + _UNIT_MARKER + b"".join(xxhash.xxh3_128_digest(repr(n).encode()) for n in names)


def split_units(data: bytes) -> tuple[bytes, list[bytes]]:
    head, _, units = data.partition(_UNIT_MARKER)
    return head, [units[start : start + UNIT_BYTES] for start in range(0, len(units), UNIT_BYTES)]


def _create_slow_block(step: int) -> bytes:
    return (step // SLOW_BLOCK_STEPS).to_bytes(SLOW_BLOCK_BYTES)


def compute_digest(data: bytes) -> bytes:
    return xxhash.xxh3_64_digest(data)


def compute_gradient(rank: int, state: int, batch: int) -> int:
    return (state * 1_000_003 + batch * 8191 + rank) % MODULUS


def compute_update(rank: int, state: int, total: int) -> tuple[int, bytes]:
    """Return the next state, and the step's output, which is empty in a quarter of the steps."""
    state = (state * 31 + total + rank) % MODULUS
    return state, state.to_bytes(8)[-6:] if state % 4 else b""


class PrefetchingLoader:
    """Batch i is the number i."""

    def __init__(self, cursor: int) -> None:
        self.applied_count = cursor
        self.fetched_count = cursor

    def fetch_batch(self) -> int:
        self.applied_count += 1
        self.fetched_count = self.applied_count + PREFETCH_COUNT
        return self.applied_count - 1

    def get_cursor(self) -> int:
        return self.applied_count


@dataclass
class ReferenceRun:
    """states[step][rank] and output_sizes[step][rank] hold after `step` completed steps."""

    outputs: list[bytearray]
    states: list[list[int]] = field(default_factory=list)
    output_sizes: list[list[int]] = field(default_factory=list)
    start_states: list[list[int]] = field(default_factory=list)
    """The states with which each step starts. They differ from `states` at a resize."""


def reshard_states(states: list[int], world_size: int) -> list[int]:
    """Each new state depends on every old one, and on their order."""
    if len(states) == world_size:
        return states
    total = sum((rank + 1) * state for rank, state in enumerate(states))
    return [(17 * total + rank) % MODULUS for rank in range(world_size)]


@lru_cache(16)
def compute_reference_run(world_size: int, step_count: int, resizes: tuple = ()) -> ReferenceRun:
    """The last of resizes at a step sets the count. The step's own entries precede it."""
    counts = {resize.step: resize.new_count for resize in resizes}
    rank_count = max(world_size, *counts.values(), 0)
    run, states = ReferenceRun([bytearray() for _ in range(rank_count)]), [1] * world_size
    for step in range(step_count + 1):
        run.states.append(list(states))
        run.output_sizes.append([len(output) for output in run.outputs])
        states = reshard_states(states, counts.get(step, len(states)))
        run.start_states.append(list(states))
        total = sum(compute_gradient(rank, state, step) for rank, state in enumerate(states))
        for rank in range(len(states)):
            states[rank], output = compute_update(rank, states[rank], total)
            run.outputs[rank] += output
    return run
