"""Compares the functions of each LambdaLR with those that computed a checkpoint's rates.

One that has another digest, or none, must give the saved rate. It may draw or count, so only a
child process calls it.
"""

import contextlib
import functools
import mmap
import os
import signal
import warnings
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
_CALL_TIMEOUT_SECONDS = 30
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


def check_schedules(
    saved: dict[str, int | None], initial: dict[str, int | None], objects: dict[str, Any]
) -> None:
    """Call it after a changed program's restore. A checkpoint of release 0.5.0 has no digests."""
    for origin, digest in initial.items():
        is_unchanged = digest is not None and digest == saved.get(origin)
        if not (is_unchanged or _evaluate_in_child(_has_saved_rates, objects[origin])):
            raise MismatchError(
                f"after the change of the arguments or code, the function of the scheduler at "
                f"state key {origin!r} does not give the saved learning rates, which apply until "
                "the next scheduler.step(). Assign each group's lr inside the loop if they should "
                f"not, and add --allow-change {STATE_CHANGE}"
            )


def _has_saved_rates(scheduler: Any) -> bool:
    """A part of a SequentialLR that has not begun has the rates of epoch 0."""
    from torch.optim.lr_scheduler import LambdaLR

    if "lr_lambdas" not in vars(scheduler):
        return all(map(_has_saved_rates, vars(scheduler).get("_schedulers", ())))
    epoch = max(scheduler.last_epoch, 0)
    entries = zip(scheduler.base_lrs, scheduler.lr_lambdas, scheduler._last_lr, strict=True)
    return type(scheduler).get_lr is LambdaLR.get_lr and all(
        base_rate * function(epoch) == saved_rate for base_rate, function, saved_rate in entries
    )


def _evaluate_in_child(predicate: Callable[[Any], bool], value: Any) -> bool:
    """An exception or a timeout counts as False."""
    import torch

    result = mmap.mmap(-1, 1)  # A job that ignores SIGCHLD gets no exit status.
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # About threads.
        process_id = os.fork()
    if process_id == 0:
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(_CALL_TIMEOUT_SECONDS)
            torch.set_num_threads(1)  # OpenMP would wait for the parent's threads.
            result[0] = int(predicate(value))
        finally:
            os._exit(0)
    with contextlib.suppress(ChildProcessError):
        os.waitpid(process_id, 0)
    return result[0] == 1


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
