"""Values of pandas and compiled parts of scikit-learn, saved as the result of `__reduce_ex__`.

Unlike a pickle, a snapshot can call only the constructors of data that constructors.py lists.
"""

import copyreg
import sys
import zoneinfo
from typing import Any

from stepmark.state.codec.constructors import is_constructor, load_constructor
from stepmark.state.codec.containers import find_class
from stepmark.state.codec.instances import get_class_name, get_package

_BACKED_ARRAY = "pandas._libs.arrays:NDArrayBacked"


def split_object(value: Any) -> list[Any] | None:
    """Return the class name, constructor name, arguments and state, or None if unsupported.

    An empty constructor name means `__new__`. Without arguments, the value is the named object.
    """
    cls = type(value)
    try:
        reduction = _reduce_object(value)
    except (TypeError, ValueError):
        return None
    if type(reduction) is str:
        name = f"{value.__module__}:{reduction}"
        return ["", name, None, None] if is_constructor(name) else None
    constructor, arguments, state, *iterators = list(reduction) + [None] * (3 - len(reduction))
    is_new = constructor is vars(copyreg)["__newobj__"]
    name = get_class_name(cls if is_new else constructor)
    if any(iterators) or not is_constructor(name):
        return None
    return [get_class_name(cls), "" if is_new else name, arguments[is_new:], state]


def _reduce_object(value: Any) -> Any:
    cls = type(value)
    if issubclass(cls, type):
        return value.__qualname__
    if cls is zoneinfo.ZoneInfo and value.key:
        return cls, (value.key,)
    if get_package(cls) == "pyarrow" and cls.__name__.endswith("Array"):
        # The bytes of its buffers include uninitialized padding.
        name = "chunked_array" if hasattr(cls, "chunks") else "array"
        items = value.chunks if hasattr(cls, "chunks") else value.to_pylist()
        return getattr(sys.modules["pyarrow"], name), (items, value.type)
    reduction = value.__reduce_ex__(4)
    if type(reduction) is str or len(reduction) < 3:
        return reduction
    state = reduction[2]
    if find_class(_BACKED_ARRAY) in cls.__mro__:
        state = *state[:2], _omit_caches(vars(value))
    elif type(state) is dict:
        state = _omit_caches(state) or None
    return *reduction[:2], state, *reduction[3:]


def _omit_caches(fields: dict[str, Any]) -> dict[str, Any]:
    """These attributes of pandas depend on what the process has computed."""
    return {name: value for name, value in fields.items() if name not in ("_cache", "_readonly")}


def build_object(parts: list[Any], target: Any) -> Any:
    class_name, constructor_name, arguments, state = parts
    constructor = load_constructor(constructor_name or class_name, arguments)
    if arguments is None:
        return constructor
    if target is not None and find_class(_BACKED_ARRAY) in type(target).__mro__:
        vars(target).clear()  # Its state is all of its value.
    elif constructor_name:
        # The constructors of indexes change their dict, and a node may be built twice.
        target = constructor(*(dict(item) if type(item) is dict else item for item in arguments))
    elif target is None:
        target = constructor.__new__(constructor, *arguments)
    if state is not None and hasattr(type(target), "__setstate__"):
        target.__setstate__(state)
    elif state:
        vars(target).update(state)
    return target
