"""Tells whether a change of code or arguments has reached the function of a GeneratedDataset.

The digest covers the job's functions that it can call, and the values that they name. Of an object,
module or dict of settings, only the named entries count: `args.seed`, but not `args.epochs`.
"""

import copy
import dis
import gc
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cache, partial
from itertools import islice
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
import xxhash

from stepmark.data.array_samples import compute_sample_digest
from stepmark.data.digests import compute_value_digest
from stepmark.data.layout import divide_up
from stepmark.encoding import is_library_instance
from stepmark.state.codec.containers import compute_sort_key
from stepmark.state.codec.instances import get_class_name, get_fields, get_package, is_immutable
from stepmark.state.variables.scopes import read_class_attributes

_MAX_ARRAY_BYTES = 2**20
_MAX_ITEM_COUNT = 1024
_MAX_VALUE_COUNT = 50_000
_RUN_ROWS = 128
_TABLE_TYPES = (
    ("pandas", "DataFrame", "Series", "Index"),
    ("polars", "DataFrame", "Series"),
    ("pyarrow", "Table", "RecordBatch", "Array", "ChunkedArray"),
)
_OBJECT_TABLE_TYPES = (
    ("numpy", "ndarray"),
    ("pandas.api.extensions", "ExtensionArray"),
    ("datasets", "Dataset"),
)


def compute_function_digests(
    functions: Iterable[object], is_job_module: Callable[[str], bool]
) -> list[int]:
    """Return the digest to store, and then that without object tables, as in older checkpoints.

    They are equal in all processes, unless such a value depends on the process. The elements of
    object tables have their own `_MAX_VALUE_COUNT`, so that they displace no other value.
    """
    reader = _ValueReader(is_job_module)
    digest = reader.compute_digest(list(functions))
    if not reader.object_tables:
        return [digest]
    reader.reads_object_tables = True
    return [reader.compute_digest([digest, *reader.object_tables.values()]), digest]


