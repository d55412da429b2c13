"""The submodules that steps add to a module, move or remove. This module imports torch.

An added one is saved as pickle would save it, by the fields that its `__getstate__` returns.
"""

from collections.abc import Callable, Container
from typing import Any, NamedTuple

import torch

from stepmark.state.snapshot.paths import ADDED_PREFIX
from stepmark.state.torch.hook_tables import reserve_hook_ids

Children = list[tuple[Any, dict[str, Any]]]
"""Each initial module that has other children now, with those children by key."""
_Submodules = dict[str | None, tuple[str, Any, list[tuple[str, object]]]]
"""By origin, the initial name, class and children of each."""


class SubmoduleChanges(NamedTuple):
    names: dict[int, str]
    """By id, the initial name of each submodule, or a name with ADDED_PREFIX."""
    added: list[Any]
    """Those that no root which had them initially still holds. They are saved with all fields."""
    children: Children


class InitialSubmodules:
    def __init__(self, root: torch.nn.Module, find_path: Callable[[Any], str | None]) -> None:
        self._find_path = find_path
        self._by_origin: _Submodules = {
            find_path(module): (name, type(module), self._list_child_origins(module))
            for name, module in root.named_modules()
        }
        self._edges = _list_edges(dict(root.named_modules()))

    def find_changes(
        self,
        root: torch.nn.Module,
        initial_roots: dict[str | None, "InitialSubmodules"],
        list_roots: Callable[[], list[Any]],
    ) -> SubmoduleChanges | None:
        """Return None if the layout is unchanged, or if a restore could not repeat the changes.

        In an unchanged layout, a restore loads each module into the initial one at its position.
        That is wrong if another root holds either of the two, so it counts as a change.

        Args:
            initial_roots: By origin, the instance of each module of the initial state.
            list_roots: Returns the objects with `state_dict` that the state holds now.
        """
        if None in self._by_origin:
            return None
        modules, shared = dict(root.named_modules()), _Submodules()
        positions = {(self._find_path(module), name) for name, module in modules.items()}
        positions ^= {(origin, name) for origin, (name, *_) in self._by_origin.items()}
        origins = {origin for origin, _ in positions}  # Of the moved, added and removed ones.
        others = (each for each in initial_roots.values() if each is not self)
        if origins and any(each._by_origin.keys() & origins for each in others):
            for other_root in list_roots():
                if (other := initial_roots.get(self._find_path(other_root), self)) is not self:
                    shared |= other._select_kept_submodules(other_root)
        if _list_edges(modules) == self._edges and origins.isdisjoint(shared):
            return None
        changes, known = SubmoduleChanges({}, [], []), shared | self._by_origin
        for name, module in modules.items():
            changes.names[id(module)] = ADDED_PREFIX + name
            if (origin := self._find_path(module)) not in known:
                changes.added.append(module)
                continue
            initial_name, cls, child_origins = known[origin]
            if cls is not type(module):
                return None
            if origin in self._by_origin:
                changes.names[id(module)] = initial_name
            if self._list_child_origins(module) != child_origins:
                changes.children.append((module, dict(module._modules.items())))
        return changes

    def _select_kept_submodules(self, root: torch.nn.Module) -> _Submodules:
        origins = self._by_origin.keys() & set(map(self._find_path, root.modules())) - {None}
        return {origin: self._by_origin[origin] for origin in origins}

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


def attach_children(root: torch.nn.Module, children: Children, built_ids: Container[int]) -> None:
    """The added modules, which are among `built_ids`, have only their fields so far."""
    initial_ids = set(map(id, root.modules()))
    for parent, modules in children:
        parent._modules.clear()
        parent._modules.update(modules)
    for module in reversed(list(root.modules())):
        if id(module) in built_ids and id(module) not in initial_ids:
            module.__setstate__(dict(vars(module)))  # type: ignore[no-untyped-call]
            reserve_hook_ids(module)
