"""Other objects, in the state and in the attributes of its state_dict objects.

No attribute is an error, because most are constants or caches. Each becomes one of these nodes:

instance    An object of the job's own classes, or of a few library classes, by its fields.
value       An immutable object of a standard class, by its constructor's arguments.
iterator    In a variable of format version 2, an iterator over a list, tuple or range.
global      A function of a numerical library, by name.
constant    A dtype, a library's function, or a class of NumPy or scikit-learn, that a step assigns.
enum        A member of an enumeration, by name, or a combination of flags, by value.
reference   An object that existed before the first step. A restore keeps it.
unsaved     The rest. A restore installs an UnsavedValue, which raises an error when it is used.
"""

import contextlib
import copyreg
import dataclasses
import datetime
import decimal
import enum
import fractions
import functools
import io
import pathlib
import types
from collections import OrderedDict, defaultdict, deque
from collections.abc import Collection, Iterator
from typing import Any

import numpy as np

from stepmark.state.codec.containers import CONTAINERS, compute_sort_key, find_class, find_factory
from stepmark.state.codec.dtypes import UnsupportedValueError, decode_dtype, encode_dtype
from stepmark.state.codec.jax_values import is_array_class, is_pytree_class
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.sources import is_installed_module

INSTANCE_KINDS = {"instance", "value", "iterator", "global", "enum", "reference", "unsaved"}
INSTANCE_KINDS |= {"constant"}
DTYPE_PREFIX = "dtype "
PARTIAL_NAME, METHOD_NAME = "functools:partial", "types:MethodType"
_VALUE_CLASSES: dict[str, Any] = {
    cls.__name__: cls
    for cls in (range, slice, fractions.Fraction, decimal.Decimal, pathlib.PosixPath)
} | {name: getattr(datetime, name) for name in ("date", "datetime", "timedelta", "timezone")}
_IMMUTABLE_CLASSES = {type(None), bool, int, float, complex, str, bytes, *_VALUE_CLASSES.values()}
_INPUT_CLASSES = ("torch.utils.data:Dataset", "torch.utils.data:DataLoader")
DELETED_FIELD = "<deleted>"
"""Lists the initial fields that a step has deleted."""
MAX_LENGTH_FIELD = "<maxlen>"
FACTORY_FIELD = "<default_factory>"
_CONTENTS_FIELD = "<contents>"
_IS_OWN_DICT_FIELD = "<is own __dict__>"
_LIBRARY_INSTANCES = (
    "argparse:Namespace",
    "types:SimpleNamespace",
    "torch.quasirandom:SobolEngine",
    "torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook:PowerSGDState",
    "torch.distributed.algorithms.ddp_comm_hooks.post_localSGD_hook:PostLocalSGDState",
)
_LIBRARY_BASES = (
    "torch.distributions:Distribution",
    "torch.nn:Module",
    "torch.optim:Optimizer",
    "torch.optim.lr_scheduler:LRScheduler",
    "torch.distributed.algorithms.model_averaging.averagers:ModelAverager",
    "sklearn.base:BaseEstimator",
    "scipy.sparse._base:_spbase",
)
_RESOURCE_PACKAGES = frozenset(
    {"stepmark", "tqdm", "rich", "logging", "threading", "_thread", "socket", "_io", "tempfile"}
    | {"concurrent", "multiprocessing", "subprocess"}
)
"""Their objects belong to one process, as a log file or a progress bar does."""
CODE_TYPES = (type, types.ModuleType, types.FunctionType)
_PICKLE_METHODS = ("__reduce_ex__", "__reduce__", "__getnewargs__")
_NUMERICAL_PACKAGES = ("math", "numpy", "scipy")
DTYPE_CLASSES = (bool, int, float, complex, str, object)
_MUTABLE_BASES: tuple[Any, ...] = (dict, list, set, deque)


