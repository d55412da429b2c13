"""Tells apart the job's functions that have one qualified name, such as the lambdas of a scope.

Their origins number them in the order of discovery, which holds only for an unchanged program.
"""

import contextlib
from types import CodeType, FunctionType
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import compute_sort_key
from stepmark.state.codec.instances import get_class_name, is_immutable
from stepmark.state.snapshot.format import Structure
from stepmark.state.snapshot.outlines import hash_scalar

_MAX_DEPTH = 4


def compute_function_digests(function: FunctionType) -> tuple[int, int]:
    """Return one of the code, and one that adds the constants in its defaults and closure."""
    code, whole = (_describe_value(value, _MAX_DEPTH) for value in (function.__code__, function))
    return hash_scalar(code).value, hash_scalar(whole).value


def _describe_value(value: Any, depth: int) -> Any:
    cls, parts = type(value), []
    if cls is CodeType:
        return [value.co_code, value.co_names, _describe_value(value.co_consts, _MAX_DEPTH)]
    if is_immutable(value) or cls is frozenset:
        return ascii(compute_sort_key(value))
    if cls is FunctionType and depth:
        parts = [value.__code__, value.__defaults__, *(value.__kwdefaults__ or {}).values()]
        for cell in value.__closure__ or ():
            with contextlib.suppress(ValueError):  # The cell is empty.
                parts.append(cell.cell_contents)
    elif cls is tuple and depth:
        parts = list(value)
    name = get_class_name(value if issubclass(cls, type) else cls)
    return [name, [_describe_value(part, depth - 1) for part in parts]]


def match_functions(structure: Structure, objects: dict[str, Any]) -> None:
    """Let each saved origin lead to the changed program's function with the same digest.

    The only function of a name may have been edited.
    """
    used_origins = set(structure.origins.values())
    for name, saved in structure.function_digests.items():
        functions: list[Any] = []
        while type(function := objects.get(name + "'" * len(functions))) is FunctionType:
            functions.append(function)
        digests = list(map(compute_function_digests, functions))
        if not digests or len(digests) == len(saved) == 1:
            continue
        for index in range(len(saved)):
            origin = name + "'" * index
            if (match := _find_match(index, saved, digests)) is not None:
                objects[origin] = functions[match]
            elif origin in used_origins:
                raise MismatchError(
                    f"`state` refers to one of several functions named {name.partition(':')[2]}, "
                    "and the changed arguments or code have none that is clearly the same; keep "
                    "that function unchanged, and distinct from the others"
                )


def _find_match(index: int, saved: list[tuple[int, int]], new: list[tuple[int, int]]) -> int | None:
    for level in (1, 0):
        saved_digests, digests = ([pair[level] for pair in pairs] for pairs in (saved, new))
        if digests.count(saved_digests[index]) == saved_digests.count(saved_digests[index]) == 1:
            return digests.index(saved_digests[index])
    # Closures of one factory keep their positions, unless one of them has visibly moved.
    has_moved = any(old != current and old in new for old, current in zip(saved, new, strict=False))
    return index if digests == saved_digests and not has_moved else None
