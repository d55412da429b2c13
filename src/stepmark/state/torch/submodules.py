"""The submodules that steps add to a module or remove from it. This module imports torch.

An added one is saved as pickle would save it, by the fields that its `__getstate__` returns.
"""

from typing import Any

import torch

SubmoduleClasses = dict[str, tuple[type, list[str]]]
"""By qualified name, the class of each submodule and the keys of its children."""


def list_submodule_classes(root: torch.nn.Module) -> SubmoduleClasses:
    return {name: (type(module), _list_keys(module)) for name, module in root.named_modules()}


def _list_keys(module: torch.nn.Module) -> list[str]:
    return [key for key, _ in module._modules.items()]  # That of a ScriptModule is not iterable.


def find_changes(
    root: torch.nn.Module, initial: SubmoduleClasses
) -> tuple[dict[str, Any], dict[str, dict[str, Any]]] | None:
    """Return the added submodules, and the children of each initial one that has other children.

    Both are by qualified name. Return None if the names are unchanged, or a class has changed.
    """
    modules = dict(root.named_modules())
    added = {name: module for name, module in modules.items() if name not in initial}
    kept = {name: module for name, module in modules.items() if name in initial}
    if modules.keys() == initial.keys() or any(
        type(m) is not initial[n][0] for n, m in kept.items()
    ):
        return None
    return added, {
        name: dict(module._modules.items())
        for name, module in kept.items()
        if _list_keys(module) != initial[name][1]
    }


def read_fields(module: torch.nn.Module) -> dict[str, Any] | None:
    """Return None for a module that cannot be pickled, such as a parametrized one."""
    try:
        fields = module.__getstate__()  # type: ignore[no-untyped-call]
    except Exception:
        return None
    return fields if type(fields) is dict and "_modules" in fields else None


def attach_children(root: torch.nn.Module, children: dict[str, dict[str, Any]]) -> None:
    """`children` is the second result of `find_changes`, with the added modules as bare fields."""
    initial = dict(root.named_modules())
    for name, modules in children.items():
        initial[name]._modules.clear()
        initial[name]._modules.update(modules)
    initial_ids = set(map(id, initial.values()))
    for module in reversed(list(root.modules())):
        if id(module) not in initial_ids:
            module.__setstate__(dict(vars(module)))  # type: ignore[no-untyped-call]
