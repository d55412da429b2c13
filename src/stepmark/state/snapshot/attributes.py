"""Saves and restores the attributes of modules, optimizers and other objects with `state_dict`.

A snapshot omits an attribute that no step has changed, so a resume keeps the new process's value.
The same holds for the fields of the instances inside an attribute. See journal/attributes.md.
"""

import enum
from collections.abc import Container, Iterable, Iterator
from typing import Any

from stepmark.state.codec import instances
from stepmark.state.codec.containers import CONTAINERS, SET_KINDS
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.snapshot.credentials import has_unsaved_credential, is_omitted_text
from stepmark.state.snapshot.fingerprints import Baseline, FindPath, FingerprintReader, JobContext
from stepmark.state.snapshot.format import AttributeTable, Composite, Node, Scalar, list_reachable
from stepmark.state.snapshot.graph import IMMUTABLE_KINDS, Graph
from stepmark.state.snapshot.owners import Owner
from stepmark.state.snapshot.paths import ADDED_PREFIX, ATTRIBUTES, SUBMODULES, join_attribute_path
from stepmark.state.variables.clock_readings import is_clock_reading, is_later_reading
from stepmark.state.variables.exemptions import AttributeHolder, is_exempt_class, is_output_file

_MISSING = object()
# What a value contains: a mutable container, an instance, or anything else, such as an array.
_HAS_CONTAINER, _HAS_INSTANCE, _HAS_OTHER = 1, 2, 4
_FLAGS = (
    dict.fromkeys([*CONTAINERS.values(), "bytearray"], _HAS_CONTAINER)
    | dict.fromkeys([*IMMUTABLE_KINDS, "enum", "global"], 0)
    | dict.fromkeys(["instance", "cycle", "reference"], _HAS_INSTANCE)
)


