"""Compares the job's variables with their baseline, and adds what differs to a snapshot's graph."""

import functools
import itertools
import re
from collections import deque
from collections.abc import Iterator
from typing import Any

from stepmark.errors import UsageError
from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.instances import is_input_source
from stepmark.state.codec.library_objects import is_pure_data, is_resource
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.snapshot.format import Change
from stepmark.state.snapshot.graph import Graph
from stepmark.state.variables import guards, iterators
from stepmark.state.variables.accessors import get_accessors
from stepmark.state.variables.baselines import (
    BINDING_SUFFIX,
    CHANGED,
    Baseline,
    Variables,
    join_variable_path,
)
from stepmark.state.variables.inspection import Global, Locals

_PROFILER_METHODS = ("start", "stop", "enable", "disable", "__enter__", "__exit__")
_HOOK_METHODS = [
    f"register_{event}hook"
    for event in ("", "forward_", "forward_pre_", "full_backward_", "step_pre_", "step_post_")
]


class LibraryChangeError(Exception):
    """A change inside the library object at path `args[0]` cannot be saved."""


class ChangeFinder:
    """Used for one snapshot, whose graph already holds the state."""

    def __init__(self, variables: Variables, graph: Graph) -> None:
        self._variables, self._inspector, self._graph = variables, variables.inspector, graph
        self._baselines = variables.baselines
        self._changes: list[Change] = []
        # The owner's path and the effect of each assignment that a resumed job must repeat.
        self._lazy_values: list[tuple[str, Any]] = []
        self._library_path: str | None = None
        self._is_kept: dict[int, bool] = {}
        self._pending: deque[tuple[Baseline, dict[Any, Any], dict[Any, Any]]] = deque()

    def find_changes(self, owners: dict[str, Any]) -> list[Change]:
        variables, graph = self._variables, self._graph
        variables.unsaved = {}
        roots = variables.list_roots(graph, owners)
        for path, root in roots.items():
            baseline = variables.by_path.get(path)
            if type(root) is Locals:
                self._baselines.setdefault(id(root), Baseline(path, root, {}, {}))
            elif baseline and id(root) in graph.references and id(root) not in self._baselines:
                # A restore loads this state_dict object into the one that it has replaced.
                self._baselines.pop(id(baseline.value), None)
                self._baselines[id(root)], baseline.value = baseline, root
        graph.variables = self
        for path, root in roots.items():
            self._visit_link(path, root)
        for fields in variables.late_modules.list_changes():
            if self._add_change(*fields):
                self._changes.pop()
        while self._pending:
            self._compare_contents(*self._pending.popleft())
        graph.variables = None
        reached_ids = self._inspector.state_ids.union(self._is_kept, graph.references)
        for identity in self._baselines.keys() - reached_ids:
            if type((baseline := self._baselines[identity]).value) is not Global:
                del self._baselines[identity]  # Frees an object that is out of reach.
                self._inspector.forget_object(baseline.value)
                baseline.value, baseline.fields, baseline.links = None, {}, {}
        self._inspector.hasher.end_snapshot()
        omitted = {
            (_get_scope(path), guard)
            for path, effect in self._lazy_values
            for guard in guards.find_guard_names(variables.code_objects, {effect})
        }
        return [
            change
            for change in self._changes
            if (_get_scope(change.path), _get_name(change.path, change.key)) not in omitted
        ]

    def has_fields(self, value: Any) -> bool:
        """A resumed job has not imported the libraries that the loop imports."""
        is_imported = type(value).__module__ in self._variables.module_names
        return self._inspector.has_fields(value) or (is_imported and is_pure_data(value))

    def is_kept(self, value: Any) -> bool:
        """Whether a resumed job has this object already, so that its contents need no copy."""
        identity = id(value)
        if identity in self._inspector.state_ids:
            return identity not in self._graph.references
        if (baseline := self._baselines.get(identity)) is None:
            self._variables.name_member(value)
            return False
        if identity not in self._is_kept:
            self._is_kept[identity] = self._enqueue_if_comparable(baseline)
            if not self._is_kept[identity]:
                self._inspector.forget_object(value)
                baseline.digest, baseline.fields, baseline.links = CHANGED, {}, {}
        return self._is_kept[identity]

    def _enqueue_if_comparable(self, baseline: Baseline) -> bool:
        """Return False if assignments to its fields cannot express what happened to the object."""
        value, digest = baseline.value, baseline.digest
        if digest is CHANGED or (
            digest is not None and digest != self._inspector.compute_digest(value)
        ):
            return False
        contents = None if baseline.is_opaque else self._inspector.read_contents(value)
        fields, links = contents or ({}, {})
        if type(value) in CONTAINERS and digest is None and type(value) not in (tuple, frozenset):
            keys = list(fields)[: len(baseline.fields) if isinstance(value, dict) else None]
            if len(fields) != len(value) or list(map(hash, keys)) != [*map(hash, baseline.fields)]:
                return False
        self._pending.append((baseline, fields, links))
        return True

    def _compare_contents(
        self, baseline: Baseline, fields: dict[Any, Any], links: dict[Any, Any]
    ) -> None:
        owner, first_index = baseline.value, len(self._changes)
        unsaved_count, self._library_path = len(self._variables.unsaved), baseline.library_path
        if baseline.library_path and baseline.is_opaque:
            return
        accessors = get_accessors(owner)  # Each returns a new object, so equality counts.
        for key, value in fields.items():
            if accessors and baseline.fields[key] == value:
                continue
            if baseline.library_path and key not in baseline.fields and _is_cached(owner, key):
                continue
            if baseline.fields.get(key, CHANGED) is not value:
                self._add_assignment(baseline, key, value)
            elif id(value) in self._baselines and not self.is_kept(value):
                self._add_change("follow", baseline.path, key, value)
        if type(owner) is not Locals and not is_input_source(type(owner)):
            for key in (key for key in baseline.fields if key not in fields):
                self._add_change("delete", baseline.path, key, None)
        if id(owner) in self._graph.references and len(self._variables.unsaved) > unsaved_count:
            del self._changes[first_index:]  # Only load_state_dict can keep its fields consistent.
        self._add_position(baseline.path, owner, type(owner).__name__)
        for key, value in links.items():
            self._visit_link(join_variable_path(baseline, key), value)

    def _add_assignment(self, baseline: Baseline, key: Any, value: Any) -> None:
        state, path = self._variables.state, join_variable_path(baseline, key)
        initial = baseline.fields.get(key, CHANGED if type(baseline.value) is Locals else None)
        if initial is state and _is_new_state(value, state):
            raise UsageError(
                f"{path} was the state and has been rebound inside the loop, so checkpoints would "
                "hold the initial object; change it in place, as in state.update(...)"
            )
        unsaved = self._add_change("assign", baseline.path, key, value)
        if unsaved:
            self._variables.unsaved[path] = type(unsaved[0]).__name__
        # A resumed job creates its own resources, and fills its own caches.
        is_whole = any(item is value or item is key for item in unsaved)
        is_whole |= bool(unsaved) and not self._inspector.has_fields(value) and is_pure_data(value)
        is_constant = is_whole and not (
            issubclass(type(value), Iterator | UnsavedValue)
            or self._inspector.hash_known_type(value)
        )
        name = _get_name(baseline.path, key)
        has_resource = any(map(is_resource, unsaved))
        is_lazy = (initial is None or key not in baseline.fields) and has_resource
        if initial is None and is_constant:
            is_lazy |= guards.is_assigned_on_demand(self._variables.code_objects, name)
        is_named = type(baseline.value) not in CONTAINERS
        if is_named and (is_lazy or is_constant):
            effect = f"{name}=" if has_resource else f"repeated {name}="
            self._lazy_values.append((baseline.path, effect))
        elif is_named and has_resource:
            self._lazy_values.append((baseline.path, f"only {name}="))
        if is_lazy or has_resource:
            self._changes.pop()
        elif key in baseline.fields and initial is not state:
            baseline.fields[key] = CHANGED

    def _visit_link(self, path: str, value: Any) -> None:
        """A restore cannot put another object here, so it cannot install a placeholder either."""
        if id(value) in self._baselines:
            if not self.is_kept(value) and any(item is value for item in self._add_value(value)[1]):
                self._add_change("refuse", path, None, type(value).__name__)
        elif issubclass(type(value), Iterator) and type(value) is not itertools.chain:
            # An inner loop has started again. Its first iterator takes over the position.
            is_generator = self._inspector.compute_digest(value)
            if is_generator or self._variables.is_unreadable_iterator(value):
                self._add_change("refuse", path, None, type(value).__name__)
            self._add_position(path, value, iterators.describe_iterator(value))
            for key, source in (self._inspector.read_contents(value) or ({}, {}))[1].items():
                self._visit_link(f"{path}[{key}]", source)

    def _add_position(self, path: str, value: Any, description: str) -> None:
        if (position := iterators.read_position(value)) is not None:
            self._add_change("advance", path, description, position)

    def _add_change(self, action: str, path: str, key: Any, value: Any) -> list[Any]:
        """Return the objects in key and value that cannot be saved."""
        if not self._variables.is_enabled and id(value) not in self._graph.references:
            return []
        (saved_key, unsaved_keys), (saved, unsaved) = self._add_value(key), self._add_value(value)
        self._changes.append(Change(action, path, saved_key, saved))
        return unsaved + unsaved_keys

    def _add_value(self, value: Any) -> tuple[Any, list[Any]]:
        graph, origins = self._graph, self._variables.origins
        graph.opaque_indexes.clear()
        saved, unsaved = graph.add_root("a variable of the loop", value), []
        for index in graph.opaque_indexes:
            node, item = graph.nodes[index], graph.objects[index]
            if origins.find_path(item) is None or self._is_kept.get(id(item)) is False:
                node.kind = "unsaved"
                unsaved.append(item)
        if unsaved and self._library_path:
            raise LibraryChangeError(self._library_path)
        return saved, unsaved


