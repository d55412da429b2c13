"""Compares the snapshots of two old ranks, which may differ only in their DTensor shards."""

from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

import msgspec

from stepmark.errors import MismatchError
from stepmark.state.codec.codecs import CODECS
from stepmark.state.codec.containers import SET_KINDS
from stepmark.state.resharding.parts import OldSnapshot
from stepmark.state.snapshot.format import Array, AttributeTable, Composite, Structure, Value
from stepmark.state.snapshot.paths import ATTRIBUTES, list_children

_MAX_GAP_BYTES = 4096
"""A snapshot aligns each large array to a page, and fills the gap with zeros."""
_encode = msgspec.msgpack.encode


class ArrayPair(NamedTuple):
    path: str
    first: Array
    second: Array


class Pairing:
    """Matches the state's nodes in two snapshots, and refuses a difference outside arrays.

    Args:
        skipped_indexes: Nodes of `first` whose contents may differ.

    Attributes:
        arrays: The arrays that must have equal data.
        dtensors: By the index of a DTensor in `first`, its key path and its node in `second`.
    """

    def __init__(
        self, first: OldSnapshot, second: OldSnapshot, skipped_indexes: Collection[int]
    ) -> None:
        self.arrays: list[ArrayPair] = []
        self.dtensors: dict[int, tuple[str, Composite]] = {}
        self._snapshots = first, second
        self._tables = [{t.owner: t for t in s.structure.attributes} for s in self._snapshots]
        matches: dict[int, int] = {}
        matched_indexes: set[int] = set()
        pending: list[tuple[str, Any, Any]] = [("", first.structure.state, second.structure.state)]
        while pending:
            path, value, other = pending.pop()
            if type(value) is not tuple or type(other) is not tuple:
                self._check_equal(path, value, other)
            elif value[0] in matches or other[0] in matched_indexes:  # An alias in either one.
                self._check_equal(path, matches.get(value[0]), other[0])
            else:
                matches[value[0]] = other[0]
                matched_indexes.add(other[0])
                if value[0] not in skipped_indexes:
                    pending += reversed(list(self._pair_children(path, value[0], other[0])))

    def _check_equal(self, path: str, value: object, other: object) -> None:
        """The encoding tells 1 from 1.0 and True, and 0.0 from -0.0."""
        if _encode(value) != _encode(other):
            raise create_difference_error(path, *self._snapshots)

    def _pair_children(
        self, path: str, index: int, other_index: int
    ) -> Iterator[tuple[str, Value, Value]]:
        first, second = (snapshot.structure for snapshot in self._snapshots)
        node: Any = first.nodes[index]
        other: Any = second.nodes[other_index]
        self._check_equal(path, _describe_node(node), _describe_node(other))
        if type(node) is Array:
            self.arrays.append(ArrayPair(path, node, other))
            yield f"{path}<grad>", node.grad, other.grad
        elif node.kind == "DTensor":
            self.dtensors[index] = path, other
            yield path, node.items[2], other.items[2]
            yield path, node.items[3], other.items[3]
            yield f"{path}<grad>", node.items[4], other.items[4]
        elif type(node) is Composite and node.kind not in ("DeviceMesh", "cycle"):
            yield from self._pair_entries(path, node, other)
        tables = self._tables[0].get(index), self._tables[1].get(other_index)
        self._check_equal(path + ATTRIBUTES, *map(_describe_table, tables))
        if tables[0] and tables[1]:
            yield path + ATTRIBUTES, tables[0].values, tables[1].values

    def _pair_entries(
        self, path: str, node: Composite, other: Composite
    ) -> Iterator[tuple[str, Value, Value]]:
        first, second = (snapshot.structure for snapshot in self._snapshots)
        paths, other_paths = _list_paths(first, node, path), _list_paths(second, other, path)
        if len(paths) != len(other_paths):
            missing_paths = sorted(set(paths) ^ set(other_paths)) if node.keys else []
            raise create_difference_error(next(iter(missing_paths), path), *self._snapshots)
        yield from ((path, *keys) for keys in zip(node.keys, other.keys, strict=False))
        yield path, node.packed, other.packed
        if node.kind not in SET_KINDS:  # There it is the layout of the hash table.
            yield path, node.detail, other.detail
        yield from zip(paths, node.items, other.items, strict=True)


def _list_paths(structure: Structure, node: Composite, path: str) -> list[str]:
    """Return the key path of each of `node.items`."""
    if node.kind in CODECS or node.kind in SET_KINDS:
        return [path] * len(node.items)
    entries = msgspec.structs.replace(node, detail=None)
    return [path for path, _ in list_children(structure.nodes, entries, path)][: len(node.items)]


def _describe_node(node: Any) -> object:
    """Return what must be equal, apart from the node's children and its data."""
    if type(node) is Array:
        strides = [s for s, length in zip(node.strides, node.shape, strict=True) if length > 1]
        return node.kind, node.dtype, node.shape, strides, node.requires_grad
    return node.kind if type(node) is Composite else node


def _describe_table(table: AttributeTable | None) -> object:
    return table and (table.deleted_names, table.digests)


def compare_arrays(first: OldSnapshot, second: OldSnapshot, pairs: list[ArrayPair]) -> None:
    """Refuse the first of `pairs` whose data differs. Adjacent arrays need one comparison."""
    runs: list[list[tuple[int, int, int, str]]] = []
    for offset, other_offset, size, path in sorted(
        (offset, second.locate_array(pair.second)[0], size, pair.path)
        for pair in pairs
        for offset, size in [first.locate_array(pair.first)]
        if size
    ):
        last = runs[-1][-1] if runs else None
        is_aligned = last and other_offset - offset == last[1] - last[0]
        if not (last and is_aligned and offset < last[0] + last[2] + _MAX_GAP_BYTES):
            runs.append([])
        runs[-1].append((offset, other_offset, size, path))

    def check_run(run: list[tuple[int, int, int, str]]) -> None:
        offset, other_offset, _, path = run[0]
        size = max(start + length for start, _, length, _ in run) - offset
        if first.parts.are_ranges_equal(first.rank, offset, second.rank, other_offset, size):
            return
        if len(run) == 1:
            raise create_difference_error(path, first, second)
        check_run(run[: len(run) // 2])  # A gap may hold a small array that need not be equal.
        check_run(run[len(run) // 2 :])

    for run in runs:
        check_run(run)


def create_difference_error(path: str, first: OldSnapshot, second: OldSnapshot) -> MismatchError:
    remedy = (
        "write a function for the key that holds it: worker.steps(..., reshard={KEY: function})"
    )
    if f"{ATTRIBUTES}/" in path:
        owner, _, name = path.partition(f"{ATTRIBUTES}/")
        variable = f"state/{owner}{ATTRIBUTES}/{name.partition('/')[0].partition('[')[0]}"
        remedy = (
            f'if a new process may start it afresh, add "{variable}" to process_local; otherwise '
            "keep it under a key of its own, with a function in worker.steps(..., reshard=...)"
        )
    return MismatchError(
        f"state key {path!r} differs between the old ranks {first.rank} and {second.rank}, so it "
        f"cannot be copied to the new ranks; {remedy}"
    )
