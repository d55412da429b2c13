"""Reads the variables in a snapshot of format version 2, into the state keys of their names."""

import ast
import re
from collections.abc import Callable
from types import FunctionType
from typing import Any, NamedTuple

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.instances import get_fields, is_immutable, set_field
from stepmark.state.codec.packing import MIN_ITEM_COUNT
from stepmark.state.memory.ranges import get_layout
from stepmark.state.snapshot.format import (
    Array,
    Change,
    Node,
    Structure,
    Value,
    get_node_index,
    list_reachable,
)
from stepmark.state.snapshot.graph import IMMUTABLE_KINDS
from stepmark.state.snapshot.migration import has_initial_scalar
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.paths import join_path
from stepmark.state.variables.declarations import Declarations, describe_remedy
from stepmark.state.variables.exemptions import is_clock_reading

_VARIABLE_ORIGIN = re.compile(r"<before (?:steps|loop)>(.*)", re.DOTALL)
_SEGMENT = re.compile(
    r"""\.\w+|\[(?:-?\d+|<key \d+>|'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")\]|<member>\d+|.+""",
    re.DOTALL,
)
_BINDING_SUFFIX = "<binding>"
_NOT_FOUND = object()


class _Location(NamedTuple):
    """A path such as `train().self.history[0]`, split after the name of a state key."""

    prefix: str
    key: str
    segments: list[str]


