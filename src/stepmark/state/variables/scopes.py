"""Lists and names the job's variables: locals, globals, and attributes of classes and instances."""

import ctypes
import enum
import functools
import gc
import inspect
import linecache
import sys
from collections.abc import Callable, Iterator, Mapping
from types import FrameType, FunctionType
from typing import Any, NamedTuple

from stepmark.state.codec.instances import get_fields
from stepmark.state.codec.placeholders import EndedLocal
from stepmark.state.variables.exemptions import is_exempt_module

_PLAIN_BASE_NAMES = ("object", "ABC", "Generic", "SimpleNamespace", "Namespace", "_AttributeHolder")


class Variable(NamedTuple):
    key: tuple[object, str]
    """The name of a frame's function or the id of another scope, and the name in that scope."""
    name: str
    """What `process_local` calls it."""
    value: Any


def list_frames() -> list[FrameType]:
    """Return the frames of the calling functions, innermost first."""
    frames = []
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        is_own = str(frame.f_globals.get("__name__")).startswith("stepmark.state.")
        if frame.f_code.co_flags & inspect.CO_OPTIMIZED and not is_own:
            frames.append(frame)
    return frames


def read_locals(frame: FrameType) -> dict[str, Any]:
    cache = frame.f_locals
    values = {name: value for name, value in cache.items() if type(value) is not EndedLocal}
    # Before Python 3.13 the frame keeps this dict, which would keep the values alive. A fourth
    # reference to it is a result of locals() that the program still uses.
    if type(cache) is dict and sys.getrefcount(cache) == 3:
        cache.clear()
    return values


def find_calling_module() -> str:
    """Return the module whose function is calling Stepmark."""
    names = (str(frame.f_globals.get("__name__")) for frame in list_frames())
    return next(filter(_may_hold_loop, names), "")


def _may_hold_loop(module_name: str) -> bool:
    is_standard = module_name.partition(".")[0] in sys.stdlib_module_names
    return not (is_standard or is_exempt_module(module_name))


def _read_private_names(namespace: Mapping[str, Any], prefix: str = "__") -> dict[str, Any]:
    """Return the variables such as `__count`, which release 0.3.0 did not check."""
    items = list(namespace.items())
    return {name: v for name, v in items if name.startswith(prefix) and not name.endswith(prefix)}


@functools.cache
def _is_in_source(name: str, file: str) -> bool:
    return any(name in line for line in linecache.getlines(file))


def _read_globals(namespace: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in namespace.copy().items() if name[:2] != "__"}


def read_class_attributes(cls: type) -> dict[str, Any]:
    """Leave out the caches of `abc`, `enum` and `copyreg`.

    Since Python 3.14, the function that evaluates the annotations refers to every other attribute.
    """
    is_enumeration = issubclass(type(cls), enum.EnumType)
    return {
        name: value
        for name, value in vars(cls).copy().items()
        if (type(value) is FunctionType and name != "__annotate_func__")
        or not name.startswith("_" if is_enumeration else ("__", "_abc_"))
    } | {"__bases__": cls.__bases__}


def has_plain_bases(cls: type, is_job_module: Callable[[str], bool]) -> bool:
    return cls is not object and all(
        base.__name__ in _PLAIN_BASE_NAMES or is_job_module(str(base.__module__))
        for base in cls.__mro__
    )


