"""The submodules that steps add to a module, move or remove. This module imports torch.

An added one is saved as pickle would save it, by the fields that its `__getstate__` returns.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import torch

from stepmark.state.torch.hook_tables import reserve_hook_ids

Children = list[tuple[Any, dict[str, Any]]]
"""Each initial module that has other children now, with those children by key."""


class SubmoduleChanges(NamedTuple):
    names: dict[int, str]
    """By id, the initial name of each submodule, or a name that no initial one has."""
    added: list[Any]
    children: Children


class InitialSubmodules:
    def __init__(self, root: torch.nn.Module, find_path: Callable[[Any], str | None]) -> None:
        self._find_path = find_path
        self._by_origin = {
            find_path(module): (name, type(module), self._list_child_origins(module))
            for name, module in root.named_modules()
        }
        self._edges = _list_edges(dict(root.named_modules()))

    def find_changes(self, root: torch.nn.Module) -> SubmoduleChanges | None:
        """Return None if the layout is unchanged, or if a restore could not repeat the changes."""
        modules = dict(root.named_modules())
        if _list_edges(modules) == self._edges or None in self._by_origin:
            return None
        changes = SubmoduleChanges({}, [], [])
        for name, module in modules.items():
            if (origin := self._find_path(module)) is None:
                changes.names[id(module)] = f"<added>{name}"
                changes.added.append(module)
                continue
            initial_name, cls, child_origins = self._by_origin.get(origin, ("", None, []))
            if cls is not type(module):
                return None
            changes.names[id(module)] = initial_name
            if self._list_child_origins(module) != child_origins:
                changes.children.append((module, dict(module._modules.items())))
        return changes

    def _list_child_origins(self, module: torch.nn.Module) -> list[tuple[str, object]]:
        return [
            (key, child is not None and self._find_path(child))
            for key, child in module._modules.items()
        ]


def _list_edges(modules: dict[str, Any]) -> list[tuple[str, str, str | None]]:
    """Return the parent's name, the key and the child's name. A repeated child has only one."""
    names = {id(module): name for name, module in modules.items()}
    return [
        (name, key, names.get(id(child)))
        for name, module in modules.items()
        for key, child in module._modules.items()
    ]


def read_fields(module: torch.nn.Module) -> dict[str, Any] | None:
    """Return None for a module that cannot be pickled, such as a parametrized one."""
    try:
        fields = module.__getstate__()  # type: ignore[no-untyped-call]
    except Exception:
        return None
    return fields if type(fields) is dict and "_modules" in fields else None


def attach_children(root: torch.nn.Module, children: Children) -> None:
    """The added modules have only their fields so far."""
    initial_ids = set(map(id, root.modules()))
    for parent, modules in children:
        parent._modules.clear()
        parent._modules.update(modules)
    for module in reversed(list(root.modules())):
        if id(module) not in initial_ids:
            module.__setstate__(dict(vars(module)))  # type: ignore[no-untyped-call]
            reserve_hook_ids(module)
