"""Finds the initial objects that a restore must not overwrite, because variables still read them.

These two loops start from the same objects and need opposite restores:

    state["w"] = state["w"] + initial    # `initial` must keep its values
    state["w"] = w = w + 1               # `w` must receive the restored values

The variables that referred to the initial object tell them apart. Those on the call stack are
followed by name. Other references, such as attributes and list items, are only counted.
"""

import dis
import functools
import inspect
import sys
import weakref
from collections import Counter
from collections.abc import Callable
from types import CodeType
from typing import Any, NamedTuple

from stepmark.errors import UsageError
from stepmark.state.containers import COLLECTIONS, MAPPINGS
from stepmark.state.digests import compute_state_digests
from stepmark.state.foreign import get_fields
from stepmark.state.format import Composite, Value
from stepmark.state.graph import Graph
from stepmark.state.paths import index_paths

_ARRAY_KINDS = ("ndarray", "tensor")
_TRACKED_KINDS = {*_ARRAY_KINDS, *MAPPINGS, "list", "set", "deque", "instance"}
_PARENT_KINDS = {*MAPPINGS, *COLLECTIONS, "namedtuple", "instance"}
# The id of the frame or of the globals (0 for a closure variable), and the name.
Variable = tuple[int, str]


class _Binding(NamedTuple):
    identity: int
    cls: type
    # For a variable that only its frame can read: the frame's code and position.
    position: tuple[CodeType, int] | None = None


class _Initial(NamedTuple):
    kind: str
    get_object: Callable[[], Any]
    fingerprint: object
    variables: list[Variable]
    # The variables that no code after the start of the loop loads.
    unused_variables: set[Variable]
    has_other_references: bool


class ConstantTracker:
    """Follows the initial arrays and containers that something outside the state refers to."""

    def __init__(self, graph: Graph, paths: dict[str, int]) -> None:
        parent_counts = _count_parents(graph)
        reference_counts = {
            path: count
            for path, index in paths.items()
            if path
            and graph.nodes[index].kind in _TRACKED_KINDS
            and (count := _count_outside_references(graph, index, parent_counts)) > 0
        }
        variables = _read_variables() if reference_counts else {}
        variables_by_object = _group_by_object(variables)
        self._initials: dict[str, _Initial] = {}
        for path, count in reference_counts.items():
            value, kind = graph.objects[paths[path]], graph.nodes[paths[path]].kind
            names = variables_by_object.get(id(value), [])
            self._initials[path] = _Initial(
                kind,
                create_reference(value),
                _compute_fingerprint(kind, value),
                names,
                {name for name in names if not _is_loaded_later(name, variables[name])},
                count > len(names),
            )

    def find_paths(self, graph: Graph, root: Value) -> list[str]:
        """Return the rebound keys whose initial object is unchanged and may still be read."""
        rebound = [path for path in list(self._initials) if self._is_rebound(path, graph)]
        if not rebound:
            return []
        paths, parent_counts = index_paths(graph.nodes, root), _count_parents(graph)
        variables = _read_variables()
        variables_by_object = _group_by_object(variables)
        constant_paths: list[str] = []
        for path in rebound:
            initial = self._initials[path]
            identity, cls = id(initial.get_object()), type(initial.get_object())
            names = [n for n in initial.variables if n in variables and variables[n].cls is cls]
            followers = [name for name in names if variables[name].identity != identity]
            readers = [n for n in names if n not in followers and n not in initial.unused_variables]
            is_read = bool(readers) or path.startswith(
                tuple(parent + separator for parent in constant_paths for separator in "/[")
            )
            is_followed = bool(followers)
            if initial.has_other_references:
                own_count = self._count_own_references(identity) + 1
                named_count = len(variables_by_object.get(identity, ()))
                is_read |= sys.getrefcount(initial.get_object()) > own_count + named_count
                if (index := paths.get(path)) is not None:
                    named_count = len(variables_by_object.get(id(graph.objects[index]), ()))
                    outside_count = _count_outside_references(graph, index, parent_counts)
                    is_followed |= outside_count > named_count
            if is_read and is_followed:
                raise UsageError(
                    f"state key {path!r} was rebound, and {_describe_holder(followers)} refers to "
                    f"its new value while {_describe_holder(readers)} still refers to its initial "
                    "value; a restore cannot serve both, because they start as one object. Put a "
                    "copy of the initial value in the state, or use the key only through the state"
                )
            if is_read:
                constant_paths.append(path)
            elif initial.kind not in _ARRAY_KINDS:
                del self._initials[path]  # Releases the container and the arrays in it.
        return constant_paths

    def _is_rebound(self, path: str, graph: Graph) -> bool:
        initial = self._initials[path]
        value = initial.get_object()
        if value is not None and id(value) in graph.references:
            return False
        if value is None or _compute_fingerprint(initial.kind, value) != initial.fingerprint:
            del self._initials[path]
            return False
        return True

    def _count_own_references(self, identity: int) -> int:
        return sum(
            type(initial.get_object) is not weakref.ref and id(initial.get_object()) == identity
            for initial in self._initials.values()
        )


