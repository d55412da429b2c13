"""The data loaders over which a step iterates, and what a new process cannot give them.

A DataLoader draws a seed from PyTorch's global generator when it creates an iterator. With
`persistent_workers` only its first pass does. A StatefulDataLoader whose state_dict was called, as
Accelerate does, has created the iterator of its first pass already. After load_state_dict, its
first pass begins at the loaded position.
"""

import gc
import math
import sys
import weakref
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from types import FunctionType, MethodType, ModuleType
from typing import Any

from stepmark.state.codec.generators import GENERATORS, get_global_states, set_global_states
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.owners import is_library_loader
from stepmark.state.variables.declarations import ORDER_SUFFIX, PASS_SUFFIX, PROCESSES_SUFFIX
from stepmark.state.variables.exemptions import is_exempt_class

_COMPONENT_NAMES = ("sampler", "batch_sampler", "dataset", "collate_fn")
_MAX_MIXED_ITEMS = 256
"""A larger container holds records, unless its first item is a loader."""
_resumed_loaders: weakref.WeakSet[Any] = weakref.WeakSet()
"""Their first pass ran in an earlier process."""


def find_loaders(
    roots: Iterable[tuple[str, object]], excluded: Iterable[object], limit: float = math.inf
) -> dict[str, Any]:
    """Return the loaders that the named `roots` reach, by path, among about `limit` objects."""
    if (module := sys.modules.get("torch.utils.data")) is None:
        return {}
    loaders, pending = {}, deque(roots)
    visited = {id(value): value for value in excluded}
    while pending:
        path, value = pending.popleft()
        cls = type(value)
        if id(value) in visited or issubclass(cls, (type, ModuleType, module.Dataset)):
            continue
        visited[id(value)] = value
        if issubclass(cls, module.DataLoader) and "_iterator" in vars(value):
            loaders[path] = value
        elif len(visited) + len(pending) < limit:  # This includes Accelerate's wrapper of a loader.
            children = list_children(value, module.DataLoader)
            pending += ((f"{path}.{name}", child) for name, child in children)
    return loaders


def list_children(value: Any, loader_class: type) -> Iterable[tuple[object, object]]:
    cls: Any = type(value)
    if issubclass(cls, dict | list | tuple):
        items = value.values() if issubclass(cls, dict) else value
        if len(items) > _MAX_MIXED_ITEMS and not issubclass(type(next(iter(items))), loader_class):
            return ()
        return enumerate(list(items))
    if cls is FunctionType:
        return enumerate([value.__defaults__, *gc.get_referents(*(value.__closure__ or ()))])
    if cls is MethodType:
        return [("__self__", value.__self__)]
    if cls is partial:
        return enumerate([value.func, value.args, value.keywords])
    state: Any = None if is_exempt_class(cls) else object.__getstate__(value)
    parts = state if isinstance(state, tuple) else [state]  # The instance's dict, and its slots.
    return [item for part in parts if part for item in list(part.items())]


def list_unsaved_names(
    loaders: dict[str, Any], graph: Graph, origins: Origins, verified: Iterable[object]
) -> Iterator[str]:
    """`loaders` are named by their structure, because their first pass may come hours later."""
    verified_ids = set(map(id, verified))
    for path, loader in loaders.items():
        # Accelerate's wrapper passes its own count of passes to set_epoch.
        name = path.removesuffix(".base_dataloader")
        sources = _list_generators(loader, *GENERATORS.values())
        is_counted = name != path and any(hasattr(c, "set_epoch") for c in _list_components(loader))
        if is_counted or any(i not in graph.references for i in {*map(id, sources)} - verified_ids):
            yield name + ORDER_SUFFIX
        if loader.persistent_workers:
            yield name + PROCESSES_SUFFIX
    for loader in filter(is_library_loader, (o.root for o in graph.owners if o.is_object)):
        if id(loader) not in verified_ids and not _is_between_passes(loader):
            yield f"state/{origins.find_path(loader)}{PASS_SUFFIX}"


def _is_between_passes(loader: Any) -> bool:
    """Only a StatefulDataLoader shows it."""
    if not hasattr(loader, "next_iter_state"):
        return False
    return (iterator := loader._iterator) is None or iterator._finished or not iterator._num_yielded


def list_started_loaders(loaders: dict[str, Any]) -> list[str]:
    return [path for path, loader in loaders.items() if _has_started(loader)]


def start_loaders(loaders: dict[str, Any], paths: Collection[str]) -> None:
    """Begin the first pass of the loaders at `paths`, without a draw from the job's generators."""
    for path, loader in loaders.items():
        if path not in paths or _has_started(loader):
            continue
        _resumed_loaders.add(loader)
        if hasattr(loader, "next_iter_state"):
            loader.next_iter_state = None
        if loader.persistent_workers or loader._iterator is not None:
            states = get_global_states()
            own_states = [(other, other.get_state()) for other in _list_generators(loader)]
            if loader._iterator is None:
                _create_idle_iterator(loader)
            else:  # A StatefulDataLoader has its iterator.
                iter(loader)
            set_global_states(states)
            for generator, state in own_states:
                generator.set_state(state)


def _create_idle_iterator(loader: Any) -> None:
    """Start the worker processes without the sampler, which may change objects of the state."""
    name = "sampler" if loader.batch_sampler is None else "batch_sampler"
    attributes = vars(loader)  # DataLoader.__setattr__ refuses both names.
    sampler, attributes[name] = attributes[name], ()
    try:
        loader._iterator = loader._get_iterator()
    finally:
        attributes[name] = sampler
    loader._iterator._index_sampler = loader._index_sampler


def _list_components(loader: Any) -> list[Any]:
    components = {id(loader): loader}
    for component in (pending := [loader]):  # It grows.
        inner = (getattr(component, name, None) for name in _COMPONENT_NAMES)
        pending += (components.setdefault(id(c), c) for c in inner if id(c) not in components)
    return pending


def _list_generators(loader: Any, *other_classes: type) -> list[Any]:
    """They may be objects of the state, which the restore has set."""
    torch = sys.modules["torch"]
    classes = (torch.Generator, *other_classes)
    values = (v for c in _list_components(loader) for v in getattr(c, "__dict__", {}).values())
    return [v for v in values if issubclass(type(v), classes) and v is not torch.default_generator]


def _has_started(loader: Any) -> bool:
    is_unused = getattr(loader, "_initial_iter_for_state_dict", False)
    return loader in _resumed_loaders or (loader._iterator is not None and not is_unused)
