"""The variables in a snapshot of format version 2. Only objects of the state get their values."""

import re
import sys
from collections.abc import Callable, Iterable
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.codec.instances import set_field
from stepmark.state.snapshot.format import Array, Change, Structure, Value, get_node_index
from stepmark.state.snapshot.graph import IMMUTABLE_KINDS
from stepmark.state.variables.clock_readings import is_clock_reading
from stepmark.state.variables.declarations import Declarations, format_declaration
from stepmark.state.variables.scopes import Variable

_VARIABLE_ORIGIN = re.compile(r"<before (?:steps|loop)>(.*)", re.DOTALL)
_SEGMENT = re.compile(r"\.(\w+)|\['(.*?)'\]|\[(\d+)\]|.+")


class SavedVariables:
    """`variables` are those of the new process, and `objects` its initial state by origin."""

    def __init__(
        self, variables: Iterable[Variable], declarations: Declarations, objects: dict[str, Any]
    ) -> None:
        self._variables = {variable.key[1]: variable.value for variable in variables}
        self._declarations, self._objects = declarations, objects
        self._assignments: list[tuple[Any, Change]] = []

    def check_changes(self, structure: Structure) -> None:
        """Before the restore, refuse each undeclared variable that the loop had changed."""
        owners = [value for value in self._objects.values() if hasattr(value, "state_dict")]
        owner_ids = {id(v) for o in owners for v in (o, *getattr(o, "param_groups", ()))}
        nodes, paths = structure.nodes, []
        arrays = (nodes[i] for i, origin in structure.origins.items() if origin in self._objects)
        regions = {a.region for a in arrays if type(a) is Array and not a.has_new_memory}
        for index, origin in structure.origins.items():
            if not (match := _VARIABLE_ORIGIN.fullmatch(origin)):
                continue
            node, values = nodes[index], self._follow_path(match[1])
            is_in_state = not owner_ids.isdisjoint(map(id, values))
            if values[-1] is not None and (is_in_state or node.kind == "reference"):
                self._objects[origin] = values[-1]
            elif node.kind == "reference":
                paths += [match[1]] if index <= get_node_index(structure.state) else []
            elif node.kind not in IMMUTABLE_KINDS and getattr(node, "region", None) not in regions:
                paths.append(match[1].removesuffix(".bit_generator"))
        for change in structure.changes:
            if self._is_redundant(change, structure):
                continue
            values = self._follow_path(change.path)
            is_in_state = values[-1] is not None and not owner_ids.isdisjoint(map(id, values))
            if is_in_state and change.action in ("assign", "follow"):
                self._assignments.append((values[-1], change))
            else:
                paths.append(_get_changed_path(change))
        names = sorted(set(map(_get_name, paths)))
        if names := [name for name in names if not self._declarations.covers_name(name)]:
            raise MismatchError(
                f"this checkpoint of release 0.2.0 holds variables outside `state`: "
                f"{', '.join(names)}. They are no longer restored. Finish the job with release "
                "0.2.0, or start a new one from stepmark.load_state. If a new process may start "
                f"them afresh, list them: {format_declaration(names, self._declarations.names)}"
            )

    def assign_attributes(self, get_object: Callable[[Value], Any]) -> None:
        """After the restore, assign what the state_dict of an object in the state may omit."""
        for owner, change in self._assignments:
            key, value = get_object(change.key), get_object(change.value)
            if isinstance(owner, dict | list):
                owner[key] = value
            else:
                set_field(owner, key, value)

    def _is_redundant(self, change: Change, structure: Structure) -> bool:
        """Whether it needs no assignment. `check_changes` checks an initial object's contents."""
        if change.action == "define" or (change.action, change.key) == ("import", None):
            return True
        path, origin = (
            _get_changed_path(change),
            structure.origins.get(get_node_index(change.value)),
        )
        value = self._follow_path(path)[-1]
        if origin is None:
            return type(change.value) is not tuple and is_clock_reading(value)
        is_same = value is not None and self._objects.get(origin) is value
        return is_same or change.action == "follow" or origin == f"<before loop>{path}"

    def _follow_path(self, path: str) -> list[Any]:
        """Return the objects along a path such as `train().self.history[0]`, or None for each."""
        if path.startswith("state/"):
            path = path.removeprefix("state/")
            name = max((origin for origin in self._objects if path.startswith(origin)), key=len)
            values = [self._objects[name]]
        else:
            path = _remove_scope(path)
            name = re.split(r"\W", path)[0]
            values = [self._variables.get(name)]
        rest = path.removeprefix(name).replace("['<factory>']", ".default_factory")
        for attribute, key, index in _SEGMENT.findall(rest):
            parent = values[-1]
            items = dict(enumerate(parent)) if isinstance(parent, list | tuple) else parent
            item = items.get(int(index) if index else key) if isinstance(items, dict) else None
            values.append(getattr(parent, attribute, None) if attribute else item)
        return values


def _get_changed_path(change: Change) -> str:
    """An iterator of a `for` statement has its type in place of a path."""
    if change.action in ("advance", "refuse"):
        is_iterator = change.path.startswith("<loop")
        return str(change.key or change.value) if is_iterator else change.path
    path = change.path.removesuffix("<binding>")
    if change.key == "cell_contents":  # A closure's variable has the name of the local.
        return f"{path.partition('.')[0]}.{path.rpartition('.')[2]}"
    if path != change.path:
        return path
    return f"{path}.{change.key}" if str(change.key).isidentifier() else f"{path}[{change.key!r}]"


def _remove_scope(path: str) -> str:
    """Remove the leading name of a function or a module."""
    parts = path.split(".")
    counts = (count for count in range(len(parts)) if ".".join(parts[:count]) in sys.modules)
    return ".".join(parts[max(counts, default=1) :]) or path


def _get_name(path: str) -> str:
    """Return `history` for `train().history[0]`, and `self.best` for `fit().self.best`."""
    name = path if path.startswith("state/") else _remove_scope(path)
    return ".".join(re.split(r"\.?[\[<]", name)[0].split(".")[:2]) or path