class SavedVariables:
    """`variables` has the new process's variables by name."""

    def __init__(self, variables: dict[str, Any], declarations: Declarations) -> None:
        self._variables = variables
        self._declarations = declarations
        self._state: Any = None
        self._moved_values: dict[str, Any] = {}
        self._prefixes: dict[str, str] = {}
        self._initial_objects: dict[str, Any] = {}
        self._assignments: list[tuple[Any, Value, Change]] = []

    def locate_objects(self, structure: Structure, state: Any, origins: Origins) -> None:
        """Call before the restore. It refuses a variable that is neither moved nor declared."""
        changes = [
            c for c in _list_changes(structure) if not self._is_redundant(c, structure, origins)
        ]
        node_paths = {
            index: match[1]
            for index, origin in structure.origins.items()
            if (match := _VARIABLE_ORIGIN.fullmatch(origin))
        }
        if not (structure.changes or node_paths):
            return
        self._state, self._initial_objects = state, origins.objects
        linked = node_paths.keys() & _list_linked_indexes(structure)
        self._match_keys(structure, [*map(_get_path, changes), *(node_paths[i] for i in linked)])
        if structure.program != origins.program:
            self._keep_new_scalars(structure)
        missing_paths = []
        for index, path in node_paths.items():
            is_constant = structure.nodes[index].kind == "reference"
            if (value := self._find_object(path, is_constant)) is not _NOT_FOUND:
                origins.objects[structure.origins[index]] = value
            elif structure.nodes[index].kind not in IMMUTABLE_KINDS and (
                index <= get_node_index(structure.state) or index in linked
            ):
                missing_paths.append(path)
        for change in changes:
            if not self._add_assignment(change):
                missing_paths.append(_get_path(change))
        missing = {_get_name(path) for path in missing_paths if not self._is_declared(path)}
        if names := sorted(name for name in missing if name.rpartition(".")[0] not in missing):
            raise MismatchError(
                f"this checkpoint of release 0.2.0 holds variables outside `state`: "
                f"{', '.join(names)}. A variable that moves into `state` under the same name "
                f"resumes with its value. {describe_remedy(names, self._declarations.names)}"
            )
        self._check_moved_values(structure)
        callables = structure.callables.items()
        structure.callables = {
            p: d for p, d in callables if "()." not in p or not self._is_declared(p)
        }

    def _check_moved_values(self, structure: Structure) -> None:
        for owner, key, change in self._assignments:
            roots = [change.value] if owner is self._state and type(change.value) is tuple else []
            indexes = list_reachable(structure.nodes, roots)
            if any(structure.nodes[index].kind == "unsaved" for index in indexes):
                raise MismatchError(
                    f"release 0.2.0 could not save the value of {key}, so moving it into `state` "
                    "needs a new job. To start it afresh instead, list it in process_local."
                )

    def apply_changes(self, get_object: Callable[[Value], Any]) -> None:
        """Call after the restore, which has removed the keys that the snapshot lacks."""
        for name, value in self._moved_values.items():
            self._state[name] = value
        for owner, saved_key, change in self._assignments:
            key, value = get_object(saved_key), get_object(change.value)
            if change.action == "delete":
                vars(owner).pop(key, None)
            elif type(owner) in CONTAINERS:
                owner[key] = value
            else:
                set_field(owner, key, value)

    def check_aliases(self, list_referring_names: Callable[[list[Any]], list[str]]) -> None:
        """Call after `apply_changes`, which replaces the value of a variable that was rebound."""
        for key, value in self._moved_values.items():
            is_replaced = self._state[key] is not value and not is_immutable(value)
            if is_replaced and (names := list_referring_names([value])):
                raise MismatchError(
                    f"this checkpoint of release 0.2.0 replaces state[{key!r}], so "
                    f"{', '.join(names)} would keep its initial value; use state[{key!r}] instead"
                )

    def _is_redundant(self, change: Change, structure: Structure, origins: Origins) -> bool:
        """Whether the new process has the variable's value once the state is restored."""
        name = (path := _get_path(change)).rpartition(".")[2]
        is_variable = change.path.endswith(("()", "'", _BINDING_SUFFIX))  # It is no item or field.
        if type(change.value) is not tuple:
            return is_variable and is_clock_reading(self._variables.get(name))
        node, origin = structure.nodes[change.value[0]], structure.origins.get(change.value[0])
        if node.kind == "reference" and origin == f"<before loop>{path}":
            return True
        if change.action == "follow" and _is_view_of_state(node, structure, origins):
            return True
        if not (is_variable or change.action == "follow"):
            return False
        if name in self._variables:
            return origin in origins.objects and origins.objects[origin] is self._variables[name]
        root: Any = structure.nodes[get_node_index(structure.state)]
        return (name, change.value) in zip(root.keys, root.items, strict=False)

    def _match_keys(self, structure: Structure, paths: list[str]) -> None:
        """A new key stands for the variable of that name that has the shortest path."""
        root: Any = structure.nodes[get_node_index(structure.state)]
        keys = self._state.keys() - set(root.keys) if isinstance(self._state, dict) else set()
        locations = [location for path in paths for location in _list_locations(path)]
        for prefix, key, _ in sorted(locations, key=lambda location: location.prefix.count(".")):
            if key in keys and key not in self._moved_values:
                self._prefixes[prefix], self._moved_values[key] = key, self._state[key]

    def _keep_new_scalars(self, structure: Structure) -> None:
        """A variable that no step has changed yet may have moved too."""
        root: Any = structure.nodes[get_node_index(structure.state)]
        # Release 0.2.0 recorded no initial scalars of a larger dict.
        if isinstance(self._state, dict) and len(self._state) < MIN_ITEM_COUNT:
            for key, value in self._state.items():
                is_scalar = value is None or type(value) in (bool, int, float, str)
                is_new = type(key) is str and key.isascii() and key not in root.keys
                if is_scalar and is_new and not has_initial_scalar(structure, join_path("", key)):
                    self._moved_values[key] = value

    def _add_assignment(self, change: Change) -> bool:
        """Return False if the state has no object for it."""
        if change.action not in ("assign", "follow", "delete", "import"):
            return False
        # The path of an item whose key is no identifier is that of its container.
        if (path := _get_path(change)) in self._prefixes and path != change.path:
            self._assignments.append((self._state, self._prefixes[path], change))
            return change.action != "delete"
        owner = self._find_object(change.path)
        has_key = isinstance(owner, dict) or type(change.key) is int
        if not (has_key if type(owner) in CONTAINERS else _is_instance(owner)):
            return False
        self._assignments.append((owner, change.key, change))
        return True

    def _find_object(self, path: str, is_constant: bool = False) -> Any:
        """Only a constant, which the snapshot merely refers to, may be outside the state."""
        if path.startswith("state/"):  # An attribute that a state_dict omits.
            path = path.removeprefix("state/")
            ends = (match.start() for match in re.finditer(r"[.\[]|$", path))
            end = max((end for end in ends if path[:end] in self._initial_objects), default=0)
            return _follow_segments(self._initial_objects[path[:end]], _SEGMENT.findall(path[end:]))
        for prefix, key, segments in _list_locations(path):
            if prefix in self._prefixes:
                return _follow_segments(self._moved_values[key], segments)
        # A variable such as `scheduler` may lead to an object that is in the state.
        owners = [v for v in self._initial_objects.values() if hasattr(v, "state_dict")]
        state_ids = {id(v) for o in owners for v in (o, *getattr(o, "param_groups", ()))}
        for _, key, segments in _list_locations(path):
            root = self._variables.get(key, self._initial_objects.get(key, _NOT_FOUND))
            values = [_follow_segments(root, segments[:end]) for end in range(len(segments) + 1)]
            is_found = is_constant and values[-1] is not _NOT_FOUND
            if is_found or not state_ids.isdisjoint(map(id, values)):
                return values[-1]
        value = self._variables.get(path.partition(".")[2])
        return value if type(value) in (FunctionType, type) else _NOT_FOUND

    def _is_declared(self, path: str) -> bool:
        names = (
            key + "".join(s for s in rest if s[0] == ".") for _, key, rest in _list_locations(path)
        )
        return any(map(self._declarations.covers, [_get_name(path), *names]))


