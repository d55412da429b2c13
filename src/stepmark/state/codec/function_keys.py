"""Recognizes a function or partial that a step has created as the equal of an initial one."""

import dis
import functools
import sys
from collections.abc import Hashable
from types import CellType, CodeType, FunctionType, MethodType
from typing import Any

_SCALAR_TYPES = (type(None), bool, int, float, str, bytes)


def compute_function_key(value: Any, depth: int = 4) -> Hashable:
    """Return a key that two live objects share only if either can replace the other."""
    cls: Any = type(value)
    if cls in _SCALAR_TYPES:
        return cls, repr(value)
    if cls is MethodType:
        return id(value.__self__), id(value.__func__)
    if not depth or cls not in (functools.partial, FunctionType) or vars(value):
        return id(value)
    if cls is functools.partial:
        head: Hashable = cls
        items, named_items = (value.func, *value.args), value.keywords
    else:
        head = id(value.__code__), id(value.__globals__), _compute_closure_key(value)
        items, named_items = value.__defaults__ or (), value.__kwdefaults__ or {}
    keys = [compute_function_key(item, depth - 1) for item in (*items, *named_items.values())]
    return head, tuple(named_items), tuple(keys)


def _compute_closure_key(function: FunctionType) -> Hashable:
    """A cell counts by its scalar if no code can assign to it, and otherwise by its identity."""
    cells = function.__closure__ or ()
    if not cells or _may_assign_cells(function.__code__):
        return tuple(map(id, cells))
    is_private = [count == _PRIVATE_COUNT for count in _count_references(cells)]
    return tuple(_read_cell(c) if p else id(c) for c, p in zip(cells, is_private, strict=True))


def _read_cell(cell: CellType) -> Hashable:
    try:
        return ("contents", compute_function_key(cell.cell_contents, 0))
    except ValueError:  # The cell is empty.
        return id(cell)


def _may_assign_cells(code: CodeType) -> bool:
    opcodes = (dis.opmap["STORE_DEREF"], dis.opmap["DELETE_DEREF"])
    return CodeType in map(type, code.co_consts) or any(o in code.co_code[::2] for o in opcodes)


def _count_references(cells: tuple[CellType, ...]) -> list[int]:
    return list(map(sys.getrefcount, cells))


(_PRIVATE_COUNT,) = _count_references((CellType(),))
