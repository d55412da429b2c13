"""The classes, hooks and functions of modules, tensors, optimizers and schedulers.

A snapshot cannot hold code. It describes what the loop has changed, so that a resume can check it.
"""

import functools
import gc
import types
from collections.abc import Iterable
from typing import Any

import xxhash

from stepmark.errors import MismatchError
from stepmark.state.codec.instances import get_class_name

_HOOK_NAMES = (
    *("_forward_hooks", "_forward_pre_hooks", "_backward_hooks", "_backward_pre_hooks"),
    *("_optimizer_step_pre_hooks", "_optimizer_step_post_hooks"),
)
# The first pass of a `transformers` model with output_hidden_states installs this hook.
_ON_DEMAND_HOOK_NAME = "output_capturing_hook"
_RELEASE_ADVICE = (
    ". If release 0.4.0 or an earlier one wrote the checkpoint, and a step has only frozen the "
    "tensor, pass --allow-change release"
)
_FUNCTION_TYPES = (types.FunctionType, types.BuiltinFunctionType, functools.partial)


def list_hooks(owner: Any) -> list[Any]:
    if hasattr(type(owner), "_post_accumulate_grad_hooks"):
        tables = [owner._backward_hooks, owner._post_accumulate_grad_hooks]
    else:
        tables = list(map(getattr(owner, "__dict__", {}).get, _HOOK_NAMES))
    if not any(tables):
        return []
    hooks = [hook for table in tables if table for hook in table.values()]
    return [hook for hook in hooks if not is_on_demand_hook(hook)]


def is_on_demand_hook(hook: Any) -> bool:
    return getattr(hook, "__name__", None) == _ON_DEMAND_HOOK_NAME


def list_callables(owners: dict[str, Any]) -> dict[str, list[Any]]:
    """Return the code of each object, by key path. A tensor without hooks has no entry."""
    found = {}
    for path, owner in owners.items():
        cls, callables = type(owner), list_hooks(owner)
        if hasattr(cls, "state_dict"):
            callables.insert(0, cls)
            # The attribute table of a module or optimizer refers to its functions.
            if not hasattr(cls, "zero_grad"):
                for field in getattr(owner, "__dict__", {}).values():
                    items = field if type(field) in (list, tuple) else [field]
                    callables += [item for item in items if type(item) in _FUNCTION_TYPES]
        if callables:
            found[path] = callables
    return found


def describe_callables(callables: dict[str, list[Any]]) -> dict[str, str]:
    return {path: ", ".join(map(_describe_callable, items)) for path, items in callables.items()}


def list_unverified_paths(
    current: dict[str, list[Any]], initial: dict[str, list[Any]]
) -> list[str]:
    """Return the key paths with a new callable that holds more than its description covers."""
    initial_ids = {id(item) for items in initial.values() for item in items}
    return [
        path
        for path, items in current.items()
        if not all(id(item) in initial_ids or _is_described(item) for item in items)
    ]


def _is_described(value: Any) -> bool:
    if type(value) is functools.partial:
        held = [*value.args, *value.keywords.values()]
        return _is_described(value.func) and len(_select_scalars(held)) == len(held)
    if type(value) is types.BuiltinFunctionType:
        return type(value.__self__) in (types.ModuleType, type(None))
    if type(value) is not types.FunctionType:
        return issubclass(type(value), type)
    held = [*gc.get_referents(*value.__closure__ or ()), *(value.__defaults__ or ())]
    return not value.__kwdefaults__ and len(_select_scalars(held)) == len(held)


def check_callables(
    saved: dict[str, str], owners: dict[str, Any], is_release_accepted: bool
) -> None:
    """Snapshots up to release 0.4.0 describe every frozen tensor as one without hooks."""
    current = describe_callables(list_callables(owners))
    for path, description in saved.items():
        is_ambiguous = not (description or getattr(owners.get(path), "requires_grad", True))
        if current.get(path, "") != description and not (is_ambiguous and is_release_accepted):
            message = describe_change(path, description, current.get(path))
            raise MismatchError(message + _RELEASE_ADVICE * is_ambiguous)


def describe_change(path: str, saved: str, initial: str | None) -> str:
    return (
        f"the class, hooks or functions of {path!r} changed after the first step, which a resume "
        f"cannot repeat. The checkpoint has: {saved or 'no hook'}. The new process has: "
        f"{initial or 'no hook'}. Set them up before the loop, and let a value in the state "
        "switch between them, or repeat the change in the first step after a resume"
    )


def _describe_callable(value: Any) -> str:
    if type(value) is functools.partial:
        arguments = _select_scalars([*value.args, *value.keywords.values()])
        return f"{_describe_callable(value.func)}{arguments}"
    if type(value) is not types.FunctionType:
        return getattr(value, "__qualname__", None) or get_class_name(type(value))
    code = value.__code__
    cells = gc.get_referents(*value.__closure__ or ())
    scalars = _select_scalars(
        [*code.co_consts, *code.co_names, *cells, *(value.__defaults__ or ())]
    )
    digest = xxhash.xxh32_hexdigest(code.co_code + ascii(scalars).encode())
    return f"function {value.__name__} with digest {digest}"


def _select_scalars(values: Iterable[Any]) -> list[Any]:
    return [value for value in values if type(value) in (bool, int, float, str)]
