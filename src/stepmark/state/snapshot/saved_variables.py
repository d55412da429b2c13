"""Reads the variables in a snapshot of format version 2, into their new state keys."""

import enum
import io
import re
import sys
from collections.abc import Callable, Iterable
from itertools import filterfalse
from types import FunctionType
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.instances import get_fields, is_immutable, set_field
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
from stepmark.state.snapshot.migration import classify_added_keys
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.paths import is_subpath, join_path
from stepmark.state.snapshot.variable_paths import (
    BINDING_SUFFIX,
    NOT_FOUND,
    SEGMENT,
    follow_segments,
    get_changed_path,
    get_variable_name,
    list_locations,
    list_variable_names,
)
from stepmark.state.variables.declarations import Declarations, describe_remedy, format_declaration
from stepmark.state.variables.exemptions import is_clock_reading
from stepmark.state.variables.scopes import Variable

_VARIABLE_ORIGIN = re.compile(r"<before (?:steps|loop)>(.*)", re.DOTALL)


class SavedVariables:
    """`variables` are those of the new process.

    A saved variable has moved if a new state key has its name, or holds its initial object.
    """

    def __init__(self, variables: Iterable[Variable], declarations: Declarations) -> None:
        self._scoped_variables = {variable.key: variable.value for variable in variables}
        self._variables = {name: value for (_, name), value in self._scoped_variables.items()}
        self._declarations = declarations
        self._state: Any = None
        self._added_values: dict[Any, Any] = {}
        """The entries of the state that the snapshot lacks."""
        self._keys_by_id: dict[int, Any] = {}
        """For each object that only such an entry holds, its key."""
        self._filled_keys: set[Any] = set()
        self._rebound_keys: set[Any] = set()
        self._prefixes: dict[str, str] = {}
        self._initial_objects: dict[str, Any] = {}
        self._assignments: list[tuple[Any, Value, Change]] = []
        self._refills: list[tuple[Any, Change]] = []

    def locate_objects(
        self, structure: Structure, origins: Origins, saved_keys: list[Any]
    ) -> list[str]:
        """Call before the restore. It refuses a variable that is neither moved nor declared.

        Returns:
            Why the values of the new state keys may be wrong.
        """
        self._state, self._initial_objects = origins.objects[""], origins.objects
        added_keys = self._find_added_keys(structure, origins, set(saved_keys))
        changes = [
            c for c in _list_changes(structure) if not self._is_redundant(c, structure, origins)
        ]
        for change in changes:  # A module that the loop imported has no objects with an origin.
            if change.action == "import" and type(change.value) is tuple:
                structure.origins.setdefault(
                    change.value[0], f"<before loop>{get_changed_path(change)}"
                )
        node_paths = {
            index: match[1]
            for index, origin in structure.origins.items()
            if (match := _VARIABLE_ORIGIN.fullmatch(origin))
        }
        linked = node_paths.keys() & _list_linked_indexes(structure)
        self._match_keys([*map(get_changed_path, changes), *(node_paths[i] for i in linked)])
        missing_paths = []
        for index, path in node_paths.items():
            is_constant = structure.nodes[index].kind == "reference"
            if (value := self._find_object(path, is_constant)) is not NOT_FOUND:
                origins.objects[structure.origins[index]] = value
                self._filled_keys.add(self._keys_by_id.get(id(value)))
            elif structure.nodes[index].kind not in IMMUTABLE_KINDS and (
                index <= get_node_index(structure.state) or index in linked
            ):
                missing_paths.append(path)
        for change in changes:
            if not (self._add_assignment(change) or self._add_refill(change, structure)):
                missing_paths.append(get_changed_path(change))
        if names := list_variable_names(filterfalse(self._is_declared, missing_paths)):
            raise MismatchError(
                f"this checkpoint of release 0.2.0 holds variables outside `state`: "
                f"{', '.join(names)}. A variable that moves into `state` under the same name "
                f"resumes with its value. {''.join(map(_describe_counter, changes))}"
                f"{describe_remedy(names, self._declarations.names)}"
            )
        self._check_moved_values(structure)
        self._assign_instance_targets(structure)
        callables = structure.callables.items()
        structure.callables = {
            p: d for p, d in callables if "()." not in p or not self._is_declared(p)
        }
        unfilled = {
            key: is_new for key, is_new in added_keys.items() if key not in self._filled_keys
        }
        return _describe_unfilled_keys(unfilled, list_variable_names(missing_paths))

    def _find_added_keys(
        self, structure: Structure, origins: Origins, saved_keys: set[Any]
    ) -> dict[Any, bool]:
        """Return whether each is surely new, and not one that a step has deleted."""
        if structure.program == origins.program or not isinstance(self._state, dict):
            return {}
        keys = [k for k in self._state if type(k) is str and k.isascii() and k not in saved_keys]
        added_keys = classify_added_keys(structure, origins.target, keys)
        self._added_values = {key: self._state[key] for key in added_keys}
        claimed_ids = {id(origins.objects.get(origin)) for origin in structure.origins.values()}
        self._keys_by_id = {
            id(value): key
            for key in added_keys
            for path, value in origins.objects.items()
            if is_subpath(path, join_path("", key)) and id(value) not in claimed_ids
        }
        return added_keys

    def _check_moved_values(self, structure: Structure) -> None:
        for owner, key, change in self._assignments:
            roots = [change.value] if owner is self._state and type(change.value) is tuple else []
            indexes = list_reachable(structure.nodes, roots)
            if any(structure.nodes[index].kind == "unsaved" for index in indexes):
                raise MismatchError(
                    f"release 0.2.0 could not save the value of {key}, so moving it into `state` "
                    "needs a new job. To start it afresh instead, list it in process_local."
                )

    def _assign_instance_targets(self, structure: Structure) -> None:
        """Refill the initial instance of a rebound variable, which may remain as its alias."""
        for owner, key, change in self._assignments:
            index = get_node_index(change.value)
            is_new = index > get_node_index(structure.state) and index not in structure.origins
            if owner is self._state and is_new and structure.nodes[index].kind == "instance":
                paths = [path for path, v in self._initial_objects.items() if v is owner[key]]
                if len(paths) == 1:
                    structure.origins[index] = paths[0]
                    self._rebound_keys.add(key)

    def apply_changes(self, get_object: Callable[[Value], Any]) -> None:
        """Call after the restore, which has removed the keys that the snapshot lacks."""
        for name, value in self._added_values.items():
            self._state[name] = value
        for owner, saved_key, change in self._assignments:
            key, value = get_object(saved_key), get_object(change.value)
            if change.action == "delete":
                vars(owner).pop(key, None)
            elif change.action == "advance":
                owner.__setstate__(tuple(value))
            elif type(owner) in CONTAINERS:
                owner[key] = value
            else:
                set_field(owner, key, value)
        paths = [
            get_changed_path(c) for target, c in self._refills if get_object(c.value) is not target
        ]
        if names := list_variable_names(paths):
            raise MismatchError(
                f"this checkpoint of release 0.2.0 has another type or shape for "
                f"{', '.join(names)}; move each into `state` under the same name"
            )

    def check_aliases(self, list_referring_names: Callable[[list[Any]], list[str]]) -> None:
        """Call after `apply_changes`, which replaces the value of a variable that was rebound."""
        for key, value in self._added_values.items():
            is_constant = is_immutable(value) or isinstance(value, enum.Enum)
            is_replaced = self._state[key] is not value and not is_constant
            names = (
                list_referring_names([value]) if is_replaced or key in self._rebound_keys else []
            )
            if not is_replaced and (others := sorted({*names} - {key})):
                raise MismatchError(
                    f"this checkpoint of release 0.2.0 has a new object for {key}, so "
                    f"{', '.join(others)} would lose its initial value; give it a copy"
                )
            if is_replaced and names:
                raise MismatchError(
                    f"this checkpoint of release 0.2.0 replaces state[{key!r}], so "
                    f"{', '.join(names)} would keep its initial value; use state[{key!r}] "
                    "instead. If the loop does so already, list each: "
                    f"{format_declaration(names, self._declarations.names)}"
                )

    def _is_redundant(self, change: Change, structure: Structure, origins: Origins) -> bool:
        """Whether the new process has the variable's value once the state is restored."""
        name = (path := get_changed_path(change)).rpartition(".")[2]
        is_variable = change.path.endswith(("()", "'", BINDING_SUFFIX))  # It is no item or field.
        if type(change.value) is not tuple:
            return is_variable and is_clock_reading(self._variables.get(name))
        node, origin = structure.nodes[change.value[0]], structure.origins.get(change.value[0])
        if node.kind == "reference" and origin == f"<before loop>{path}":
            return True
        if (
            change.action == "follow"
            and (
                (origin is not None and not _VARIABLE_ORIGIN.fullmatch(origin))
                or _is_view_of_state(node, structure, origins)
            )
            and name not in self._added_values
        ):
            return True
        if not (is_variable or change.action == "follow"):
            return False
        if name in self._variables:
            return origin in origins.objects and origins.objects[origin] is self._variables[name]
        # The new code has removed an alias of a state key, unless a new key has its name.
        root: Any = structure.nodes[get_node_index(structure.state)]
        return change.value in root.items and name not in self._added_values

    def _match_keys(self, paths: list[str]) -> None:
        """A new key stands for the variable of that name that has the shortest path."""
        locations = [location for path in paths for location in list_locations(path)]
        for prefix, key, _ in sorted(locations, key=lambda location: location.prefix.count(".")):
            if key in self._added_values and key not in self._prefixes.values():
                self._prefixes[prefix] = key

    def _add_assignment(self, change: Change) -> bool:
        """Return False if the state has no object for it."""
        owner = self._find_object(change.path)
        if change.action not in ("assign", "follow", "delete", "import"):
            is_found = change.action == "advance" and type(owner) in (io.StringIO, io.BytesIO)
        # The path of an item whose key is no identifier is that of its container.
        elif (path := get_changed_path(change)) in self._prefixes and path != change.path:
            self._assignments.append((self._state, self._prefixes[path], change))
            self._filled_keys.add(self._prefixes[path])
            return change.action != "delete"
        elif type(owner) in CONTAINERS:
            is_found = isinstance(owner, dict) or type(change.key) is int
        else:
            is_found = _is_instance(owner)
        if is_found:
            self._assignments.append((owner, change.key, change))
            self._filled_keys.add(self._keys_by_id.get(id(owner)))
        return is_found

    def _add_refill(self, change: Change, structure: Structure) -> bool:
        """Return whether the variable refers to an object that the restore gives the value."""
        target = self._initial_objects.get(structure.origins.get(get_node_index(change.value), ""))
        is_found = (
            id(target) in self._keys_by_id and self._find_object(get_changed_path(change)) is target
        )
        self._refills += [(target, change)] if is_found else []
        return is_found

    def _find_object(self, path: str, is_constant: bool = False) -> Any:
        """Only a constant, which the snapshot merely refers to, may be outside the state."""
        if path.startswith("state/"):  # An attribute that a state_dict omits.
            path = path.removeprefix("state/")
            ends = (match.start() for match in re.finditer(r"[.\[]|$", path))
            end = max((end for end in ends if path[:end] in self._initial_objects), default=0)
            return follow_segments(self._initial_objects[path[:end]], SEGMENT.findall(path[end:]))
        for prefix, key, segments in list_locations(path):
            root = self._added_values[key] if prefix in self._prefixes else NOT_FOUND
            if (value := follow_segments(root, segments)) is not NOT_FOUND:
                return value
        # A variable such as `scheduler` may lead to an object that is in the state.
        owners = [v for v in self._initial_objects.values() if hasattr(v, "state_dict")]
        state_ids = {id(v) for o in owners for v in (o, *getattr(o, "param_groups", ()))}
        for prefix, key, segments in list_locations(path):
            root = self._find_variable(prefix.rpartition(".")[0], key)
            moved_ids = self._keys_by_id if root is not NOT_FOUND else {}
            if root is NOT_FOUND:
                root = self._variables.get(key, self._initial_objects.get(key, NOT_FOUND))
            values = [follow_segments(root, segments[:end]) for end in range(len(segments) + 1)]
            is_found = is_constant and values[-1] is not NOT_FOUND
            if is_found or any(id(v) in state_ids or id(v) in moved_ids for v in values):
                return values[-1]
        value = self._variables.get(path.partition(".")[2])
        return value if type(value) in (FunctionType, type) else NOT_FOUND

    def _find_variable(self, scope: str, name: str) -> Any:
        """`scope` is a module's name, or a function's followed by `()`."""
        if scope.endswith("()"):
            return self._scoped_variables.get((scope.removesuffix("()"), name), NOT_FOUND)
        return getattr(sys.modules.get(scope), "__dict__", {}).get(name, NOT_FOUND)

    def _is_declared(self, path: str) -> bool:
        names = (
            key + "".join(s for s in rest if s[0] == ".") for _, key, rest in list_locations(path)
        )
        return any(map(self._declarations.covers_name, [get_variable_name(path), *names]))