class AttributeTracker:
    """Created before any restore, from the graph of the initial state.

    Attributes:
        opaque_objects: By id, the initial objects that a snapshot can only refer to.
        unchanged_seconds: By name, the CPU time that the last snapshot took to compare an
            attribute which it then omitted.
        credential_names: The undeclared attributes that a snapshot has omitted as credentials.
        changed_names: The attributes and fields of initial objects that a step has newly changed.
        restored_names: The attributes that the restored snapshot had as changed.
    """

    def __init__(self, graph: Graph, find_path: FindPath, job: JobContext) -> None:
        # A digest must cover all fields that a snapshot would save, whatever __getstate__ omits.
        classes = [*graph.classes.values(), *(type(owner.root) for owner in graph.owners)]
        modules = {cls.__module__ for cls in classes if not issubclass(cls, enum.Enum)}
        self._job = job._replace(is_job_module=lambda n: n in modules or job.is_job_module(n))
        self._find_path, self._is_job_module = find_path, job.is_job_module
        self.unchanged_seconds: dict[str, float] = {}
        self.credential_names: set[str] = set()
        self.changed_names: set[str] = set()
        self.restored_names: set[str] = set()
        self.opaque_objects = {i: graph.objects[n] for i, (n,) in graph.opaque_references.items()}
        object_indexes = list_reachable(
            graph.nodes,
            [table.values for table in graph.tables if graph.nodes[table.owner].kind == "object"],
            lambda index: index >= graph.attributes_start,
        )
        opaque = [graph.objects[i] for i in object_indexes if graph.nodes[i].kind == "reference"]
        # Each snapshot refers to these, so that the check of the variables covers their closures.
        self._functions = [
            v for v in self.opaque_objects.values() if issubclass(type(v), instances.CODE_TYPES)
        ]
        reader = self._create_reader(graph)
        self._opaque_baselines = {id(v): Baseline([reader.compute_fingerprint(v)]) for v in opaque}
        # By origin and name. An attribute with None has changed, or is always saved.
        self._baselines: dict[str | None, dict[str, Baseline | None]] = {}
        self._record_baselines(graph, reader)
        self._clock_readings = {
            (find_path(owner.root), name): value
            for owner in graph.owners
            if owner.is_object
            for name, value in owner.read_attributes().items()
            if is_clock_reading(value)
        }

    def _is_declared(self, origin: str | None, name: str) -> bool:
        return _get_variable_name(origin, name) in self._job.declarations.names

    def list_declared_values(self, owner: Owner) -> list[Any]:
        origin = self._find_path(owner.root)
        return [v for n, v in owner.read_attributes().items() if self._is_declared(origin, n)]

    def add_tables(self, graph: Graph) -> None:
        """Add the changed attributes to the graph of a snapshot."""
        reader, self.unchanged_seconds = self._create_reader(graph), {}

        def select_fields(instance: object, fields: dict[str, Any]) -> dict[str, Any]:
            return self._select_changed(self._find_path(instance), fields, reader, graph)

        graph.select_fields = select_fields
        for owner in graph.iterate_owners():
            if not (owner.is_object and reader.is_exempt(owner.root)):
                self._add_table(graph, owner, reader)
        graph.select_fields = None  # The reference cycle would keep rebound arrays alive.
        for function in self._functions:
            graph.add_reference(function)

    def select_added_fields(
        self, graph: Graph, instance: object, fields: dict[str, Any]
    ) -> dict[str, Any]:
        """Select those of an added submodule, or of an object that it reaches before any table."""
        if (origin := self._find_path(instance)) is None:
            names = [name for name, v in fields.items() if has_unsaved_credential(graph, name, v)]
            return fields | {name: UnsavedValue(name, "credential") for name in names}
        if ATTRIBUTES not in origin:
            return fields
        return self._select_changed(origin, fields, self._create_reader(graph), graph)

    def read_ids_and_digests(
        self, graph: Graph, names: Container[str] | None = None
    ) -> dict[str, tuple[int, int | None]]:
        """Read the undeclared attributes, or those in `names`. Clock readings have no digest."""
        reader = self._create_reader(graph)
        return {
            name: (id(value), None if is_clock_reading(value) else reader.compute_digest(value))
            for owner in graph.owners
            if not (owner.is_object and reader.is_exempt(owner.root))
            for key, value in owner.read_attributes().items()
            for name in [_get_variable_name(self._find_path(owner.root), key)]
            if (name not in self._job.declarations.names if names is None else name in names)
        }

    def list_deleted_names(self, holder: object, values: dict[str, Any]) -> list[str]:
        return sorted(self._baselines.get(self._find_path(holder), {}).keys() - values.keys())

    def list_unchanged_ids(self, holder: object) -> set[int]:
        """Return the ids of the mutable objects in the attributes that no step has changed."""
        baselines = self._baselines.get(self._find_path(holder), {}).values()
        return {identity for baseline in baselines if baseline for identity in baseline.ids}

    def mark_changed(self, holder: object, names: Iterable[str]) -> None:
        """Call for restored attributes. Later snapshots save them whatever their values are."""
        baselines = self._baselines.get(self._find_path(holder), {})
        baselines.update(dict.fromkeys(baselines.keys() & names))

    def load_table(
        self, owner: Owner, table: AttributeTable, values: dict[str, Any], initial: dict[str, Any]
    ) -> list[str]:
        """Call after `load_state_dict`. `initial` has the attributes from before that.

        Returns:
            The attributes that the checkpoint lacks, and that `set_extra_state` has not assigned.
        """
        origin, loaded = self._find_path(owner.root), owner.read_attributes()
        added_names = [
            prefix[:-1]
            for prefix, member in owner.members.items()
            if prefix and "_modules" in vars(member)
            if prefix.startswith(ADDED_PREFIX) or self._find_path(member) is None
        ]
        loaded = _omit_submodules(loaded, added_names)
        values = {name: v for name, v in values.items() if not self._is_declared(origin, name)}
        changed_names = {*values, *table.deleted_names, *(table.digests or ())}
        self.mark_changed(owner.root, changed_names)
        self.restored_names.update(_get_variable_name(origin, name) for name in changed_names)
        assigned_names = {
            name
            for name in (*initial, *loaded)
            if loaded.get(name, _MISSING) is not initial.get(name, _MISSING)
        }
        reader, lost_names = FingerprintReader(self._job, self._find_path, set(), set()), []
        for name in sorted(assigned_names - changed_names):
            before, after = initial.get(name, _MISSING), loaded.get(name, _MISSING)
            # With the initial object in place of an equal copy, its aliases remain valid.
            if not owner.loads_attribute(name) or (
                table.digests is None
                and (digest := reader.compute_digest(before)) is not None
                and digest == reader.compute_digest(after)
            ):
                values[name] = before
        for name in [name for name, value in values.items() if type(value) is UnsavedValue]:
            if owner.loads_attribute(name):
                del values[name]
                lost_names += [] if name in assigned_names else [name]
        if table.digests is None:
            deleted_names = [*table.deleted_names, *(n for n, v in values.items() if v is _MISSING)]
            owner.write_attributes(values, deleted_names)
        return self._select_undeclared(origin, lost_names)

    def finish_restore(
        self, graph: Graph, loaded: list[tuple[Owner, AttributeTable, dict[str, Any]]]
    ) -> list[str]:
        """Return the unsaved attributes that `load_state_dict` has not brought back.

        Args:
            graph: Of the restored state.
            loaded: The owner, table and initial attributes of each call of `load_table`.
        """
        reader, lost_names = self._create_reader(graph), []
        for owner, table, initial in loaded:
            origin, values = self._find_path(owner.root), owner.read_attributes()
            digests, baselines = table.digests or {}, self._baselines.get(origin, {})
            assigned = {n: v for n, v in values.items() if v is not initial.get(n, _MISSING)}
            names = [name for name in table.deleted_names if name in values] + [
                name
                for name, digest in digests.items()
                if name not in (assigned if digest is None else values)
                or (digest is not None and digest != reader.compute_digest(values[name]))
            ]
            lost_names += self._select_undeclared(origin, names)
            for name, value in assigned.items():  # The next load_state_dict repeats its own work.
                if baseline := baselines.get(name):
                    baseline.values.append(reader.compute_fingerprint(value))
        return lost_names

    def _select_undeclared(self, origin: str | None, names: list[str]) -> list[str]:
        variables = (_get_variable_name(origin, name) for name in names)
        return [name for name in variables if not self._job.declarations.covers_name(name)]

    def _create_reader(self, graph: Graph) -> FingerprintReader:
        ids = graph.list_state_ids() if graph.owners else set()
        return FingerprintReader(self._job, self._find_path, ids, set(map(id, self._functions)))

    def _record_baselines(self, graph: Graph, reader: FingerprintReader) -> None:
        nodes, start = graph.nodes, graph.attributes_start
        flags = _compute_flags(nodes, start)

        def create_baseline(item: Any, compared_flags: int) -> Baseline | None:
            if type(item) is not tuple or not flags[item[0]]:
                return Baseline([graph.get_object(item)])
            if item[0] < start or flags[item[0]] & ~compared_flags:
                return None
            indexes = list_reachable(nodes, [item], lambda index: index >= start, graph.tables)
            objects = (graph.objects[index] for index in indexes if flags[index])
            # The temporary containers of a state_dict have no origin, and their ids get reused.
            ids = graph.references.keys() & {
                id(v) for v in objects if id(v) in owners or self._find_path(v) is not None
            }
            for identity in owners.keys() & ids:
                ids.update(map(id, owners[identity].members.values()))
            return Baseline([reader.compute_fingerprint(graph.get_object(item))], ids)

        def record_node(holder: object, node: Any, compared_flags: int | None) -> None:
            if (origin := self._find_path(holder)) is not None:
                self._baselines[origin] = {
                    name: None
                    if compared_flags is None or self._is_declared(origin, name)
                    else create_baseline(item, compared_flags)
                    for name, item in zip(map(graph.get_object, node.keys), node.items, strict=True)
                    if name != SUBMODULES
                }

        owners = {id(owner.root): owner for owner in graph.owners}
        for table in graph.tables:
            # A module's constant tensor may be random, and its weights are then trained for it.
            other_flag = _HAS_OTHER if nodes[table.owner].kind == "object" else 0
            root, node = graph.objects[table.owner], nodes[table.values[0]]
            record_node(root, node, _HAS_CONTAINER | _HAS_INSTANCE | other_flag)
        # A member of a set may have another origin in the next process, so it is saved whole.
        sets = [(index,) for index in range(start, len(nodes)) if nodes[index].kind in SET_KINDS]
        member_indexes = list_reachable(nodes, sets)
        for index, node in enumerate(nodes):
            if node.kind == "instance":
                is_compared = index >= start and index not in member_indexes
                record_node(graph.objects[index], node, _HAS_CONTAINER if is_compared else None)

    def _select_changed(
        self, origin: str | None, values: dict[str, Any], reader: FingerprintReader, graph: Graph
    ) -> dict[str, Any]:
        baselines, changed = self._baselines.get(origin, {}), {}
        for name, value in values.items():
            if (baseline := baselines.get(name)) and reader.is_unchanged(value, baseline):
                graph.unchanged_ids.update(baseline.ids)
                continue
            if origin is not None and has_unsaved_credential(graph, name, value):
                self.credential_names.update(self._select_undeclared(origin, [name]))
                continue
            changed[name] = value
            if origin is not None and (baseline or name not in baselines):
                self.changed_names.add(_get_variable_name(origin, name))
            if baseline:
                baselines[name] = None
        return changed

    def _add_table(self, graph: Graph, owner: Owner, reader: FingerprintReader) -> None:
        origin, values = self._find_path(owner.root), owner.read_attributes()
        values = _omit_submodules(values, graph.added_names.get(id(owner.root), ()))
        deleted_names = self.list_deleted_names(owner.root, values)
        if self._job.declarations.names:
            values = {name: v for name, v in values.items() if not self._is_declared(origin, name)}
        changed = self._select_changed(origin, values, reader, graph)
        if (
            owner.is_object
            and self._job.rules_version >= 5
            and self._has_own_state_dict(owner.root)
        ):
            names = [name for name, value in changed.items() if is_omitted_text(graph, value)]
            self.credential_names.update(self._select_undeclared(origin, names))
            changed = {name: value for name, value in changed.items() if name not in names}
        for name in values.keys() - changed.keys():
            if seconds := reader.seconds.get(id(values[name])):
                self.unchanged_seconds[_get_variable_name(origin, name)] = seconds
        if owner.is_object and _has_empty_state_dict(graph, owner):
            # Its load_state_dict cannot reopen a file, so the new process keeps its own.
            values = {n: v for n, v in values.items() if not _belongs_to_process(v)}
            changed = {name: value for name, value in changed.items() if name in values}
        # Only load_state_dict can keep attributes consistent with a file or another unsaved value.
        has_loader = owner.is_object and type(owner.root) is not AttributeHolder
        is_saved = not (has_loader and any(map(_is_iterator, values.values())))
        if is_saved:
            first_index, roll_back = len(graph.nodes), graph.create_savepoint()
            graph.add_table(owner, changed).deleted_names = deleted_names
            for index in range(first_index, len(graph.nodes)):
                if self._is_unsaved(graph, index, reader, has_loader):
                    graph.nodes[index].kind, is_saved = "unsaved", not has_loader
            if not is_saved:
                roll_back()
        if not is_saved:
            table = graph.add_table(owner, {})
            table.deleted_names = deleted_names
            table.digests = {
                name: reader.compute_digest(value)
                for name, value in changed.items()
                if not (reader.is_exempt(value) or is_output_file(value) or is_clock_reading(value))
                if not is_later_reading(value, self._clock_readings.get((origin, name)))
            }

    def _has_own_state_dict(self, value: Any) -> bool:
        return self._is_job_module(str(getattr(value.state_dict, "__module__", "")))

    def _is_unsaved(
        self, graph: Graph, index: int, reader: FingerprintReader, is_in_object: bool
    ) -> bool:
        """The check of the variables names the changes behind the references of a module."""
        kind, value = graph.nodes[index].kind, graph.objects[index]
        if kind != "reference":
            return kind == "unsaved"
        if self._find_path(value) is None:
            return is_in_object  # A module's may still take the origin of one that it replaced.
        if id(value) in graph.references:  # It closes a cycle.
            return False
        if is_in_object and (baseline := self._opaque_baselines.get(id(value))):
            return not reader.is_unchanged(value, baseline)
        # An object that was saved by its contents at first has changed into an unsupported one.
        is_code = instances.is_function(value) or hasattr(type(value), "named_modules")
        return not (id(value) in self.opaque_objects or is_code)