def _list_changes(structure: Structure) -> list[Change]:
    """Leave out unchanged globals, and the second entry of a local that a closure uses."""
    local_values = {(c.key, repr(c.value)) for c in structure.changes if "." not in c.path}
    return [
        change
        for change in structure.changes
        if change.action != "define" and (change.action, change.key) != ("import", None)
        if change.key != "cell_contents"
        or (_get_path(change).rpartition(".")[2], repr(change.value)) not in local_values
    ]


def _list_linked_indexes(structure: Structure) -> set[int]:
    """No change refers to a changed object behind a fixed link, such as `rng.bit_generator`."""
    roots = (v for c in structure.changes for v in (c.key, c.value) if type(v) is tuple)
    indexes = range(get_node_index(structure.global_generators) + 1, len(structure.nodes))
    saved = {i for i in indexes if structure.nodes[i].kind not in ("reference", "unsaved")}
    return saved - list_reachable(structure.nodes, roots)


def _get_path(change: Change) -> str:
    """Return the path of the changed variable. An iterator of a `for` statement has its type."""
    if change.path.startswith("<loop") and change.action in ("advance", "refuse"):
        return str(change.key or change.value).partition("[")[0]
    if change.action in ("advance", "refuse") or not str(change.key).isidentifier():
        return change.path
    path = change.path.removesuffix(_BINDING_SUFFIX)
    return f"{path}.{change.key}" if path == change.path else path


def _get_name(path: str) -> str:
    """Return `history` for `train().history[0]`, and `self.best` for `fit().self.best`."""
    if path.startswith("state/"):
        return path
    locations = _list_locations(path.removesuffix(".bit_generator"))
    return ".".join(location.key for location in locations[:2]) or path


def _list_locations(path: str) -> list[_Location]:
    scope, dot, rest = path.partition(".")
    segments = _SEGMENT.findall(dot + rest)
    return [
        _Location(scope + "".join(segments[: index + 1]), segment[1:], segments[index + 1 :])
        for index, segment in enumerate(segments)
        if segment[0] == "." and not scope.startswith("state/")
    ]


def _follow_segments(value: Any, segments: list[str]) -> Any:
    for segment in segments:
        if segment[0] == ".":
            value = getattr(value, segment[1:], _NOT_FOUND)
        elif segment == "['<factory>']":
            value = getattr(value, "default_factory", _NOT_FOUND)
        elif segment[0] != "[" or type(value) not in CONTAINERS:
            return _NOT_FOUND
        else:
            items = value if isinstance(value, dict) else dict(enumerate(value))
            if segment.startswith("[<key "):
                value = dict(enumerate(items.values())).get(int(segment[6:-2]), _NOT_FOUND)
            else:
                value = items.get(ast.literal_eval(segment[1:-1]), _NOT_FOUND)
    return value


def _is_instance(value: Any) -> bool:
    is_code = isinstance(value, type | FunctionType)
    return not is_code and bool(hasattr(value, "__dict__") or get_fields(value))


def _is_view_of_state(view: Node, structure: Structure, origins: Origins) -> bool:
    """Whether it lies inside an array of the state that the restore refills."""
    if type(view) is not Array:
        return False
    start, end = (view.offset + bound for bound in get_layout(view)[:2])
    for index, origin in structure.origins.items():
        node = structure.nodes[index]
        if type(node) is Array and node is not view and node.region == view.region:
            low, high, is_dense = get_layout(node)
            is_refilled = is_dense and origin in origins.objects and not node.has_new_memory
            if is_refilled and node.offset + low <= start and end <= node.offset + high:
                return True
    return False