def _describe_unfilled_keys(keys: dict[Any, bool], dropped_names: list[str]) -> list[str]:
    """`keys` get no saved value. Each has whether it is surely new."""
    if keys and dropped_names:
        return [
            f"State key {', '.join(map(repr, keys))} would start at its initial value, and the "
            f"declared {', '.join(dropped_names)} afresh. That is wrong if the key takes over such "
            "a variable's progress: give it the variable's name and type, or start a new job."
        ]
    if uncertain_keys := [key for key, is_new in keys.items() if not is_new]:
        return [
            f"State key {', '.join(map(repr, uncertain_keys))} would start at its initial value. "
            "That is wrong if a step has deleted it: remove it from the initial state."
        ]
    return []


def _describe_counter(change: Change) -> str:
    """The state cannot hold an itertools.count, and the snapshot lacks its step."""
    if (change.action, change.key) != ("advance", "count") or change.path.startswith("<loop"):
        return ""
    return f"The next value of {get_variable_name(change.path)} is {change.value} times its step. "


def _list_changes(structure: Structure) -> list[Change]:
    """Leave out unchanged globals, and the second entry of a local that a closure uses."""
    local_values = {(c.key, repr(c.value)) for c in structure.changes if "." not in c.path}
    return [
        change
        for change in structure.changes
        if change.action != "define" and (change.action, change.key) != ("import", None)
        if change.key != "cell_contents"
        or (get_changed_path(change).rpartition(".")[2], repr(change.value)) not in local_values
    ]


def _list_linked_indexes(structure: Structure) -> set[int]:
    """No change refers to a changed object behind a fixed link, such as `rng.bit_generator`."""
    roots = (v for c in structure.changes for v in (c.key, c.value) if type(v) is tuple)
    indexes = range(get_node_index(structure.global_generators) + 1, len(structure.nodes))
    saved = {i for i in indexes if structure.nodes[i].kind not in ("reference", "unsaved")}
    return saved - list_reachable(structure.nodes, roots)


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