def omit_setup_flags(changes: list[Change], variables: Variables, code: list[str]) -> list[Change]:
    """Leave out the flags that record a log handler, a started profiler, or a hook or class.

    `code` describes the hooks and classes that a resumed job must install again.
    """
    effects = {"addHandler", "basicConfig", *re.findall(r"\w+(?=,|$| with digest)", ",".join(code))}
    effects.update(_HOOK_METHODS if code else ())
    for path, baseline in variables.by_path.items():
        if baseline.is_opaque and "profile" in type(baseline.value).__name__.lower():
            effects.update(f"{path.rpartition('.')[2]}.{name}" for name in _PROFILER_METHODS)
    flags = guards.find_guard_names(variables.code_objects, effects)
    return [
        c for c in changes if type(c.value) is not bool or _get_name(c.path, c.key) not in flags
    ]


def _is_cached(owner: object, key: Any) -> bool:
    return isinstance(getattr(type(owner), str(key), None), functools.cached_property)


def _get_name(path: str, key: Any) -> Any:
    return path.removesuffix(BINDING_SUFFIX).rpartition(".")[2] if key == "cell_contents" else key


def _get_scope(path: str) -> str:
    """Each global and closure variable has a path of its own."""
    return "" if path.endswith(BINDING_SUFFIX) else path


def _is_new_state(value: Any, state: Any) -> bool:
    """The name may also be reused for something else, as in `state = optimizer.state[p]`."""
    if value is state or type(value) is not type(state):
        return False
    return not isinstance(state, dict) or value.keys() >= state.keys()
