"""Finds the values that the functions of a LambdaLR can read, without calling them."""

import contextlib
import functools
import itertools
from collections import deque
from collections.abc import Container
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from stepmark.state.codec.containers import compute_sort_key
from stepmark.state.codec.instances import get_fields, is_immutable
from stepmark.state.snapshot.fingerprints import JobContext
from stepmark.state.snapshot.outlines import hash_scalar
from stepmark.state.variables.exemptions import is_clock_reading

_MAX_ITEM_COUNT = 1000
_COLLECTIONS = (tuple, list, deque, set, frozenset)
_CHILD_ATTRIBUTES: dict[type, tuple[str, ...]] = {
    MethodType: ("__func__", "__self__"),
    type(len): ("__self__",),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget",),
}


class ScheduleInputs:
    """An attribute or a string key counts only if a reachable function or string names it.

    Attributes:
        digest: Of the reachable code and scalars.
        is_mutable: Whether a step may have changed an input since the functions' last call.
        is_opaque: Whether such a change may leave `digest` as it is.
    """

    def __init__(self, functions: list[Any], state_ids: Container[int], job: JobContext) -> None:
        self._state_ids, self._job = state_ids, job
        self._names, name_count = {"__call__", "__wrapped__"}, 0
        while name_count < len(self._names):
            name_count = len(self._names)
            self._visit_values(list(functions))

    def _visit_values(self, pending: list[Any]) -> None:
        self.is_mutable = self.is_opaque = False
        scalars, visited_ids = [], set()
        for value in pending:
            if is_immutable(value):
                scalars.append("" if is_clock_reading(value) else ascii(compute_sort_key(value)))
            elif id(value) not in visited_ids:
                visited_ids.add(id(value))
                pending += (children := self._list_children(value))
                if id(value) in self._state_ids:
                    self.is_mutable = True
                    self.is_opaque |= not children  # It is a tensor or a generator, for example.
        self.digest = hash_scalar(scalars).value
        for name in self._job.declarations.names:
            self.is_opaque |= name.replace("/", ".").rpartition(".")[2] in self._names
        reads_input = not visited_ids.isdisjoint(map(id, self._job.list_verified_objects()))
        self.is_mutable |= self.is_opaque or reads_input

    def _list_children(self, value: Any) -> list[Any]:
        cls = type(value)
        if cls is FunctionType:
            children = self._list_function_inputs(value)
        elif cls is CodeType:
            self._names.update(value.co_names, value.co_freevars)
            children = [value.co_code, *value.co_names, *value.co_consts]
        elif cls is functools.partial:
            children = [value.func, *value.args, *value.keywords.values()]
        elif cls in _CHILD_ATTRIBUTES:
            children = [getattr(value, name) for name in _CHILD_ATTRIBUTES[cls]]
        elif cls is ModuleType and not self._job.is_job_module(value.__name__):
            children = []
        else:
            children = [*self._list_items(value), *self._list_attributes(value)]
        self._names.update(child for child in children if type(child) is str)
        return children

    def _list_function_inputs(self, function: FunctionType) -> list[Any]:
        variables = []
        if self._job.is_job_module(function.__globals__.get("__name__", "")):
            variables = self._select_named(function.__globals__)
        for cell in function.__closure__ or ():
            with contextlib.suppress(
                ValueError
            ):  # The cell is empty, so a call that reads it fails.
                variables.append(cell.cell_contents)
        if self._job.declarations.covers_all:
            self.is_opaque |= not all(callable(v) or type(v) is ModuleType for v in variables)
        defaults = [function.__defaults__, *(function.__kwdefaults__ or {}).values()]
        return [function.__code__, *defaults, *variables]

    def _list_items(self, value: Any) -> list[Any]:
        """It uses the methods of the built-in class, because an override may have side effects."""
        base: Any = next((c for c in (dict, *_COLLECTIONS) if issubclass(type(value), c)), None)
        if base is None:
            return []
        items = base.values(value) if base is dict else base.__iter__(value)
        named = base is dict and self._select_named(value)
        return named or [base.__len__(value), *itertools.islice(items, _MAX_ITEM_COUNT)]

    def _list_attributes(self, value: Any) -> list[Any]:
        is_class = issubclass(type(value), type)
        namespaces = [dict(vars(base)) for base in (value if is_class else type(value)).__mro__]
        methods = [item for namespace in namespaces for item in self._select_named(namespace)]
        fields = {}
        with contextlib.suppress(Exception):  # The read of an empty slot calls `__getattr__`.
            fields = vars(value) if type(value) is ModuleType else get_fields(value)
        # A method in C reads data that is unreachable from here.
        methods = [item for item in methods if not type(item).__name__.endswith("_descriptor")]
        return [*self._select_named(fields), *methods]

    def _select_named(self, namespace: dict[Any, Any]) -> list[Any]:
        names = sorted(dict.keys(namespace) & self._names)
        return [dict.__getitem__(namespace, name) for name in names]