def classify_value(value: Any, packages: Collection[str]) -> tuple[str, str]:
    """Return the node kind and the type name. Classes in `packages` count as the job's own."""
    cls: Any = type(value)
    if cls is UnsavedValue:
        return "unsaved", value._type_name
    name = get_class_name(cls)
    if cls in _VALUE_CLASSES.values():
        return "value", cls.__name__
    if issubclass(cls, enum.Enum) and value.name in cls.__members__:
        return "enum", name
    if global_name := find_global_name(value):
        return "global", global_name
    if is_plain_class(cls, get_package(cls) in packages):
        return "instance", name
    if issubclass(cls, Iterator) and not issubclass(cls, io.IOBase):
        return "unsaved", name  # Its position changes although its identity does not.
    if issubclass(cls, type | types.FunctionType | types.BuiltinFunctionType):
        name = f"{cls.__name__} {value.__name__}"
    # Stored digests contain this name, and the file datasets have moved to a subpackage.
    return "reference", name.replace("stepmark.data.formats.", "stepmark.data.")


def list_arguments(kind: str, value: Any, protocol: int = 4) -> list[Any]:
    """Return the items of a node other than an instance. `protocol` 2 omits a datetime's fold."""
    if kind == "value":
        return list(value.__reduce_ex__(protocol)[1])
    if kind == "enum":
        return [value.name if value.name in type(value).__members__ else value.value]
    return []


def build_instance(
    kind: str, name: str, keys: list[Any], items: list[Any], target: Any, classes: dict[str, Any]
) -> Any:
    """Return None if it cannot be built. `classes` has those that are not at module level."""
    cls = _resolve_class(name, classes) if kind in ("global", "enum") else None
    if kind == "value" and UnsavedValue not in map(type, items):
        if name == PARTIAL_NAME:
            return functools.partial(items[0], *items[1], **items[2])
        return (types.MethodType if name == METHOD_NAME else _VALUE_CLASSES[name])(*items)
    if kind == "iterator":
        iterator = iter(items[0])
        iterator.__setstate__(items[1])
        return iterator
    if kind == "constant":
        return _find_constant(name)
    if kind == "global":
        return cls if find_global_name(cls) else None
    if kind == "enum" and type(items[0]) is int:
        with contextlib.suppress(ValueError):  # Changed code has removed a flag.
            return cls(items[0]) if isinstance(cls, type) and issubclass(cls, enum.Flag) else None
    if kind == "enum":
        return cls.__members__.get(items[0]) if isinstance(cls, enum.EnumType) else None
    if kind == "instance":
        target = allocate_instance(name, classes) if target is None else target
        if target is not None:
            set_fields(target, dict(zip(keys, items, strict=True)))
    return target if kind in ("instance", "reference") else None


def allocate_instance(name: str, classes: dict[str, Any]) -> Any:
    """Return an instance without fields, or None if the class needs its constructor."""
    cls = _resolve_class(name, classes)
    if isinstance(cls, type) and (is_plain_class(cls, name in classes) or has_only_attributes(cls)):
        return _find_builtin_base(cls).__new__(cls)
    return None


def _resolve_class(name: str, classes: dict[str, Any]) -> Any:
    return classes.get(name) or find_class(name)


@functools.lru_cache(maxsize=1024)
def is_plain_class(cls: Any, is_job_class: bool) -> bool:
    """Whether the attributes of an instance are all of its state, and hold no input source."""
    if is_input_source(cls) or issubclass(cls, type | enum.Enum | UnsavedValue):
        return False
    if get_class_name(cls) in _LIBRARY_INSTANCES or _is_subclass(cls, _LIBRARY_BASES):
        return True
    if (
        is_pytree_class(cls)
        and not issubclass(cls, (tuple, types.NoneType))
        and cls not in CONTAINERS
    ):
        return dataclasses.is_dataclass(cls) or _has_only_fields(cls)
    is_selected = (
        is_job_class
        or (get_package(cls) == "sklearn" and has_default_pickling(cls))
        or not is_installed_module(cls.__module__)
        or hasattr(cls, "load_state_dict")
    )
    return is_selected and _has_only_fields(cls)


