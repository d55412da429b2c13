"""Mappings, sequences and sets: their parts, and how to rebuild or refill them."""

import collections
import functools
import sys
import types
from typing import Any, NoReturn

from stepmark.errors import UsageError
from stepmark.state.codec.dtypes import UnsupportedValueError
from stepmark.state.codec.set_layout import apply_layout, encode_layout

MAPPINGS: dict[str, Any] = {
    cls.__name__: cls
    for cls in (dict, collections.OrderedDict, collections.defaultdict, collections.Counter)
}
COLLECTIONS: dict[str, Any] = {
    cls.__name__: cls for cls in (list, tuple, set, frozenset, collections.deque)
}
CONTAINERS = {cls: kind for kind, cls in (MAPPINGS | COLLECTIONS).items()}
# A snapshot can name only these callables. Any other default_factory comes from the restore target.
_FACTORIES: dict[str, Any] = {
    **MAPPINGS,
    **COLLECTIONS,
    **{cls.__name__: cls for cls in (bool, int, float, complex, str, bytes, bytearray)},
}
CUSTOM_FACTORY = "custom"
NESTED_FACTORY = "nested"
"""The factory follows from that of the defaultdict which holds this one."""
SET_KINDS = ("set", "frozenset")


def split_container(kind: str, container: Any) -> tuple[Any, Any, object]:
    """Return its keys, items and detail. Copying guards against a thread that logs into it."""
    if kind in SET_KINDS:
        members = sorted(container, key=compute_sort_key)
        return [], members, encode_layout(container, members)
    if kind in MAPPINGS:
        entries = dict(container)
        return list(entries), list(entries.values()), get_container_detail(container)
    return [], list(container), get_container_detail(container)


def get_container_detail(container: Any) -> object:
    """Return what a container holds apart from its keys and items."""
    if isinstance(container, collections.deque):
        return container.maxlen
    if isinstance(container, collections.defaultdict):
        factory = container.default_factory
        name = getattr(factory, "__name__", "")
        return name if _FACTORIES.get(name) is factory else CUSTOM_FACTORY
    # Module.state_dict() keeps `_metadata` in an instance attribute.
    return getattr(container, "__dict__", None) or None


def find_factory(detail: Any) -> Any:
    """Return the `default_factory` for a built-in one's name, or for a function or None."""
    if type(detail) is not str:
        return detail
    return (
        _refuse_missing_key if detail == CUSTOM_FACTORY else _FACTORIES[detail] if detail else None
    )


def _refuse_missing_key() -> NoReturn:
    raise UsageError(
        "a step created this instance of a defaultdict subclass with a default_factory that a "
        "checkpoint cannot save, and the resumed job uses it; define the factory before the loop"
    )


def is_bound_method(value: Any) -> bool:
    """Whether it is a method of a container, such as `history.append`."""
    return type(value) is types.BuiltinMethodType and type(value.__self__) in CONTAINERS


def compute_sort_key(member: object) -> str:
    """Order the members of a set independently of hash randomization and insertion history."""
    if isinstance(member, frozenset):
        return f"frozenset{sorted(map(compute_sort_key, member))}"
    if isinstance(member, tuple):
        return f"tuple{list(map(compute_sort_key, member))}"
    return hex(member) if type(member) is int else repr(member)


def build_mapping(kind: str, keys: list[Any], items: list[Any], detail: Any, target: Any) -> Any:
    entries = dict(zip(keys, items, strict=True))
    if kind == "dict" and target is None:
        return entries
    mapping = MAPPINGS[kind]() if target is None else target
    mapping.clear()
    # Counter.update adds counts, and dict.update bypasses the order of an OrderedDict.
    (mapping.update if kind != "Counter" else functools.partial(dict.update, mapping))(entries)
    if kind == "defaultdict":
        if callable(detail):
            mapping.default_factory = detail
        elif detail == NESTED_FACTORY:
            mapping.default_factory = mapping.default_factory or NESTED_FACTORY
        elif detail != CUSTOM_FACTORY:
            mapping.default_factory = find_factory(detail)
        _set_nested_factories(mapping)
    elif kind != "dict":
        vars(mapping).clear()
        vars(mapping).update(detail or {})
    return mapping


