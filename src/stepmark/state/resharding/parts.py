"""Reads single values from the snapshots of a checkpoint of another worker count."""

import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Protocol

import numpy as np

from stepmark.errors import MismatchError
from stepmark.state.codec.codecs import CODECS
from stepmark.state.codec.scalars import decode_scalar
from stepmark.state.memory.ranges import get_address
from stepmark.state.snapshot.builder import Builder
from stepmark.state.snapshot.format import (
    HEADER,
    Array,
    Composite,
    Structure,
    Value,
    compute_bounds,
    locate_structure,
    parse_structure,
)

OLDEST_VERSION = 4
"""That of the snapshots of release 0.4.0."""


class OldParts(Protocol):
    """The old ranks' snapshots. Each method blocks, is thread-safe, and verifies what it reads."""

    @property
    def rank_count(self) -> int: ...

    def get_state_size(self, rank: int) -> int: ...

    def read_ranges(self, rank: int, ranges: Sequence[tuple[int, memoryview]]) -> None:
        """Fill each buffer with the snapshot's bytes from its offset on."""

    def are_ranges_equal(
        self, rank: int, offset: int, other_rank: int, other_offset: int, size: int
    ) -> bool: ...


class OldSnapshot:
    """The structure of one old rank's snapshot. The data of its arrays stays in `parts`."""

    def __init__(
        self, parts: OldParts, rank: int, check_structure: Callable[[Structure], None]
    ) -> None:
        self.parts, self.rank = parts, rank
        header = self._read_bytes(0, HEADER.size)
        self.version, offset, size = locate_structure(header, parts.get_state_size(rank))
        if self.version < OLDEST_VERSION:
            raise MismatchError(
                "a release before 0.4.0 stored this checkpoint; commit one more checkpoint with "
                f"--workers {parts.rank_count} before you change the worker count"
            )
        structure = parse_structure(header, self._read_bytes(offset, size))
        assert isinstance(structure, Structure)
        check_structure(structure)
        self.structure = structure

    def locate_array(self, node: Array) -> tuple[int, int]:
        """Return the offset in the snapshot and the size of the bytes that `node` touches."""
        low, high = compute_bounds(node.shape, node.strides, node.itemsize)
        return self.structure.regions[node.region][0] + node.offset + low, high - low

    def read_value(self, value: Value, classes: dict[str, type] | None = None) -> Any:
        """Return new objects. An object with `state_dict` appears as that dict."""
        return self.read_values([value], classes)[0]

    def read_values(self, values: list[Value], classes: dict[str, type] | None = None) -> list[Any]:
        """The results keep the objects that they share."""
        structure = self.structure
        indexes = sorted(list_descendants(structure, values, follows_tables=False))
        arrays = [node for index in indexes if type(node := structure.nodes[index]) is Array]
        regions = {node.region: structure.regions[node.region] for node in arrays}
        buffers = {region: np.empty(size, np.uint8) for region, (_, size) in regions.items()}
        ranges = [(regions[r][0], buffer.data) for r, buffer in buffers.items() if buffer.size]
        self.parts.read_ranges(self.rank, ranges)
        builder = _ShardBuilder(structure, classes)
        builder.build_nodes(indexes, {r: get_address(b) for r, b in buffers.items()}, {}, 1)
        return list(map(builder.get_object, values))

    def _read_bytes(self, offset: int, size: int) -> memoryview:
        buffer = memoryview(bytearray(size))
        self.parts.read_ranges(self.rank, [(offset, buffer)])
        return buffer


class _ShardBuilder(Builder):
    """The old ranks' meshes do not exist in this process, so a DTensor becomes a TensorShard."""

    def _build_composite(self, index: int, node: Composite, target: Any) -> Any:
        if node.kind in ("DTensor", "DeviceMesh") and (read := CODECS[node.kind].read):
            return read(node.kind, list(map(self.get_object, node.items)), None)
        return super()._build_composite(index, node, target)


def get_text(structure: Structure, value: Value) -> str:
    """A string that is not ASCII has a node."""
    node: Any = structure.nodes[value[0]] if type(value) is tuple else None
    return str(decode_scalar(node) if node else value)


def list_descendants(
    structure: Structure, roots: Iterable[Value], *, follows_tables: bool = True
) -> set[int]:
    """Return the nodes that a restore of `roots` needs, with their packed contents."""
    tables = {table.owner: table.values for table in structure.attributes if follows_tables}
    reached: set[int] = set()
    pending = list(roots)
    while pending:
        if type(value := pending.pop()) is not tuple or value[0] in reached:
            continue
        reached.add(index := value[0])
        node: Any = structure.nodes[index]
        if type(node) is Composite:
            detail: Any = (node.detail,) if node.kind == "cycle" else node.detail
            pending += itertools.chain(node.keys, node.items, [detail, node.packed])
        pending += [getattr(node, "grad", None), tables.get(index)]
    return reached