def find_global_name(value: Any) -> str | None:
    if type(value) in (types.FunctionType, types.BuiltinFunctionType):
        name = get_class_name(value)
        if get_package(value) in _NUMERICAL_PACKAGES and find_class(name) is value:
            return name
    elif issubclass(type(value), type) and value.__module__ == "transformers.cache_utils":
        return get_class_name(value)  # A cache stores the class of its layers.
    return None


def find_constant_name(value: Any) -> str | None:
    """Return the name by which any process finds a dtype, or a library's class or function."""
    if issubclass(type(value), np.dtype):
        with contextlib.suppress(UnsupportedValueError):
            return DTYPE_PREFIX + ("O" if value == np.dtype(object) else encode_dtype(value))
    elif is_function(value) and hasattr(value, "__qualname__") and hasattr(value, "__module__"):
        name = get_class_name(value)
        is_named = get_package(value) in ("builtins", "numpy", "sklearn") or (
            type(value) is types.FunctionType and is_installed_module(str(value.__module__))
        )
        if get_package(value) == "torch" and type(value) is types.BuiltinFunctionType:
            name, is_named = f"{value.__module__}:{value.__name__}", True
        if is_named and find_class(name) is value:
            return name if get_package(value) != "builtins" or value in DTYPE_CLASSES else None
    return None


def _find_constant(name: str) -> Any:
    if (text := name.removeprefix(DTYPE_PREFIX)) != name:
        return np.dtype(object) if text == "O" else decode_dtype(text)
    value = _resolve_class(name, {})
    return value if find_constant_name(value) else None


def is_function(value: object) -> bool:
    """Includes classes, and compiled functions such as NumPy's."""
    cls = type(value)
    bases = (type, types.BuiltinFunctionType, types.MethodType, functools.partial, np.ufunc)
    return issubclass(cls, bases) or (callable(value) and hasattr(cls, "__get__"))


def may_hold_data(cls: type) -> bool:
    """Excludes what must be released, and tables and arrays, which are compared by a digest."""
    names = ("__enter__", "__del__", "close", "to_csv", "__array_interface__", "data_ptr")
    return not (
        issubclass(cls, (*CODE_TYPES, Iterator, UnsavedValue))
        or cls in (object, *CONTAINERS)
        or is_input_source(cls)
        or any(hasattr(cls, name) for name in names)
    )


def has_default_pickling(cls: type) -> bool:
    """Whether pickle, too, would create an instance without calling its constructor."""
    methods = [(getattr(cls, name, None), getattr(object, name, None)) for name in _PICKLE_METHODS]
    return all(method is default for method, default in methods) and may_hold_data(cls)


def has_only_attributes(cls: type) -> bool:
    """Whether a snapshot may hold, and a restore may create, instances of this library class."""
    return (
        has_default_pickling(cls)
        and _RESOURCE_PACKAGES.isdisjoint(map(get_package, cls.__mro__))
        and is_python_class(cls)
    )


def is_input_source(cls: type) -> bool:
    """Whether it is a dataset or loader, which may be large and belongs to the cursor."""
    is_source = hasattr(cls, "fetch_batch") or hasattr(cls, "read_records")
    return is_source or get_package(cls) == "datasets" or _is_subclass(cls, _INPUT_CLASSES)


def is_immutable(value: object) -> bool:
    cls = type(value)
    return cls in _IMMUTABLE_CLASSES or issubclass(cls, np.generic) or is_array_class(cls)


def _is_subclass(cls: type, base_names: tuple[str, ...]) -> bool:
    return any(base in cls.__mro__ for base in map(find_class, base_names))


def get_class_name(cls: type) -> str:
    return f"{cls.__module__}:{cls.__qualname__}"


def get_package(cls: type) -> str:
    return str(cls.__module__).partition(".")[0]


