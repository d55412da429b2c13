"""Blocks and indexes of pandas that share memory also share a list of their users.

While that list has a second user, a write copies the data, and may split a block of a table.
"""

from typing import Any

from stepmark.encoding import is_library_instance


def get_shared_references(value: Any) -> Any:
    """Return the `BlockValuesRefs` of a block, of a Series' manager or of an index, or None."""
    if is_library_instance(value, "pandas", "Index"):
        return vars(value).get("_references")  # That of a RangeIndex is a cache.
    return getattr(_get_block(value), "refs", None)


def set_shared_references(value: Any, references: Any) -> None:
    if (block := _get_block(value)) is not None:
        block.refs = references
        references.add_reference(block)
    else:
        value._references = references
        references.add_index_reference(value)


def _get_block(value: Any) -> Any:
    if is_library_instance(value, "pandas.core.internals.managers", "SingleBlockManager"):
        return value.blocks[0]
    return value if is_library_instance(value, "pandas.core.internals.blocks", "Block") else None