def _omit_submodules(values: dict[str, Any], names: Iterable[str]) -> dict[str, Any]:
    """An added submodule has them in its node, and an attached one in another root's table."""
    if not (omitted := set(names)):
        return values
    return {name: v for name, v in values.items() if name.rpartition(".")[0] not in omitted}


def _has_empty_state_dict(graph: Graph, owner: Owner) -> bool:
    node: Any = graph.nodes[graph.references[id(owner.root)][0]]
    state_dict = graph.get_object(node.items[0])
    return type(state_dict) is dict and not state_dict


def _belongs_to_process(value: Any) -> bool:
    return is_output_file(value) or is_exempt_class(type(value))  # type: ignore[arg-type]


def _is_iterator(value: object) -> bool:
    return issubclass(type(value), Iterator)


def _get_variable_name(origin: str | None, name: str) -> str:
    return f"state/{join_attribute_path(origin or '', name)}"


def _compute_flags(nodes: list[Node], start_index: int) -> list[int]:
    flags = [_HAS_OTHER] * start_index
    for node in nodes[start_index:]:
        combined = 0 if type(node) is Scalar else _FLAGS.get(node.kind, _HAS_OTHER)
        if type(node) is Composite:
            combined |= _HAS_CONTAINER if node.packed else 0
            for child in (*node.keys, *node.items, node.detail):
                combined |= flags[child[0]] if type(child) is tuple else 0
        flags.append(combined)
    return flags