def create_reference(value: object) -> Callable[[], Any]:
    """Refer weakly where the type allows it, so that a rebound array is freed."""
    return weakref.ref(value) if type(value).__weakrefoffset__ else lambda: value


def _describe_holder(variables: list[Variable]) -> str:
    return f"variable {variables[0][1]!r}" if variables else "an object outside the state"


def _compute_fingerprint(kind: str, value: Any) -> object:
    """Cover an array's data, or which items a container holds."""
    if kind in _ARRAY_KINDS:
        return compute_state_digests([value.detach() if kind == "tensor" else value])
    container = get_fields(value) if kind == "instance" else value
    items = (*container, *container.values()) if isinstance(container, dict) else container
    return [item if type(item) in (int, float, str) else id(item) for item in items]


def _count_parents(graph: Graph) -> Counter[Value]:
    """Count the references to each node from within the state."""
    parents = {
        id(graph.objects[index]): node.items
        for index, node in enumerate(graph.nodes)
        if type(node) is Composite and node.kind in _PARENT_KINDS
    }
    counts = Counter(item for items in parents.values() for item in items)
    # A module holds each attribute and buffer, and so does the dict that lists them.
    counts.update(map(graph.references.get, graph.field_ids))
    return counts


def _count_outside_references(graph: Graph, index: int, parent_counts: Counter[Value]) -> int:
    # The other two references are graph.objects and the argument of getrefcount.
    return sys.getrefcount(graph.objects[index]) - parent_counts[index,] - 2


def _is_loaded_later(variable: Variable, binding: _Binding) -> bool:
    return binding.position is None or variable[1] in _list_loaded_names(*binding.position)


@functools.lru_cache(maxsize=64)
def _list_loaded_names(code: CodeType, start_offset: int) -> set[str]:
    """Return the local variables that the instructions from start_offset on may load."""
    names: set[str] = set()
    for instruction in dis.get_instructions(code):
        if instruction.offset >= start_offset and "LOAD_FAST" in instruction.opname:
            # From Python 3.13, one instruction may name two variables.
            argument = instruction.argval
            names.update(argument if isinstance(argument, tuple) else [argument])
    return names


def _group_by_object(variables: dict[Variable, _Binding]) -> dict[int, list[Variable]]:
    groups: dict[int, list[Variable]] = {}
    for variable, binding in variables.items():
        groups.setdefault(binding.identity, []).append(variable)
    return groups


def _read_variables() -> dict[Variable, _Binding]:
    """Return the local and global variables of the calling frames."""
    variables = {}
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_globals.get("__package__") == __package__:
            continue
        for name, value in frame.f_globals.copy().items():
            variables[id(frame.f_globals), name] = _Binding(id(value), type(value))
        code = frame.f_code
        if code.co_flags & inspect.CO_OPTIMIZED:
            local_values = frame.f_locals
            for name, value in local_values.items():
                is_shared = name in code.co_cellvars or name in code.co_freevars
                position = None if is_shared else (code, frame.f_lasti)
                binding = _Binding(id(value), type(value), position)
                variables[0 if is_shared else id(frame), name] = binding
            # Before Python 3.13 the frame keeps this dict, which would keep the values alive. A
            # fourth reference to it is a result of locals() that the program still uses.
            if type(local_values) is dict and sys.getrefcount(local_values) == 3:
                local_values.clear()
    return variables
