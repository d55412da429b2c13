"""Blocks and indexes of pandas that share memory also share a list of their users.

While that list has a second user, a write copies the data, and may split a block of a table.
"""

import copy
from typing import Any

import numpy as np

from stepmark.encoding import is_library_instance
from stepmark.state.codec.containers import find_class
from stepmark.state.snapshot.format import compute_bounds

_TABLE_CLASSES = ("pandas:DataFrame", "pandas:Series")
_MAX_PART_COUNT = 100
"""The arrays of a block come first, and the user's containers may have cycles."""


def get_shared_references(value: Any) -> Any:
    """Return the `BlockValuesRefs` of a block, of a Series' manager or of an index, or None."""
    if is_library_instance(value, "pandas", "Index"):
        return vars(value).get("_references")  # That of a RangeIndex is a cache.
    return getattr(get_block(value), "refs", None)


def set_shared_references(value: Any, references: Any) -> None:
    if (block := get_block(value)) is not None:
        block.refs = references
        references.add_reference(block)
    else:
        value._references = references
        references.add_index_reference(value)


def has_other_users(references: Any, values: list[Any]) -> bool:
    """Whether a table or index outside `values` shares their memory."""
    ids = {id(value if (block := get_block(value)) is None else block) for value in values}
    users = (reference() for reference in references.referenced_blocks)
    return any(user is not None and id(user) not in ids for user in users)


def copy_parts(parts: list[Any]) -> list[Any]:
    """Return a deep copy whose arrays keep their strides, which decide the order of a sum."""
    copies: dict[int, Any] = {}
    pending = list(parts)
    for value in pending:
        if type(value) in (tuple, list, dict) and len(pending) < _MAX_PART_COUNT:
            pending += value.values() if type(value) is dict else value
        elif type(value) is np.ndarray and value.size and not value.dtype.hasobject:
            low, high = compute_bounds(value.shape, value.strides, value.itemsize)
            memory = np.empty(high - low, np.uint8)
            copies[id(value)] = np.ndarray(value.shape, value.dtype, memory, -low, value.strides)
            copies[id(value)][...] = value
    return copy.deepcopy(parts, copies)


def list_blocks(value: object) -> list[Any]:
    """Return those of a table or a Series. Nothing is read from another object."""
    is_table = any(find_class(name) in type(value).__mro__ for name in _TABLE_CLASSES)
    return list(getattr(vars(value).get("_mgr"), "blocks", ())) if is_table else []


def get_block(value: Any) -> Any:
    if is_library_instance(value, "pandas.core.internals.managers", "SingleBlockManager"):
        return value.blocks[0]
    return value if is_library_instance(value, "pandas.core.internals.blocks", "Block") else None