@functools.lru_cache(maxsize=1024)
def _has_only_fields(cls: type) -> bool:
    """Whether the class has no base that keeps data elsewhere, such as Thread or ndarray."""
    return is_python_class(cls) and all(
        base is object
        or base in (*_MUTABLE_BASES, types.SimpleNamespace)
        or base.__module__ in ("abc", "typing", "collections", "collections.abc")
        or get_package(base) == get_package(cls)
        or not is_installed_module(base.__module__)
        for base in cls.__mro__
    )


def is_python_class(cls: type) -> bool:
    """An instance that is larger than its slots has C fields."""
    base = _find_builtin_base(cls)
    slot_count = len(vars(copyreg)["_slotnames"](cls))
    slot_count += (cls.__dictoffset__ > 0) + (cls.__weakrefoffset__ >= base.__basicsize__)
    return not cls.__itemsize__ and cls.__basicsize__ <= base.__basicsize__ + 8 * slot_count


def compute_content_key(member: Any) -> str:
    """Order the instances whose `repr` holds an address by their immutable fields."""
    if type(member) is tuple:
        return "".join(map(compute_content_key, member))
    if type(member).__repr__ is not object.__repr__:  # type: ignore[comparison-overlap]
        return ""
    fields = get_fields(member).items() if is_python_class(type(member)) else ()
    values = [(name, compute_sort_key(value)) for name, value in fields if is_immutable(value)]
    return f"{get_class_name(type(member))}{values}"


def get_fields(instance: Any, *, uses_own_methods: bool = False) -> dict[str, Any]:
    """A container's own `__iter__` or `__getitem__` may convert its items, or change it."""
    state: Any = object.__getstate__(instance)
    fields = {**(state[0] or {}), **state[1]} if isinstance(state, tuple) else dict(state or {})
    if base := _find_mutable_base(type(instance)):
        fields[_CONTENTS_FIELD] = base(instance) if uses_own_methods else _copy_contents(instance)
        if base is dict and type(instance).__dictoffset__ and vars(instance) is instance:
            fields[_IS_OWN_DICT_FIELD] = True
    return fields


def _copy_contents(instance: Any) -> Any:
    base, methods = _find_mutable_base(type(instance)), _find_builtin_base(type(instance))
    if base is set:  # It copies the hash table, and calls no method.
        return set(instance)
    return base(methods.items(instance) if base is dict else methods.__iter__(instance))


def set_fields(instance: Any, fields: dict[str, Any]) -> None:
    deleted_names = fields.pop(DELETED_FIELD, ())
    if fields.pop(_IS_OWN_DICT_FIELD, False):
        object.__setattr__(instance, "__dict__", instance)
    if MAX_LENGTH_FIELD in fields:
        deque.__init__(instance, list(instance), fields.pop(MAX_LENGTH_FIELD))
    if FACTORY_FIELD in fields:
        factory = fields.pop(FACTORY_FIELD)
        set_field(instance, "default_factory", find_factory(factory))
    if (contents := fields.pop(_CONTENTS_FIELD, None)) is not None:
        base = _find_mutable_base(type(instance))
        # A subclass may forbid these methods, and dict's would bypass an OrderedDict's order.
        methods = _find_builtin_base(type(instance))
        methods.clear(instance)
        if base is dict:
            for key, value in contents.items():
                methods.__setitem__(instance, key, value)
        else:
            (methods.update if base is set else methods.extend)(instance, contents)
    for name, value in fields.items():
        set_field(instance, name, value)
    for name in deleted_names and get_fields(instance).keys() & deleted_names:
        object.__delattr__(instance, name)


def set_field(instance: Any, name: str, value: object) -> None:
    if isinstance(getattr(type(instance), name, None), types.MemberDescriptorType):
        object.__setattr__(instance, name, value)
    else:
        vars(instance)[name] = value


def _find_mutable_base(cls: type) -> Any:
    if not issubclass(cls, _MUTABLE_BASES):
        return None
    return next(base for base in _MUTABLE_BASES if issubclass(cls, base))


def _find_builtin_base(cls: type) -> Any:
    bases = (*_MUTABLE_BASES, OrderedDict, defaultdict, types.SimpleNamespace, object)
    return next(base for base in cls.__mro__ if base in bases)