def _derive_nested_factory(factory: Any) -> Any:
    """Return the lambda that `factory` defines. Without one, `factory` may be recursive."""
    if type(factory) is not types.FunctionType:
        return None
    for code in factory.__code__.co_consts:
        if type(code) is types.CodeType:
            needs_values = code.co_freevars or code.co_argcount or code.co_kwonlyargcount
            return None if needs_values else types.FunctionType(code, factory.__globals__)
    return factory


def list_nested_mappings(mapping: Any) -> list[Any]:
    """Return the values of a defaultdict whose factory a restore can derive from its own."""
    if (nested := _derive_nested_factory(mapping.default_factory)) is None:
        return []
    children = [item for item in list(mapping.values()) if type(item) is collections.defaultdict]
    if nested is mapping.default_factory:
        return [child for child in children if child.default_factory is nested]
    return [c for c in children if getattr(c.default_factory, "__code__", None) is nested.__code__]


def _set_nested_factories(mapping: Any) -> None:
    nested = _derive_nested_factory(mapping.default_factory)
    for item in mapping.values() if nested else ():
        factory: object = item.default_factory if type(item) is collections.defaultdict else None
        if factory is NESTED_FACTORY:
            item.default_factory = nested
            _set_nested_factories(item)


def build_collection(kind: str, items: list[Any], detail: Any, target: Any) -> Any:
    if kind in SET_KINDS and detail is not None:
        container = build_collection(kind, items, None, target)
        if apply_layout(container, items, detail):
            return container
    if kind == "deque" and (target is None or target.maxlen != detail):
        return collections.deque(items, detail)
    if target is None:
        return COLLECTIONS[kind](items)
    target.clear()
    (target.update if kind == "set" else target.extend)(items)
    return target


def get_namedtuple_name(value: Any) -> str:
    if getattr(value, "__dict__", None):
        raise UnsupportedValueError("the namedtuple has instance attributes")
    return _get_namedtuple_class_name(value.__class__)


@functools.lru_cache(maxsize=256)
def _get_namedtuple_class_name(cls: Any) -> str:
    """Return the qualified name of a namedtuple class that a restore can find or recreate."""
    name = f"{cls.__module__}:{cls.__qualname__}"
    if find_class(name) is not cls:
        generated = {*vars(_create_namedtuple("Generated", cls._fields))}
        added = {*vars(cls)} - generated - _ANNOTATION_ATTRIBUTES
        if added or cls.__bases__ != (tuple,):
            raise UnsupportedValueError(
                f"namedtuple class {cls.__qualname__} has its own methods or base class, "
                "so it must be defined at module level"
            )
    return name


_ANNOTATION_ATTRIBUTES = {
    "__annotations__",
    "__annotate_func__",
    "__annotations_cache__",
    "__classdictcell__",
    "__firstlineno__",
    "__orig_bases__",
    "__static_attributes__",
}


def build_namedtuple(
    name: str, fields: tuple[str, ...], items: list[Any], known_classes: dict[str, Any]
) -> Any:
    if len(fields) != len(items):
        raise ValueError(f"namedtuple {name!r} has {len(fields)} fields and {len(items)} items")
    cls = known_classes.get(name) or find_class(name)
    if not (isinstance(cls, type) and getattr(cls, "_fields", None) == fields):
        cls = _create_namedtuple(name, fields)
    return tuple.__new__(cls, items)


def find_class(name: str) -> Any:
    """Look up a class in the modules that are already imported."""
    module_name, _, qualified_name = name.partition(":")
    found: Any = sys.modules.get(module_name)
    for attribute in qualified_name.split("."):
        found = getattr(found, "__dict__", {}).get(attribute)
    return found


@functools.lru_cache(maxsize=256)
def _create_namedtuple(name: str, fields: tuple[str, ...]) -> Any:
    module_name, _, qualified_name = name.rpartition(":")
    cls: Any = collections.namedtuple(  # type: ignore[misc]
        qualified_name.rpartition(".")[2], fields, rename=True, module=module_name
    )
    cls.__qualname__ = qualified_name
    return cls
