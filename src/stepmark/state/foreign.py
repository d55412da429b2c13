"""Values of unsupported types in the attributes of a module or optimizer.

Such a value is no error, because most are constants or caches. It becomes one of these nodes:

instance    An object of the job's own classes, or of a few library classes. Its fields are
            restored into the existing object.
enum        A member of an enumeration, by name.
reference   Any other object that the attributes held before the first step. A restore keeps it.
unsaved     The rest. A restore installs an UnsavedValue, which raises an error when it is used.
"""

import enum
import functools
import io
import sys
import types
from collections import deque
from collections.abc import Collection, Iterator
from typing import Any, NoReturn

from stepmark.errors import UsageError
from stepmark.state.containers import find_class

FOREIGN_KINDS = frozenset({"instance", "enum", "reference", "unsaved"})
_CONTENTS_FIELD = "<contents>"
_LIBRARY_INSTANCES = (
    "argparse:Namespace",
    "types:SimpleNamespace",
    "torch.quasirandom:SobolEngine",
)
_MUTABLE_BASES: tuple[Any, ...] = (dict, list, set, deque)
_OPERATORS = (
    "call bool iter next len contains getitem setitem delitem enter hash eq ne lt le gt ge neg abs "
    "int float index add radd sub rsub mul rmul matmul rmatmul truediv rtruediv pow"
)


class UnsavedValue:
    """Replaces an attribute value that a checkpoint lacks. Overwriting it is harmless."""

    _path: str
    _type_name: str

    def __init__(self, path: str, type_name: str) -> None:
        vars(self).update(_path=path, _type_name=type_name)

    def _refuse_use(self, *_arguments: Any, **_options: Any) -> NoReturn:
        raise UsageError(
            f"state key {self._path!r} held a {self._type_name}, which a checkpoint cannot save, "
            "and the resumed job uses it; create it before the first step and keep it unchanged, "
            "give its class state_dict and load_state_dict, or save it with get_extra_state"
        )

    def __deepcopy__(self, _memo: object) -> "UnsavedValue":
        return self

    def __repr__(self) -> str:
        return f"<unsaved {self._type_name} at {self._path!r}>"

    __getattr__ = __setattr__ = _refuse_use
    # isinstance reads __class__.
    __class__ = property(_refuse_use)


for _operator in _OPERATORS.split():
    setattr(UnsavedValue, f"__{_operator}__", UnsavedValue._refuse_use)


def classify_value(value: Any, packages: Collection[str]) -> tuple[str, str]:
    """Return the node kind and the type name. Classes in `packages` count as the job's own."""
    cls: Any = type(value)
    if cls is UnsavedValue:
        return "unsaved", value._type_name
    name = f"{cls.__module__}:{cls.__qualname__}"
    if issubclass(cls, enum.Enum) and value.name in cls.__members__:
        return "enum", name
    if (
        name in _LIBRARY_INSTANCES
        or _is_distribution(cls)
        or (_has_only_fields(cls) and (get_package(cls) in packages or not _is_installed(cls)))
    ):
        return "instance", name
    if issubclass(cls, Iterator) and not issubclass(cls, io.IOBase):
        return "unsaved", name  # Its position changes although its identity does not.
    if issubclass(cls, type | types.FunctionType | types.BuiltinFunctionType):
        name = f"{cls.__name__} {value.__name__}"
        if value.__name__ == "<lambda>":
            name += f" of {value.__code__.co_names}"
    return "reference", name


def provide_instance(class_name: str, target: Any) -> Any:
    """Return target. A missing distribution is created, because its identity does not matter."""
    cls = find_class(class_name)
    return object.__new__(cls) if target is None and _is_distribution(cls) else target


def _is_distribution(cls: Any) -> bool:
    base = find_class("torch.distributions:Distribution")
    return bool(base) and isinstance(cls, type) and issubclass(cls, base)


def get_package(cls: type) -> str:
    return cls.__module__.partition(".")[0]


@functools.lru_cache(maxsize=1024)
def _is_installed(cls: type) -> bool:
    if get_package(cls) in sys.stdlib_module_names or get_package(cls) == "stepmark":
        return True
    return "-packages/" in (getattr(sys.modules.get(cls.__module__), "__file__", None) or "")


@functools.lru_cache(maxsize=1024)
def _has_only_fields(cls: type) -> bool:
    """Whether the class has no base that keeps data elsewhere, such as Thread or ndarray."""
    return all(
        base is object
        or base in _MUTABLE_BASES
        or base.__module__ in ("abc", "typing", "collections", "collections.abc")
        or get_package(base) == get_package(cls)
        or not _is_installed(base)
        for base in cls.__mro__
    )


def get_fields(instance: Any) -> dict[str, Any]:
    state: Any = object.__getstate__(instance)
    fields = {**(state[0] or {}), **state[1]} if isinstance(state, tuple) else dict(state or {})
    if base := _find_mutable_base(instance):
        fields[_CONTENTS_FIELD] = base(instance)
    return fields


def set_fields(instance: Any, fields: dict[str, Any]) -> None:
    if base := _find_mutable_base(instance):
        contents = fields.pop(_CONTENTS_FIELD)
        # A subclass may forbid these methods, and dict's would bypass an OrderedDict's order.
        methods: Any = next(cls for cls in type(instance).__mro__ if _is_standard_container(cls))
        methods.clear(instance)
        if base is dict:
            for key, value in contents.items():
                methods.__setitem__(instance, key, value)
        else:
            (methods.update if base is set else methods.extend)(instance, contents)
    for name, value in fields.items():
        if isinstance(getattr(type(instance), name, None), types.MemberDescriptorType):
            object.__setattr__(instance, name, value)
        else:
            vars(instance)[name] = value


def _find_mutable_base(instance: object) -> Any:
    return next((base for base in _MUTABLE_BASES if isinstance(instance, base)), None)


def _is_standard_container(cls: type) -> bool:
    return issubclass(cls, _MUTABLE_BASES) and cls.__module__ in ("builtins", "collections")


def find_enum_member(class_name: str, member_name: str, known_classes: dict[str, Any]) -> Any:
    """Return None if the class is neither known nor in an imported module."""
    cls = known_classes.get(class_name) or find_class(class_name)
    return cls.__members__.get(member_name) if isinstance(cls, enum.EnumType) else None
