"""Reads what an object outside the state holds, so that a later change to it can be detected."""

import array
import dis
import enum
import functools
import gc
import io
import pickle
import random
import sys
import types
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import xxhash

from stepmark.state.codec import instances
from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.generators import GENERATORS
from stepmark.state.codec.library_objects import RESOURCE_PACKAGES, is_resource
from stepmark.state.memory.ranges import describe_array
from stepmark.state.torch.callables import list_hooks
from stepmark.state.variables import frames, iterators
from stepmark.state.variables.accessors import get_accessors
from stepmark.state.variables.content_index import ContentIndex
from stepmark.state.variables.guards import is_assigned_after_creation
from stepmark.state.variables.opaque_objects import has_mutable_c_data, hash_opaque_object
from stepmark.state.variables.range_hasher import RangeHasher

Contents = tuple[dict[Any, Any], dict[Any, Any]]
MAX_ITEM_COUNT = 256
"""A larger container is compared by one digest, and saved whole if that differs."""
_DRAW_NAMES = {*dir(random.Random), *dir(np.random.Generator), *dir(np.random.RandomState)}
# The attributes through which these types refer to code and data.
_LINK_NAMES: dict[type, tuple[str, ...]] = {
    types.MethodType: ("__self__", "__func__"),
    types.BuiltinMethodType: ("__self__",),
    types.MethodWrapperType: ("__self__",),
    functools.partial: ("func", "args", "keywords"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset"),
    np.random.Generator: ("bit_generator",),
    np.random.RandomState: ("_bit_generator",),
}


@dataclass(eq=False)
class Locals:
    """The live local variables of a frame, and those that held the state."""

    frame: types.FrameType
    state_names: Collection[str] = ()


@dataclass(eq=False)
class Global:
    namespace: dict[str, Any]
    name: str


def write_field(owner: Any, key: Any, value: object) -> None:
    if type(owner) is Locals:
        frames.write_local(owner.frame, key, value)
    elif type(owner) is Global:
        owner.namespace[key] = value
    elif accessors := get_accessors(owner):
        accessors[key].write(owner, value)
    elif type(owner) in CONTAINERS:
        owner[key] = value
    elif isinstance(owner, type | types.CellType):
        setattr(owner, key, value)
    else:
        instances.set_field(owner, key, value)


def _link_cache(wrapper: Any) -> dict[str, Any]:
    """A new process fills a `functools.cache` again, which is exact unless it draws numbers."""
    function = wrapper.__wrapped__
    names = getattr(getattr(function, "__code__", None), "co_names", ())
    if wrapper.cache_info().maxsize is not None or _DRAW_NAMES.isdisjoint(names):
        return {}
    # The first dict is the cache, and the object precedes the keyword arguments in its keys.
    members = {type(item): item for item in reversed(gc.get_referents(wrapper))}
    return {"__wrapped__": function, "<cache>": members[dict], "<mark>": members[object]}


class Inspector:
    """It never uses `isinstance` on a value, which may be a proxy or an UnsavedValue."""

    def __init__(self, is_job_module: Callable[[str], bool]) -> None:
        self.is_job_module = functools.cache(is_job_module)
        self.state_ids: set[int] = set()
        self.library_objects: dict[int, Any] = {}
        """By id, the library objects whose attributes are compared."""
        self.used_names: set[str] = set()
        """The attribute names in the functions that run the loop."""
        self.hasher = RangeHasher()
        self.indexes: dict[int, ContentIndex] = {}
        self._globals: dict[tuple[int, str], Global] = {}

    def has_fields(self, value: Any) -> bool:
        """Whether `value` is an instance that its attributes describe completely."""
        cls: Any = type(value)
        return instances.is_plain_class(cls, self.is_job_module(cls.__module__))

    def read_contents(self, value: Any) -> Contents | None:
        """Return the fields, which can be assigned, and the links, which cannot. None if opaque."""
        cls: Any = type(value)
        if cls in CONTAINERS:
            links = {"<factory>": value.default_factory} if cls is defaultdict else {}
            if len(value) > MAX_ITEM_COUNT or cls in (set, frozenset):
                return {}, links
            items = dict(value if issubclass(cls, dict) else enumerate(list(value)))
            return ({}, items) if cls is tuple else (items, links)
        if cls is Locals:
            return self._read_frame(value.frame, value.state_names)
        if cls is Global:
            return {n: value.namespace[n] for n in [value.name] if n in value.namespace}, {}
        if cls is types.CellType:
            return dict(zip(["cell_contents"], gc.get_referents(value), strict=False)), {}
        if names := getattr(cls, "_fields", ()) if issubclass(cls, tuple) else _LINK_NAMES.get(cls):
            return {}, {name: getattr(value, name) for name in names}
        if cls is memoryview:  # Unlike value.obj, this also accepts a released view.
            return {}, dict(enumerate(gc.get_referents(*gc.get_referents(value))))
        if cls is types.FunctionType:
            return self._read_function(value)
        if accessors := get_accessors(value):
            return {key: accessor.read(value) for key, accessor in accessors.items()}, {}
        if cls is functools._lru_cache_wrapper:
            return {}, _link_cache(value)
        if cls is types.ModuleType and self.is_job_module(value.__name__):
            return {}, self._link_globals(vars(value), [n for n in vars(value) if n[:2] != "__"])
        if issubclass(cls, type) and self.is_job_module(value.__module__):
            members = {} if issubclass(cls, enum.EnumType) else dict(vars(value))
            fields = {k: v for k, v in members.items() if k[:2] != "__" or callable(v)}
            return fields, dict(enumerate(value.__bases__))
        if self.has_fields(value) or id(value) in self.library_objects:
            return self._read_instance(value), dict(enumerate([cls, *list_hooks(value)]))
        if instances.is_input_source(cls) and (fields := self._read_input_source(value)):
            return fields, {}
        if frame := self.get_suspended_frame(value):
            fields, links = self._read_frame(frame) if self.is_job_frame(frame) else ({}, {})
            return {}, {**dict(enumerate(frames.list_loop_iterators(frame))), **fields, **links}
        if issubclass(cls, Iterator) and iterators.is_restorable(value):
            return {}, dict(enumerate(iterators.list_sources(value)))
        return None

    def compute_digest(self, value: Any) -> object:
        """Cover whatever can change apart from the fields and the position. None if nothing."""
        digest = self.hash_known_type(value)
        if digest is None and has_mutable_c_data(value) and self.read_contents(value) is None:
            return hash_opaque_object(
                value, lambda v: id(v) in self.state_ids or self.has_fields(v)
            )
        return digest

    def hash_known_type(self, value: Any) -> object:
        cls: Any = type(value)
        if (digest := self.hasher.hash_array(value)) is not None:
            is_deep = cls is np.ndarray and value.dtype.kind == "O"
            return (digest, self.hash_deeply(value)) if is_deep else digest
        if cls in CONTAINERS:
            return self.hash_deeply(value) if len(value) > MAX_ITEM_COUNT or cls is set else None
        if cls in (*GENERATORS.values(), bytearray, array.array) and cls is not np.random.Generator:
            return xxhash.xxh3_64_intdigest(pickle.dumps(value))
        if cls is getattr(sys.modules.get("torch"), "Generator", None):
            return self.hasher.hash_array(value.get_state())
        if self.has_fields(value) or id(value) in self.library_objects:
            base = instances.find_mutable_base(cls)
            return base and self.hash_deeply(base(value))
        if instances.get_package(cls) == "pandas" and hasattr(cls, "to_csv"):
            table = sys.modules["pandas"].DataFrame(value)
            numbers = table.select_dtypes(["number", "bool"]).to_numpy(float, na_value=np.nan)
            return table.shape, table[:MAX_ITEM_COUNT].to_csv(), hash(numbers.tobytes())
        if hasattr(cls, "hexdigest") and value.digest_size:
            return value.hexdigest()
        frame = self.get_suspended_frame(value)
        if frame and frames.get_package(frame) not in RESOURCE_PACKAGES:
            yield_count = frame.f_code.co_code[::2].count(dis.opmap["YIELD_VALUE"])
            values = self._read_frame(frame)[0].values()
            loop_count = len(frames.list_loop_iterators(frame))
            return yield_count > 1 and frame.f_lasti, loop_count, list(map(id, values))
        if issubclass(cls, io.IOBase):
            return iterators.read_position(value) is None and not value.closed
        return None

    def forget_object(self, value: object) -> None:
        self.indexes.pop(id(value), None)

    def is_job_frame(self, frame: types.FrameType) -> bool:
        return self.is_job_module(frame.f_globals.get("__name__", ""))

    def get_suspended_frame(self, value: Any) -> Any:
        if type(value) is not types.GeneratorType or value.gi_running:
            return None
        return value.gi_frame

    def _read_frame(self, frame: types.FrameType, extra_names: Container[str] = ()) -> Contents:
        live, prefix = frames.list_live_names(frame), frames.GLOBAL_PREFIX
        values = sorted(frames.read_locals(frame).items())
        fields = {name: value for name, value in values if name in live or name in extra_names}
        global_names = [name.removeprefix(prefix) for name in live if name.startswith(prefix)]
        links = self._link_globals(frame.f_globals, global_names)
        return fields, links | self._link_imports(frame.f_code)

    def _read_function(self, function: Any) -> Contents:
        code, namespace = function.__code__, function.__globals__
        if not self.is_job_module(namespace.get("__name__", "")):
            return {}, {"__wrapped__": vars(function).get("__wrapped__")}
        links = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
        links |= self._link_globals(namespace, frames.list_loaded_globals(code))
        defaults = {"__defaults__": function.__defaults__, "__kw__": function.__kwdefaults__}
        return dict(vars(function)), links | defaults | self._link_imports(code)

    def _read_instance(self, value: Any) -> dict[str, Any]:
        fields = instances.get_fields(value, include_contents=False)
        if "torch" in sys.modules and "_parameters" in fields:
            from stepmark.state.torch.attributes import select_module_fields

            return select_module_fields(value)
        return fields

    def _read_input_source(self, source: Any) -> dict[str, Any]:
        """Select the data that the loop may write, such as labels. The rest is the cursor's."""
        has_records = hasattr(type(source), "__len__") and not hasattr(type(source), "__iter__")
        return {
            name: value
            for name, value in getattr(source, "__dict__", {}).items()
            if name in self.used_names and not is_resource(source)
            if name in ("dataset", "sampler")
            or (has_records and (type(value) in CONTAINERS or describe_array(value)))
            if not is_assigned_after_creation(type(source), name)  # As an open shard is.
        }

    def _link_globals(self, namespace: dict[str, Any], names: list[str]) -> dict[str, Global]:
        return {
            name: self._globals.setdefault((id(namespace), name), Global(namespace, name))
            for name in names
        }

    def _link_imports(self, code: types.CodeType) -> dict[str, Any]:
        names = filter(self.is_job_module, frames.list_imported_modules(code))
        return {f"<module {name}>": sys.modules.get(name) for name in names}

    def hash_deeply(self, root: Any) -> object:
        if id(root) not in self.indexes:
            self.indexes[id(root)] = index = ContentIndex(root, self.has_fields, self.state_ids)
            index.leaves = [
                leaf
                for leaf in index.leaves
                if id(leaf) in self.state_ids or self.compute_digest(leaf) is not None
            ]
        index = self.indexes[id(root)]
        digests = [id(leaf) in self.state_ids or self.compute_digest(leaf) for leaf in index.leaves]
        return index.hash_addresses(), digests
