"""Data loaders outside the state whose next pass depends on their earlier ones.

A DataLoader draws a seed from PyTorch's global generator when it creates an iterator. With
`persistent_workers` only its first pass does. A StatefulDataLoader whose state_dict was called, as
Accelerate does, has created the iterator of its first pass already. After load_state_dict, its
first pass begins at the loaded position.

A shuffled loader may also have a generator of its own, and Accelerate counts a loader's passes.
"""

import gc
import sys
from collections import deque
from collections.abc import Collection, Iterable
from functools import partial
from types import FunctionType, MethodType, ModuleType
from typing import Any

from stepmark.state.codec.generators import get_global_states, set_global_states
from stepmark.state.codec.instances import get_package
from stepmark.state.variables.exemptions import is_exempt_class

_MAX_MIXED_ITEMS = 256
"""A larger container holds records, unless its first item is a loader."""
_PASS_NAMES = ("_iterator", "_initial_iter_for_state_dict", "next_iter_state")
"""The attributes of a loader that the start of a pass changes."""


class DeclaredLoaders:
    """The loaders that the named `roots` reach. The resume restores the `excluded` objects."""

    def __init__(self, roots: Iterable[tuple[str, object]], excluded: Collection[object]) -> None:
        self._loaders, self._wrappers = _find_loaders(roots, excluded)
        excluded_ids = set(map(id, excluded))
        self._generators = {
            f"{path}.{name}": generator
            for path, loader in self._loaders.items()
            for name, generator in _find_generators(loader).items()
            if id(generator) not in excluded_ids
        }
        self._initial_values = self._read_values()
        self._resumed_paths: set[str] = set()
        """Their first pass ran in an earlier process."""
        self._assumptions: list[tuple[str, dict[str, object], object]] = []
        """Of `assume_started`: a loader's path, earlier attributes, and sampler's iterator."""

    def list_started_paths(self) -> list[str]:
        return [path for path in self._loaders if self._has_started(path)]

    def list_changed_values(self) -> dict[str, bytes | int]:
        """Return, by path, the generators' states and the pass counts that the loop has changed."""
        initial = self._initial_values
        return {
            path: value for path, value in self._read_values().items() if value != initial[path]
        }

    def list_first_pass_paths(self) -> list[str]:
        """Return the loaders whose next pass is the first, and draws unlike the later ones."""
        return [
            path
            for path, loader in self._loaders.items()
            if not self._has_started(path) and _has_special_first_pass(loader)
        ]

    def restore_passes(
        self, started_paths: Collection[str], values: dict[str, bytes | int]
    ) -> None:
        """Take the results of `list_started_paths` and `list_changed_values`."""
        for path, loader in self._loaders.items():
            if path in started_paths and not self._has_started(path):
                self._resumed_paths.add(path)
                _start_loader(loader)
        for path, value in values.items():
            if isinstance(value, bytes) and path in self._generators:
                torch = sys.modules["torch"]
                state = torch.frombuffer(bytearray(value), dtype=torch.uint8)
                self._generators[path].set_state(state)
            elif path in self._wrappers:
                self._wrappers[path].iteration = value

    def assume_started(self) -> None:
        """Treat each loader as started, until `reset_unused_loaders`."""
        for path in self.list_first_pass_paths():
            loader = self._loaders[path]
            initial = {name: value for name, value in vars(loader).items() if name in _PASS_NAMES}
            self.restore_passes([path], {})
            self._assumptions.append((path, initial, loader._iterator._sampler_iter))

    def reset_unused_loaders(self) -> None:
        """Undo `assume_started` for the loaders that have begun no pass since."""
        while self._assumptions:
            path, initial, sampler_iterator = self._assumptions.pop()
            loader = self._loaders[path]
            if getattr(loader._iterator, "_sampler_iter", None) is sampler_iterator:
                self._resumed_paths.remove(path)
                if initial["_iterator"] is None:
                    loader._iterator._shutdown_workers()
                vars(loader).update(initial)

    def _has_started(self, path: str) -> bool:
        loader = self._loaders[path]
        is_unused = getattr(loader, "_initial_iter_for_state_dict", False)
        return path in self._resumed_paths or (loader._iterator is not None and not is_unused)

    def _read_values(self) -> dict[str, bytes | int]:
        states = {p: each.get_state().numpy().tobytes() for p, each in self._generators.items()}
        return states | {path: int(wrapper.iteration) for path, wrapper in self._wrappers.items()}


def _find_loaders(
    roots: Iterable[tuple[str, object]], excluded: Iterable[object]
) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the loaders and Accelerate's wrappers of loaders, by path."""
    if (module := sys.modules.get("torch.utils.data")) is None:
        return {}, {}
    loaders, wrappers, pending = {}, {}, deque(roots)
    visited = {id(value): value for value in excluded}
    while pending:
        path, value = pending.popleft()
        cls = type(value)
        if id(value) in visited or issubclass(cls, (type, ModuleType, module.Dataset)):
            continue
        visited[id(value)] = value
        if issubclass(cls, module.DataLoader) and "_iterator" in vars(value):
            loaders[path] = value
        else:
            if get_package(cls) == "accelerate" and "iteration" in getattr(value, "__dict__", ()):
                wrappers[path] = value
            children = _list_children(value, module.DataLoader)
            pending += ((f"{path}.{name}", child) for name, child in children)
    return loaders, wrappers


def _list_children(value: Any, loader_class: type) -> Iterable[tuple[object, object]]:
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


def _has_special_first_pass(loader: Any) -> bool:
    return loader.persistent_workers or loader._iterator is not None


def _start_loader(loader: Any) -> None:
    """Begin its first pass, without a draw from the job's generators."""
    if hasattr(loader, "next_iter_state"):
        loader.next_iter_state = None
    if _has_special_first_pass(loader):
        states = get_global_states()
        own_states = [(other, other.get_state()) for other in _find_generators(loader).values()]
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


def _find_generators(loader: Any) -> dict[str, Any]:
    """Return those of the loader and its nested samplers by path, except for the global one."""
    torch, generators, owners = sys.modules["torch"], {}, [("", loader)]
    for prefix, owner in owners:
        generator = getattr(owner, "generator", None)
        if isinstance(generator, torch.Generator) and generator is not torch.default_generator:
            generators[f"{prefix}generator"] = generator
        for name in ("sampler", "batch_sampler"):
            sampler = getattr(owner, name, None)
            if sampler is not None and all(sampler is not other for _, other in owners):
                owners.append((f"{prefix}{name}.", sampler))
    return generators
