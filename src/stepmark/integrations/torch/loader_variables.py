"""Reads the variables that a loader's dataset, samplers and functions can reach.

Equal batches do not prove that a seek was complete: a generator or counter that `state_dict` omits
may first matter in the next shard or epoch. So a seek must also reproduce each variable that has
changed since the job began. A difference only selects a slower way to resume.
"""

import functools
import itertools
import random
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from types import CodeType, FunctionType, GeneratorType, MethodType
from typing import Any

import numpy as np
import torch
from torch.utils.data import IterableDataset

from stepmark.data.digests import compute_value_digest
from stepmark.worker.user_code import is_job_module

Variables = dict[str, object]
"""A summary of each variable's value, which supports ==, by path."""
_Children = Iterable[tuple[str, Any]]

_MAX_VARIABLE_COUNT = 1000
_MAX_CHILD_COUNT = 16
_MAX_ELEMENT_COUNT = 64
_SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes})
_GENERATOR_TYPES = (random.Random, np.random.Generator, np.random.RandomState, torch.Generator)
_BUFFER_TYPES = (list, deque, dict, set)
_LOCAL_SEPARATOR = "()."


class VariableMonitor:
    """Finds the variables under `roots` that have changed since its creation."""

    def __init__(self, roots: dict[str, Any], excluded: Iterable[object] = ()) -> None:
        self._roots = roots
        self._excluded = list(excluded)
        self._initial = self._read_variables(roots, lambda *_: True)
        self._initial_counters: Variables = {}
        # A stream's dict may hold pending records. One of a map-style dataset is a cache.
        self._ignores_new_keys = not isinstance(roots["dataset"], IterableDataset)

    def compute_changes(self, iterator: object = None) -> dict[str, int]:
        """Return a digest of each changed variable, and of those of the running `iterator`."""
        variables = self._read_variables(self._roots, self._follows_attribute)
        changes = {p: v for p, v in variables.items() if v != self._initial.get(p)}
        variables = self._read_variables({"iterator": iterator}, _follows_local)
        changes |= {p: v for p, v in variables.items() if v != self._initial_counters.get(p)}
        return {path: compute_value_digest(value) for path, value in changes.items()}

    def record_counters(self, iterator: object) -> None:
        """Call after the first batch. Constants such as the start offset differ after a seek."""
        variables = self._read_variables({"iterator": iterator}, _follows_local)
        self._initial_counters = {p: v for p, v in variables.items() if type(v) is int}

    def _follows_attribute(self, parent: object, path: str, child: object) -> bool:
        return not (self._ignores_new_keys and isinstance(parent, dict)) or path in self._initial

    def _read_variables(
        self, roots: dict[str, Any], follows: Callable[[object, str, object], bool]
    ) -> Variables:
        """Search breadth-first, where follows(parent, path, child) is true."""
        variables: Variables = {}
        visited = {id(value): value for value in self._excluded}
        queue = deque(roots.items())
        while queue and len(variables) < _MAX_VARIABLE_COUNT:
            path, value = queue.popleft()
            cls: type = type(value)
            if cls in _SCALAR_TYPES:
                variables[path] = value
            elif id(value) not in visited and (split := _choose_splitter(cls)):
                visited[id(value)] = value
                with suppress(Exception):  # An empty cell, a sparse tensor, a finished generator.
                    variables[path], children = split(value)
                    children = ((path + suffix, child) for suffix, child in children)
                    queue.extend(item for item in children if follows(value, *item))
        return variables


def _follows_local(parent: object, path: str, child: object) -> bool:
    """An iterator's position consists of counters, buffers, generators and other iterators."""
    if type(child) is int:
        return not isinstance(parent, _BUFFER_TYPES)
    return isinstance(child, (*_BUFFER_TYPES, *_GENERATOR_TYPES, Iterator))


