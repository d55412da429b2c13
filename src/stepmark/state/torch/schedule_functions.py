"""Compares the functions of each LambdaLR with those that computed a checkpoint's rates.

It never calls them, because they may draw or count. One that it cannot describe counts as changed.
"""

import contextlib
import functools
from collections.abc import Callable
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.errors import MismatchError
from stepmark.state.snapshot.consent import STATE_CHANGE
from stepmark.state.snapshot.functions import compute_function_digests
from stepmark.state.snapshot.outlines import hash_scalar

_MAX_DEPTH = 6
_MAX_ITEM_COUNT = 64
IsJobModule = Callable[[str], bool]


class _OpaqueValueError(Exception):
    pass


def digest_schedules(objects: dict[str, Any], is_job_module: IsJobModule) -> dict[str, int | None]:
    """Return a digest or None for each scheduler with functions among the initial objects."""
    digests: dict[str, int | None] = {}
    visited_ids: set[int] = set()
    for origin, value in objects.items():
        if is_library_instance(value, "torch.optim.lr_scheduler", "LRScheduler"):
            functions = [] if id(value) in visited_ids else _list_functions(value, visited_ids)
            if functions:
                digests[origin] = None
                with contextlib.suppress(_OpaqueValueError):
                    described = [_describe_value(f, is_job_module, 0) for f in functions]
                    digests[origin] = hash_scalar(described).value
    return digests


def check_schedules(saved: dict[str, int | None], initial: dict[str, int | None]) -> None:
    """Call it for a changed program. A checkpoint of release 0.5.0 has no digests."""
    for origin, digest in initial.items():
        if digest is None or digest != saved.get(origin):
            raise MismatchError(
                f"the changed arguments or code may have altered the function of the scheduler at "
                f"state key {origin!r}, but the saved learning rates apply until the next "
                "scheduler.step(). Assign each group's lr inside the loop if they should not, and "
                f"add --allow-change {STATE_CHANGE}"
            )


def _list_functions(scheduler: Any, visited_ids: set[int]) -> list[Any]:
    visited_ids.add(id(scheduler))
    inner = (_list_functions(s, visited_ids) for s in vars(scheduler).get("_schedulers", ()))
    return sum(inner, list(vars(scheduler).get("lr_lambdas", ())))


def _describe_value(value: Any, is_job_module: IsJobModule, depth: int) -> Any:
    """Only numbers and code count. The digest of a string or a namespace could reveal a secret."""
    cls, parts = type(value), []
    if cls in (type(None), bool, int, float):
        return repr(value)
    if cls is BuiltinFunctionType and type(value.__self__) is ModuleType:
        return value.__qualname__
    if (
        cls is ModuleType
        and not is_job_module(value.__name__)
        and value.__name__ not in ("os", "sys")
    ):
        return value.__name__
    if cls is FunctionType:
        code, keywords = value.__code__, value.__kwdefaults__ or {}
        parts = [compute_function_digests(value)[0], value.__defaults__, *keywords.values()]
        with contextlib.suppress(ValueError):  # A cell is empty.
            parts += [cell.cell_contents for cell in value.__closure__ or ()]
        if is_job_module(str(value.__globals__.get("__name__"))):
            parts += [value.__globals__[n] for n in _list_names(code) if n in value.__globals__]
    elif cls is functools.partial:
        parts = [value.func, value.args, *(value.keywords[k] for k in sorted(value.keywords))]
    elif cls in (list, tuple):
        parts = value
    else:
        raise _OpaqueValueError
    if depth >= _MAX_DEPTH or len(parts) > _MAX_ITEM_COUNT:
        raise _OpaqueValueError
    names = sorted(value.keywords) if cls is functools.partial else []
    return [names, [_describe_value(part, is_job_module, depth + 1) for part in parts]]


def _list_names(code: CodeType) -> list[str]:
    nested = (_list_names(constant) for constant in code.co_consts if type(constant) is CodeType)
    return sum(nested, list(code.co_names))