class _ValueReader:
    def __init__(self, is_job_module: Callable[[str], bool]) -> None:
        self.names = {"__call__", "__getitem__", "__wrapped__", "__bases__"}
        """The identifiers and strings in the code that has been read."""
        self.object_tables: dict[int, object] = {}
        """By id, the tables that were found while `reads_object_tables` was false."""
        self.reads_object_tables = False
        self._is_job_module = cache(is_job_module)

    def compute_digest(self, roots: list[object]) -> int:
        while True:  # A function that is found later may name an attribute of an earlier object.
            name_count = len(self.names)
            descriptions = list(islice(self.describe_values(roots), _MAX_VALUE_COUNT))
            if len(self.names) == name_count:
                return xxhash.xxh3_64_intdigest(ascii(descriptions).encode())

    def describe_values(self, roots: list[object]) -> Iterator[object]:
        pending, visited = deque[Any](roots), dict[int, object]()
        while pending:
            cls = type(value := pending.popleft())
            if cls in (str, bytes):
                yield value[:: 1 + len(value) // _MAX_ARRAY_BYTES]
            elif is_immutable(value) and not issubclass(cls, type):
                yield compute_sort_key(value)
            # Whether the compiler shares equal constants depends on the rest of the module.
            elif cls in (tuple, frozenset) or id(value) not in visited:
                visited[id(value)] = value
                try:
                    description, children = self._split_value(value)
                except Exception:  # Such as a parameter of a lazy module, which has no size yet.
                    description, children = get_class_name(cls), ()
                yield description
                pending += children

    def _split_value(self, value: Any) -> tuple[object, Iterable[object]]:
        cls = type(value)
        if cls is CodeType:
            self.names.update(value.co_names, (c for c in value.co_consts if type(c) is str))
            return (value.co_code, value.co_names), value.co_consts
        if cls is FunctionType:
            return self._split_function(value)
        if cls is MethodType:
            return "method", (value.__func__, value.__self__)
        if cls in (staticmethod, classmethod, property):
            return cls.__name__, [value.fget if cls is property else value.__func__]
        if issubclass(cls, partial):
            return sorted(value.keywords), (value.func, value.args, *value.keywords.values())
        if issubclass(cls, np.ndarray) and not value.dtype.hasobject:
            return compute_sample_digest(value, _MAX_ARRAY_BYTES), ()
        if is_library_instance(value, "torch", "Tensor"):
            return (str(value.shape), _compute_tensor_digest(value)), ()
        if any(is_library_instance(value, *names) for names in _OBJECT_TABLE_TYPES):
            if self.reads_object_tables:
                return _split_object_table(value)
            self.object_tables[id(value)] = value
        if any(is_library_instance(value, *names) for names in _TABLE_TYPES):
            return (len(value), compute_value_digest(_sample_table(value))), ()
        if issubclass(cls, dict):
            items = list(islice(dict.items(value), _MAX_ITEM_COUNT))
            return "dict", [i for i in items if type(i[0]) is str and i[0] in self.names] or items
        if issubclass(cls, tuple) and hasattr(cls, "_fields"):
            return self._select_fields(dict(zip(value._fields, value, strict=True)))
        if cls in (list, tuple):
            return len(value), value[:: 1 + len(value) // _MAX_ITEM_COUNT]
        if cls in (set, frozenset):
            return compute_sort_key(frozenset(filter(is_immutable, value))), ()
        if issubclass(cls, range | np.dtype):
            return str(value), ()
        if issubclass(cls, type):
            if self._is_job_module(str(value.__module__)):
                return self._select_fields(read_class_attributes(value))
            return get_class_name(value), ()
        if issubclass(cls, ModuleType):
            is_own = self._is_job_module(value.__name__)
            return self._select_fields(vars(value)) if is_own else (value.__name__, ())
        if get_package(cls) == "stepmark" and not self._is_job_module(cls.__module__):
            return get_class_name(cls), ()
        names, fields = self._select_fields(get_fields(value))
        return names, (cls, *fields)

    def _split_function(self, function: FunctionType) -> tuple[object, Iterable[object]]:
        """A library's function may be a decorator's wrapper around one of the job."""
        if not self._is_job_module(str(function.__globals__.get("__name__"))):
            return function.__qualname__, self._select_fields(vars(function))[1]
        code, namespace = function.__code__, function.__globals__
        if code.co_consts[:1] == (function.__doc__ or "",):
            code = code.replace(co_consts=("", *code.co_consts[1:]))
        cells = gc.get_referents(*function.__closure__ or ())
        variables = [namespace[name] for name in _list_global_names(code) if name in namespace]
        defaults = (function.__defaults__, *(function.__kwdefaults__ or {}).values())
        return "function", (code, *defaults, *cells, *variables)

    def _select_fields(self, fields: Mapping[str, Any]) -> tuple[object, Iterable[object]]:
        names = sorted(self.names.intersection(fields))
        return names, [fields[name] for name in names]


def _split_object_table(table: Any) -> tuple[object, Iterable[object]]:
    if is_library_instance(table, "datasets", "Dataset"):
        stored = copy.copy(table)
        stored.set_format("arrow")  # It runs no transform, and decodes no image.
        return (len(table), compute_value_digest(_sample_table(stored))), ()
    elements = np.asarray(table).flat if isinstance(table, np.ndarray) else table
    return table.shape, elements[:: 1 + table.size // _MAX_ITEM_COUNT].tolist()


def _compute_tensor_digest(tensor: Any) -> int | None:
    """Return None for a large tensor that NumPy cannot view, such as a sparse one."""
    item_bytes, torch = tensor.element_size(), sys.modules["torch"]
    if tensor.numel() * item_bytes <= _MAX_ARRAY_BYTES:
        return compute_value_digest(tensor)
    if tensor.is_quantized:
        return None
    dtype = {1: torch.int8, 2: torch.int16}.get(item_bytes, tensor.dtype)  # For float8 and bfloat16
    with suppress(Exception):
        return compute_sample_digest(np.from_dlpack(tensor.detach().view(dtype)), _MAX_ARRAY_BYTES)
    return None


def _sample_table(table: Any) -> list[object]:
    """Return evenly spaced runs of rows. A slice with a step would copy a chunked Arrow column."""
    rows = table.iloc if is_library_instance(table, "pandas", "DataFrame", "Series") else table
    step = _RUN_ROWS * max(divide_up(len(table), _MAX_ITEM_COUNT), 1)
    return [rows[start : start + _RUN_ROWS] for start in range(0, len(table), step)]


def _list_global_names(code: CodeType) -> Iterator[str]:
    for instruction in dis.get_instructions(code):
        if instruction.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
            yield instruction.argval
        elif type(instruction.argval) is CodeType:
            yield from _list_global_names(instruction.argval)
