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


def compute_function_digest(function: FunctionType) -> int:
    """It covers the code, and the constants among the defaults and in the closure."""
    return hash_scalar(_describe_value(function, _MAX_DEPTH)).value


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
        digests = list(map(compute_function_digest, functions))
        if digests == saved or not digests or len(digests) == len(saved) == 1:
            continue
        for index, digest in enumerate(saved):
            origin = name + "'" * index
            if digests.count(digest) == saved.count(digest) == 1:
                objects[origin] = functions[digests.index(digest)]
            elif origin in used_origins:
                raise MismatchError(
                    f"`state` refers to one of several functions named {name.partition(':')[2]}, "
                    "and the changed arguments or code have none that is clearly the same; keep "
                    "that function unchanged, and distinct from the others"
                )
