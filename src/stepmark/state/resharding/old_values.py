"""The argument of a function in `reshard`."""

import math
import operator
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from functools import reduce
from typing import Any

import msgspec
import numpy as np

from stepmark.errors import MismatchError, UsageError
from stepmark.state.codec.containers import MAPPINGS
from stepmark.state.memory.ranges import copy_elements, get_address, view_memory
from stepmark.state.resharding.parts import OldSnapshot
from stepmark.state.snapshot.format import (
    STATE_DICT_KINDS,
    Array,
    Composite,
    Structure,
    Value,
    compute_bounds,
)
from stepmark.state.snapshot.paths import is_subpath, list_children
from stepmark.state.snapshot.regions import allocate_array


class OldValues:
    """The values that one key path had on the ranks of the old worker count, indexed by rank.

    Each access reads that rank's value from the checkpoint, and nothing is cached. So a loop over
    it holds one rank's value at a time. An object with `state_dict` appears as that dict.
    """

    def __init__(
        self,
        key: str,
        rank_count: int,
        open_snapshot: Callable[[int], OldSnapshot],
        classes: dict[str, type],
    ) -> None:
        self._key, self._rank_count = key, rank_count
        self._open_snapshot, self._classes = open_snapshot, classes

    def __len__(self) -> int:
        return self._rank_count

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(self._rank_count))

    def __getitem__(self, rank: int) -> Any:
        snapshot, value = self._find_value(rank)
        return snapshot.read_value(value, self._classes)

    def get_shape(self, rank: int) -> tuple[int, ...]:
        """Return the shape of that rank's array or tensor, without reading its data."""
        return self._find_array(rank)[1].shape

    def read_rows(self, rank: int, start: int, stop: int) -> Any:
        """Return `self[rank][start:stop]` of an array or a tensor, and read only those rows."""
        snapshot, node = self._find_array(rank)
        rows = range(node.shape[0])[start:stop]
        shape = (len(rows), *node.shape[1:])
        node = msgspec.structs.replace(
            node, shape=shape, offset=node.offset + rows.start * node.strides[0]
        )
        strides = tuple(math.prod(shape[axis + 1 :]) * node.itemsize for axis in range(len(shape)))
        result, address = allocate_array(msgspec.structs.replace(node, strides=strides))
        offset, size = snapshot.locate_array(node)
        if size and node.strides == strides:
            snapshot.parts.read_ranges(
                snapshot.rank, [(offset, view_memory(address, (size,)).data)]
            )
        elif size:
            buffer = np.empty(size, np.uint8)
            snapshot.parts.read_ranges(snapshot.rank, [(offset, buffer.data)])
            low, _ = compute_bounds(shape, node.strides, node.itemsize)
            copy_elements(node, address, strides, get_address(buffer) - low, node.strides)
        return result

    def read_entries(
        self, rank: int, keys: Container[Any], path: Sequence[Any] = ()
    ) -> dict[Any, Any]:
        """Return the entries of the dict `self[rank]` that have one of `keys`, and read only those.

        `path` has the keys that lead to an inner dict. One of over 1,000 entries may be read whole.
        """
        snapshot, value = self._find_value(rank)
        remaining_path = list(path)
        while (entries := self._list_entries(snapshot, value)) is not None and remaining_path:
            value = entries[remaining_path.pop(0)]
        if entries is None:
            whole = snapshot.read_value(value, self._classes)
            if not isinstance(whole := reduce(operator.getitem, remaining_path, whole), Mapping):
                raise UsageError(
                    f"read_entries needs a dict, but state key {self._key!r} of old rank {rank} "
                    f"has a {type(whole).__name__} at path={path!r}"
                )
            return {key: item for key, item in whole.items() if key in keys}
        selected = {key: item for key, item in entries.items() if key in keys}
        items = snapshot.read_values(list(selected.values()), self._classes)
        return dict(zip(selected, items, strict=True))

    def _list_entries(self, snapshot: OldSnapshot, value: Value) -> dict[Any, Value] | None:
        """Return the unread values of a mapping, or None for a packed one or any other value."""
        node = snapshot.structure.nodes[value[0]] if type(value) is tuple else None
        if isinstance(node, Composite) and node.kind in STATE_DICT_KINDS:
            return self._list_entries(snapshot, node.items[0])
        if not isinstance(node, Composite) or node.kind not in MAPPINGS or node.packed:
            return None
        return dict(zip(snapshot.read_values(node.keys, self._classes), node.items, strict=False))

    def _find_value(self, rank: int) -> tuple[OldSnapshot, Any]:
        if not -self._rank_count <= operator.index(rank) < self._rank_count:
            raise IndexError(f"rank={rank}, but the checkpoint has {self._rank_count} ranks")
        snapshot = self._open_snapshot(operator.index(rank) % self._rank_count)
        if (entry := find_entry(snapshot.structure, self._key)) is None:
            raise MismatchError(f"old rank {snapshot.rank} has no state key {self._key!r}")
        return snapshot, entry[0].items[entry[1]]

    def _find_array(self, rank: int) -> tuple[OldSnapshot, Array]:
        snapshot, value = self._find_value(rank)
        node = snapshot.structure.nodes[value[0]] if type(value) is tuple else None
        if not isinstance(node, Array) or not node.shape:
            raise UsageError(
                f"state key {self._key!r} of old rank {rank} is not an array or a tensor with at "
                "least one dimension; read it with old[rank]"
            )
        return snapshot, node


def find_entry(structure: Structure, key: str) -> tuple[Composite, int] | None:
    """Return the container of key path `key`, and the index of the value in its `items`."""
    path, value = "", structure.state
    while True:
        node = structure.nodes[value[0]] if type(value) is tuple else None
        if not isinstance(node, Composite) or node.kind not in (*MAPPINGS, "list") or node.packed:
            raise UsageError(
                f"reshard has the key path {key!r}, but {path or 'state'!r} is not a dict or a "
                f"list of at most 1000 entries; write a function for all of {path or 'state'!r}"
            )
        entries = Composite("dict", node.items, node.keys)  # It has no other children.
        children = list_children(structure.nodes, entries, path)
        for index, (path, value) in zip(range(len(node.items)), children, strict=False):  # noqa: B007
            if path == key:
                return node, index
            if is_subpath(key, path):
                break
        else:
            return None
