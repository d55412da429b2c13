"""Reads the variables in a snapshot of format version 2, into the state keys of their names."""

import ast
import re
from collections.abc import Callable
from types import FunctionType
from typing import Any, NamedTuple

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.instances import get_fields, set_field
from stepmark.state.snapshot.format import Change, Structure, Value
from stepmark.state.snapshot.origins import Origins
from stepmark.state.variables.declarations import Declarations, describe_remedy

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
        if not (changes or node_paths):
            return
        self._state, self._initial_objects = state, origins.objects
        self._match_keys(structure, [*map(_get_path, changes)])
        missing_paths = []
        for index, path in node_paths.items():
            if (value := self._find_object(path)) is not _NOT_FOUND:
                origins.objects[structure.origins[index]] = value
            elif index <= _get_index(structure.state):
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

    def _is_redundant(self, change: Change, structure: Structure, origins: Origins) -> bool:
        """Whether it binds a variable to an object of the state, which the job still reaches."""
        if type(change.value) is not tuple:
            return False
        if (name := _get_path(change).rpartition(".")[2]) in self._variables:
            origin = structure.origins.get(change.value[0])
            return origin in origins.objects and origins.objects[origin] is self._variables[name]
        root: Any = structure.nodes[_get_index(structure.state)]
        return (name, change.value) in zip(root.keys, root.items, strict=False)

    def _match_keys(self, structure: Structure, paths: list[str]) -> None:
        """A new key stands for the variable of that name that has the shortest path."""
        root: Any = structure.nodes[_get_index(structure.state)]
        keys = self._state.keys() - set(root.keys) if isinstance(self._state, dict) else set()
        locations = [location for path in paths for location in _list_locations(path)]
        for prefix, key, _ in sorted(locations, key=lambda location: location.prefix.count(".")):
            if key in keys and key not in self._moved_values:
                self._prefixes[prefix], self._moved_values[key] = key, self._state[key]

    def _add_assignment(self, change: Change) -> bool:
        """Return False if the state has no object for it."""
        if change.action not in ("assign", "follow", "delete", "import"):
            return False
        if (path := _get_path(change)) in self._prefixes:
            self._assignments.append((self._state, self._prefixes[path], change))
            return change.action != "delete"
        owner = self._find_object(change.path)
        if type(owner) not in CONTAINERS and not _read_fields(owner):
            return False
        self._assignments.append((owner, change.key, change))
        return True

    def _find_object(self, path: str) -> Any:
        if path.startswith("state/"):  # An attribute that a state_dict omits.
            path = path.removeprefix("state/")
            ends = (match.start() for match in re.finditer(r"[.\[]|$", path))
            end = max((end for end in ends if path[:end] in self._initial_objects), default=0)
            return _follow_segments(self._initial_objects[path[:end]], _SEGMENT.findall(path[end:]))
        for prefix, key, segments in _list_locations(path):
            if prefix in self._prefixes:
                return _follow_segments(self._moved_values[key], segments)
        # A variable such as `scheduler` may lead to an object that is in the state.
        state_ids = {id(v) for v in self._initial_objects.values() if hasattr(v, "state_dict")}
        for _, key, segments in _list_locations(path):
            root = self._variables.get(key, self._initial_objects.get(key))
            values = [_follow_segments(root, segments[:end]) for end in range(len(segments) + 1)]
            if not state_ids.isdisjoint(map(id, values)):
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
    return ".".join(location.key for location in _list_locations(path)[:2]) or path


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
        elif segment[0] != "[" or type(value) not in CONTAINERS:
            return _NOT_FOUND
        else:
            items = value if isinstance(value, dict) else dict(enumerate(value))
            if segment.startswith("[<key "):
                value = dict(enumerate(items.values())).get(int(segment[6:-2]), _NOT_FOUND)
            else:
                value = items.get(ast.literal_eval(segment[1:-1]), _NOT_FOUND)
    return value


def _read_fields(value: Any) -> dict[str, Any]:
    return {} if isinstance(value, type | FunctionType) else get_fields(value)


def _get_index(value: Any) -> int:
    return int(value[0])