@functools.cache
def _choose_splitter(cls: type) -> Callable[[Any], tuple[object, _Children]] | None:
    """Return a function that gives a value's summary and children, or None for an opaque type."""
    for classes, read in _LEAF_READERS:
        if issubclass(cls, classes):
            return lambda value: ((compute_value_digest(read(value)),), ())
    for classes, split in _SPLITTERS:
        if issubclass(cls, classes):
            return split
    package = cls.__module__.partition(".")[0]
    is_opaque = package == "stepmark" or (
        package in sys.stdlib_module_names and not cls.__name__.endswith("Namespace")
    )
    return None if is_opaque else _split_instance


def _split_sequence(items: Any) -> tuple[object, _Children]:
    head = list(itertools.islice(items, _MAX_ELEMENT_COUNT))
    if _SCALAR_TYPES.issuperset(map(type, head)):
        return (len(items), head), ()
    return (len(items),), ((f"[{i}]", item) for i, item in enumerate(head[:_MAX_CHILD_COUNT]))


def _split_dict(mapping: dict[Any, Any]) -> tuple[object, _Children]:
    items = itertools.islice(dict.items(mapping), _MAX_ELEMENT_COUNT)
    return None, ((f"[{key!r}]", value) for key, value in items if type(key) in _SCALAR_TYPES)


def _split_instance(instance: Any) -> tuple[object, _Children]:
    slots = {
        name: getattr(instance, name, None) for name in getattr(type(instance), "__slots__", ())
    }
    attributes = {**getattr(instance, "__dict__", {}), **slots, "__class__": type(instance)}
    # A Hugging Face stream keeps its state_dict here, and stops updating unused parts after a seek.
    attributes.pop("_state_dict", None)
    return None, ((f".{name}", value) for name, value in attributes.items())


def _split_class(cls: type) -> tuple[object, _Children]:
    if not is_job_module(cls.__module__):
        return None, ()
    attributes = {**vars(cls), "__bases__": cls.__bases__, "__slotnames__": None}  # Pickle's cache.
    return None, ((f".{name}", value) for name, value in attributes.items())


def _split_function(function: FunctionType) -> tuple[object, _Children]:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    values = {name: cell.cell_contents for name, cell in cells}
    if is_job_module(function.__module__):
        namespace = function.__globals__
        values |= {n: namespace[n] for n in _list_names(function.__code__) if n in namespace}
        values["__defaults__"] = function.__defaults__
    return None, ((_LOCAL_SEPARATOR + name, value) for name, value in values.items())


def _split_generator(generator: Any) -> tuple[object, _Children]:
    values = {**generator.gi_frame.f_locals, "gi_yieldfrom": generator.gi_yieldfrom}
    return None, ((_LOCAL_SEPARATOR + name, value) for name, value in values.items())


@functools.cache
def _list_names(code: CodeType) -> list[str]:
    nested = (constant for constant in code.co_consts if isinstance(constant, CodeType))
    return [*code.co_names, *itertools.chain.from_iterable(map(_list_names, nested))]


def _slice_head(array: Any) -> Any:
    return array[tuple(slice(1 if axis else _MAX_ELEMENT_COUNT) for axis in range(array.ndim))]


_LEAF_READERS: list[tuple[tuple[type, ...], Callable[[Any], object]]] = [
    ((random.Random,), lambda generator: generator.getstate()),
    ((np.random.Generator,), lambda generator: generator.bit_generator.state),
    ((np.random.RandomState,), lambda generator: generator.get_state(legacy=False)),
    ((np.random.SeedSequence,), lambda sequence: sequence.n_children_spawned),
    ((torch.Generator,), lambda generator: generator.get_state()),
    ((np.ndarray, np.generic, torch.Tensor), _slice_head),
    ((itertools.count,), repr),
    ((set,), len),
]
_SPLITTERS: list[tuple[tuple[type, ...], Callable[[Any], tuple[object, _Children]]]] = [
    ((list, tuple, deque), _split_sequence),
    ((dict,), _split_dict),
    ((type,), _split_class),
    ((FunctionType,), _split_function),
    ((GeneratorType,), _split_generator),
    ((MethodType,), lambda method: (None, [(".__self__", method.__self__)])),
    ((functools.partial,), lambda call: (None, [("", (call.func, call.args, call.keywords))])),
]