class Scopes:
    """The frames of the job's functions, and each module, class and instance that was added."""

    def __init__(self, is_job_module: Callable[[str], bool], is_released: bool = False) -> None:
        """With `is_released`, it lists the variables that release 0.3.0 checked."""
        self._is_job_module, self._is_released = is_job_module, is_released
        self._loop_module = ""
        # By id: the prefix of the variables' names, and the function that reads them.
        self._scopes: dict[int, tuple[str, Callable[[], dict[str, Any]]]] = {}
        self._names: dict[tuple[object, str], str] = {}
        self._initial_ids: dict[str, int] = {}
        frames = self._list_job_frames()
        self._main_globals = frames[-1].f_globals if frames else None
        for frame in frames:
            self._add_module(frame.f_globals)
        for name in sorted(filter(is_job_module, list(sys.modules))):
            self._add_module(getattr(sys.modules.get(name), "__dict__", {}))

    def add_loop_frames(self) -> None:
        """Add those of an installed function that asks for a batch, outside of any iterator."""
        for frame in list_frames():
            name, code = str(frame.f_globals.get("__name__")), frame.f_code
            if code.co_flags & inspect.CO_GENERATOR or code.co_name == "__next__":
                self._loop_module = ""
            elif self._is_job_module(name):
                return
            elif _may_hold_loop(name):
                self._loop_module = self._loop_module or name

    def add_code(self, value: Any) -> None:
        """Add a class, or the module of a function, which need not be in sys.modules."""
        if type(value) is FunctionType:
            self._add_module(value.__globals__)
        else:
            self._add_scope(value, value.__name__, self._read_class)

    def add_instance(self, variable: Variable) -> None:
        """Name the attributes of a plain instance separately, as in `self.total`."""
        is_plain = has_plain_bases(type(variable.value), self._is_job_module)
        if variable.name == variable.key[1] and is_plain:
            self._add_scope(variable.value, variable.name, read_instance_attributes)

    def list_ids(self) -> list[int]:
        return list(self._scopes)

    def get_prefix(self, value: object) -> str | None:
        """Return the name of an object that is a scope, whose variables are listed separately."""
        scope = self._scopes.get(id(value))
        return scope and scope[0]

    def list_variables(self) -> Iterator[Variable]:
        """The caller may add scopes meanwhile, and then gets their variables too."""
        for prefix, frame in self.name_frames().items():
            yield from self._name_variables(prefix, prefix, read_locals(frame), is_short=True)
        yield from self._list_scopes(set())

    def read_all_locals(self) -> dict[str, Any]:
        """Return them by names such as `train.total`."""
        frames = self.name_frames().items()
        return {f"{p}.{name}": v for p, frame in frames for name, v in read_locals(frame).items()}

    def bind_local(self, full_name: str, value: object) -> None:
        """Do nothing unless a running function has that local."""
        prefix, _, name = full_name.rpartition(".")
        frame = self.name_frames().get(prefix)
        if frame and name in (*frame.f_code.co_varnames, *frame.f_code.co_cellvars):
            frame.f_locals[name] = value
            if sys.version_info < (3, 13):
                ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)
                read_locals(frame)  # It clears the frame's dict.

    def add_and_list_module(self, namespace: dict[str, Any]) -> Iterator[Variable]:
        """List its globals, and the variables of the scopes that the caller adds meanwhile."""
        earlier_ids = self._scopes.keys() - {id(namespace)}
        self._add_module(namespace)
        return self._list_scopes(earlier_ids)

    def list_local_cells(self, function: FunctionType) -> Iterator[object]:
        """Yield the cells of its closure that are locals of a running frame, and listed as such."""
        code = function.__code__
        for frame in self._list_job_frames() if function.__closure__ else ():
            if code.co_qualname.startswith(f"{frame.f_code.co_qualname}.<locals>."):
                values = read_locals(frame)
                for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
                    contents = next(iter(gc.get_referents(cell)), cell)
                    if name in frame.f_code.co_cellvars and values.get(name, cell) is contents:
                        yield cell

    def name_frames(self) -> dict[str, FrameType]:
        frames: dict[str, FrameType] = {}
        for frame in self._list_job_frames():
            prefix = frame.f_code.co_name
            while prefix in frames:
                prefix += "'"
            frames[prefix] = frame
        return frames

    def _list_job_frames(self) -> list[FrameType]:
        modules = ((frame, str(frame.f_globals.get("__name__"))) for frame in list_frames())
        return [f for f, name in modules if name == self._loop_module or self._is_job_module(name)]

    def _read_module(self, namespace: dict[str, Any]) -> dict[str, Any]:
        """`torch.compile` adds private globals to the module, which its source lacks."""
        values, file = _read_globals(namespace), str(namespace.get("__file__"))
        private_values = _read_private_names({} if self._is_released else namespace)
        return values | {n: v for n, v in private_values.items() if _is_in_source(n, file)}

    def _read_class(self, cls: type) -> dict[str, Any]:
        prefix = "_" if issubclass(type(cls), enum.EnumType) else "__"  # `enum` reserves `_name_`.
        private_values = _read_private_names({} if self._is_released else vars(cls), prefix)
        return read_class_attributes(cls) | private_values

    def _list_scopes(self, excluded_ids: set[int]) -> Iterator[Variable]:
        while ids := [identity for identity in list(self._scopes) if identity not in excluded_ids]:
            excluded_ids.update(ids)
            for identity in ids:
                prefix, read_values = self._scopes[identity]
                is_short = identity == id(self._main_globals)
                yield from self._name_variables(identity, prefix, read_values(), is_short)

    def _add_module(self, namespace: dict[str, Any]) -> None:
        self._add_scope(namespace, str(namespace.get("__name__")), self._read_module)

    def _add_scope(self, owner: Any, prefix: str, read: Callable[[Any], dict[str, Any]]) -> None:
        self._scopes.setdefault(id(owner), (prefix, functools.partial(read, owner)))

    def _name_variables(
        self, scope: object, prefix: str, values: dict[str, Any], is_short: bool
    ) -> Iterator[Variable]:
        """With `is_short` a name has no prefix, unless a variable with another value has it."""
        for name, value in values.items():
            if (key := (scope, name)) not in self._names:
                is_free = is_short and self._initial_ids.setdefault(name, id(value)) == id(value)
                self._names[key] = name if is_free else f"{prefix}.{name}"
            yield Variable(key, self._names[key], value)


def read_instance_attributes(instance: object) -> dict[str, Any]:
    return get_fields(instance) | {"__class__": type(instance)}
