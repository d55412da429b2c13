"""Detects changes inside a large container by its items' addresses, without a Python loop."""

import functools
import gc
from collections.abc import Callable
from itertools import chain, compress
from typing import Any

import numpy as np
import xxhash

from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.packing import SCALAR_TYPES
from stepmark.state.memory.ranges import view_memory

_CHUNK_SIZE = 2048
"""The containers of one chunk and their items stay in the processor's cache between passes."""
_SEPARATOR = (None,)
"""Shows when an item moves from one container to the next."""


class ContentIndex:
    """The mutable containers and instances inside `root`, and the other objects as `leaves`."""

    def __init__(self, root: Any, has_fields: Callable[[Any], bool], leaf_ids: set[int]) -> None:
        self.leaves: list[Any] = []
        self.members: list[Any] = []
        """Every object but the scalars, in an order that is the same in each process."""
        self._chunks: list[tuple[tuple[Any, ...], list[Any]]] = []
        level = root.ravel().tolist() if type(root) is np.ndarray else [root]
        known_leaf_ids = np.fromiter(leaf_ids, np.uint64)
        while classes := [c for c in dict.fromkeys(map(type, level)) if c not in SCALAR_TYPES]:
            class_ids, parents = _view_addresses(list(map(type, level))), []
            for cls in classes:
                group = list(compress(level, (class_ids == id(cls)).tobytes()))
                ids, is_new = _view_addresses(group), np.zeros(len(group), bool)
                is_new[np.unique(ids, return_index=True)[1]] = True
                is_new &= ~_find_members(ids, _view_addresses(self.members))
                self.members += compress(group, is_new.tobytes())
                is_leaf = _find_members(ids, known_leaf_ids)
                is_leaf |= not (cls in CONTAINERS or has_fields(group[0]))
                self.leaves += compress(group, (is_new & is_leaf).tobytes())
                parents += self._add_group(cls, [*compress(group, (is_new & ~is_leaf).tobytes())])
            level = gc.get_referents(*parents)
        # Keeps the initial items alive, so that no new one gets their address.
        self._initial_items = [_list_items(*chunk) for chunk in self._chunks]

    def hash_addresses(self) -> int:
        hasher = xxhash.xxh3_64()
        for chunk in self._chunks:
            hasher.update(_view_addresses(_list_items(*chunk)))
        return hasher.intdigest()

    def find_member(self, value: object) -> int | None:
        ids, order = self._sorted_members
        position = ids.searchsorted(np.uint64(id(value)))
        return int(order[position]) if position < len(ids) and ids[position] == id(value) else None

    @functools.cached_property
    def _sorted_members(self) -> tuple[Any, Any]:
        order = (ids := _view_addresses(self.members)).argsort()
        return ids[order], order

    def _add_group(self, cls: type, group: list[Any]) -> list[Any]:
        for instance in () if cls in CONTAINERS else group:
            getattr(instance, "__dict__", None)  # The first access changes the referents.
        for start in range(0, 0 if cls is tuple else len(group), _CHUNK_SIZE):
            members = group[start : start + _CHUNK_SIZE]
            separated = [_SEPARATOR] * (2 * len(members))
            separated[::2] = members
            self._chunks.append((tuple(separated), members if issubclass(cls, dict) else []))
        return group


def _list_items(containers: tuple[Any, ...], mappings: list[Any]) -> list[Any]:
    items = gc.get_referents(*containers)
    items += chain.from_iterable(mappings)  # The referents omit keys that are all strings.
    return items


def _find_members(ids: Any, known_ids: Any) -> Any:
    """Like np.isin, which takes seconds to remove the duplicates among a million addresses."""
    ordered = np.sort(known_ids)
    return ordered.searchsorted(ids, "right") > ordered.searchsorted(ids)


def _view_addresses(items: list[Any]) -> Any:
    """View the list's `ob_item` array."""
    if not items:
        return np.empty(0, np.uint64)
    address = view_memory(id(items) + object.__basicsize__ + 8, (1,), (8,), 8)[0]
    return view_memory(int(address), (len(items),), (8,), 8, items)
