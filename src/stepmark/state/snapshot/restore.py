"""Restores a snapshot into the objects of a new process, or reads it as plain data."""

import contextlib
import itertools
import operator
import struct
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

import msgspec
from isal import isal_zlib

from stepmark.errors import CorruptionError, MismatchError
from stepmark.state.codec import instances
from stepmark.state.codec.containers import find_class
from stepmark.state.codec.generators import set_global_states
from stepmark.state.compat.migration import (
    check_changed_program,
    infer_portable_paths,
    migrate_structure,
)
from stepmark.state.compat.variables import SavedVariables
from stepmark.state.digests import compute_state_digests
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import get_buffer_address
from stepmark.state.snapshot.builder import Builder, match_targets
from stepmark.state.snapshot.consent import Consent
from stepmark.state.snapshot.format import (
    Array,
    AttributeTable,
    Composite,
    Scalar,
    Structure,
    Value,
    decode_structure,
    get_node_index,
    list_child_indexes,
    list_reachable,
)
from stepmark.state.snapshot.functions import match_functions
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.list_order import check_list_orders
from stepmark.state.snapshot.origins import (
    Origins,
    Target,
    create_missing_target_error,
    requires_target,
)
from stepmark.state.snapshot.outlines import Outliner
from stepmark.state.snapshot.owners import Owner
from stepmark.state.snapshot.paths import index_paths, is_subpath, join_attribute_path
from stepmark.state.snapshot.settings import Edit, Merge
from stepmark.state.torch.optimizer_containers import OptimizerContainers
from stepmark.state.torch.optimizer_layouts import LayoutRestore
from stepmark.state.torch.schedulers import check_zero_rates
from stepmark.state.variables.block_users import create_placeholders


class StateRestore:
    """Restores `state` in place, and then the global generators.

    Args:
        match_variables: May import modules, or refuse the origins, before anything is restored.
        resharded_keys: The key paths whose values the caller assigns afterwards.

    Attributes:
        lost_names: The undeclared attributes that steps had changed, and that lack their values.
        placeholders: By name, the values for the locals that shared memory with a table.
    """

    @suspend_garbage_collection()
    def __init__(
        self,
        state: object,
        buffer: memoryview,
        thread_count: int,
        origins: Origins,
        saved_variables: SavedVariables,
        consent: Consent,
        match_variables: Callable[[Structure], None],
        resharded_keys: Collection[str] = (),
        find_linked_objects: Callable[[Structure], dict[int, Any]] = lambda _: {},
    ) -> None:
        self._resharded_keys = resharded_keys
        self._discarded_indexes: set[int] = set()
        self._origins, self._buffer, self._thread_count = origins, buffer, thread_count
        with _report_corruption():
            decoded = decode_structure(buffer)
            self.structure = structure = migrate_structure(decoded, origins.objects)
            self._builder = builder = Builder(structure, origins.classes)
            if decoded is structure and not structure.outlines:
                saved_variables.check_changes(structure)
            self._unmatched_objects = origins.list_ambiguous_members()
            self._unmatched_objects += origins.translate_origins(structure, self._read_paths())
            if structure.program != origins.program:
                match_functions(structure, origins.objects)
            match_variables(structure)
            builder.linked_objects = find_linked_objects(structure)
            self._targets = match_targets(structure.nodes, structure.origins, origins.objects)
            if self._targets.get(root := get_node_index(structure.state)) is not state:
                kind = structure.nodes[root].kind
                raise MismatchError(f"state is a {type(state).__name__}, the snapshot a {kind}")
            owners = origins.target.graph.owners
            initial = {id(owner.root): (type(owner), owner.read_attributes()) for owner in owners}
            is_changed = structure.program != origins.program
            # Some snapshots of version 1 do not identify their program.
            is_unknown = decoded is not structure and not structure.program
            is_confirmed = consent.keeps_saved_values or (
                is_unknown and not consent.accepts_program
            )
            if is_changed:
                self._merge_settings(consent, is_confirmed)
            if is_changed and not is_confirmed:
                check_list_orders(structure, buffer, self._read_bytes, origins)
            with self._preserve_optimizer_containers(state):
                self._build_nodes(state, initial)
                self._load_attributes(state, initial)
            saved_variables.assign_attributes(builder.get_object)
            if is_changed and not is_confirmed:
                check_zero_rates(origins.objects)
            set_global_states(builder.get_object(structure.global_generators))
            self.cursor = builder.get_object(structure.cursor)
            self.placeholders = create_placeholders(structure.block_users, builder.get_object)

    def list_separated_objects(self, graph: Graph) -> list[Any]:
        """Return the initial objects for which `graph`, the restored state, holds new ones.

        An array that a step has reshaped in place is one.
        """
        structure, root = self.structure, get_node_index(self.structure.state)
        return self._unmatched_objects + [
            value
            for index, origin in structure.origins.items()
            if type(value := self._origins.objects.get(origin)).__hash__ is None
            if id(value) not in graph.references and id(value) not in graph.opaque_references
            if index <= root and getattr(structure.nodes[index], "writeable", True)
        ]

    def _read_paths(self) -> dict[str, str]:
        """Return the portable path of each origin that may lead to another object by now."""
        structure = self.structure
        if not structure.outlines:
            return infer_portable_paths(structure, self._origins)
        if not structure.portable_paths:
            return {}
        encoded = isal_zlib.decompress(structure.portable_paths)
        paths = msgspec.msgpack.decode(encoded, type=dict[str, str])
        is_unchanged = structure.program == self._origins.program
        return self._origins.select_moved_paths(paths) if is_unchanged else paths

    def _merge_settings(self, consent: Consent, is_confirmed: bool) -> None:
        """Prepare the changed initial values, and refuse those that lack consent."""
        structure, target = self.structure, self._origins.target
        if not structure.outlines:
            check_changed_program(structure, target, is_confirmed)
            return
        merge = Merge(
            target.graph, Outliner(structure.nodes, self._read_bytes), self._resharded_keys
        )
        node: Any
        for index, value in self._targets.items():
            node = structure.nodes[index]
            # No step can change the maxlen of an initial deque.
            if type(value) is deque and node.detail != value.maxlen:
                node.detail = value.maxlen
                merge.replaced_keys.append(f"{structure.origins[index]}<maxlen>")
        merge.merge_root("", structure.outlines[""], target.root, structure.state, 0)
        new_values = dict(self._origins.list_attributes(target.graph))
        for table in structure.attributes:
            node = structure.nodes[table.values[0]]
            new_origin = self._origins.find_path(self._targets.get(table.owner))
            new_names = set(self._origins.attribute_names.get(new_origin or "", ()))
            saved_names = structure.attribute_names.get(structure.origins.get(table.owner, ""))
            has_new_name = not new_names.issubset(saved_names or new_names)
            for position, (key, saved) in enumerate(zip(node.keys, node.items, strict=True)):
                name = key if type(key) is str else self._read_bytes(key).decode()
                path = join_attribute_path(structure.origins.get(table.owner, ""), name)
                new_path = join_attribute_path(new_origin or "", name)
                if path in structure.outlines and new_path in new_values:
                    values = structure.outlines[path], new_values[new_path], saved
                    for value in merge.merge_root(path, *values, target.graph.attributes_start):
                        merge.edits.setdefault(table.values[0], Edit()).replaced[position] = value
                elif path in structure.outlines and has_new_name:
                    merge.renamed_keys.append(path)
        self._builder.edits = merge.edits
        self._builder.kept_indexes = {
            index
            for index, path in merge.replaced_paths.items()
            if index in self._targets and is_subpath(structure.origins[index], path)
        }
        consent.check_replacements(merge.replaced_keys)
        consent.check_renames(merge.renamed_keys)
        removed = {i: path for i, path in merge.removed_objects.items() if i not in self._targets}
        if removed:
            self._discard_objects(removed.keys())
            consent.check_removals(removed.values())

    def _discard_objects(self, removed_indexes: Collection[int]) -> None:
        """Let the objects that only their removed keys reach be built without a target."""
        structure, edits = self.structure, self._builder.edits
        nodes, tables = structure.nodes, structure.attributes
        kept: set[int] = set()
        pending = [get_node_index(structure.state)]
        for index in pending:
            if index not in kept:
                kept.add(index)
                children = list_child_indexes(nodes[index])
                if index in edits:
                    children = [child for child in children if child not in removed_indexes]
                pending += children + [table.values[0] for table in tables if table.owner == index]
        reached = list_reachable(nodes, [(index,) for index in removed_indexes], tables=tables)
        self._discarded_indexes = reached - kept - self._targets.keys()

    def _read_bytes(self, value: Value) -> bytes:
        node: Any = self.structure.nodes[get_node_index(value)]
        if type(node) is Array:
            start = self.structure.regions[node.region][0] + node.offset
            return bytes(self._buffer[start : start + node.shape[0]])
        return node.data if type(node) is Scalar else self._read_bytes(node.items[0])

    @contextlib.contextmanager
    def _preserve_optimizer_containers(self, state: object) -> Iterator[None]:
        """Any object's `load_state_dict` may load an optimizer, so this follows the last call."""
        layouts = LayoutRestore(self.structure, self._origins.objects, self._targets)
        if layouts.loaded_indexes & self._builder.edits.keys():
            # Changed settings reach a group through the state_dict, and its alias would undo them.
            self._builder.kept_indexes |= layouts.group_indexes
        graph = self._origins.target.graph
        optimizers = [
            OptimizerContainers(value)
            for node, value in zip(graph.nodes, graph.objects, strict=True)
            if node.kind == "optimizer"
        ]
        yield
        if not optimizers:
            return
        # An unsaved attribute keeps the alias that load_state_dict has assigned.
        graph = Target(state).graph
        kept_ids = {*graph.references, *(id(containers.param_groups) for containers in optimizers)}
        for containers in optimizers:
            containers.restore_groups(kept_ids)
            containers.restore_state(kept_ids, self._may_overwrite_dict)
            containers.remove_added_fields()
        layouts.finish_groups(self._builder.objects)

    def _may_overwrite_dict(self, target: dict[Any, Any], source: dict[Any, Any]) -> bool:
        """A dict that the snapshot has restored as a node of its own must keep its values."""
        if not any(value is target for value in self._targets.values()):
            return True
        values = [*target.values()], [*map(source.get, target)]
        return len(target) == len(source) and operator.eq(*map(compute_state_digests, values))

    def _list_replaced_modules(
        self, table: AttributeTable, initial_values: dict[str, Any]
    ) -> list[Any]:
        """Return the initial modules of the attributes that the table binds to other objects."""
        node: Any = self.structure.nodes[table.values[0]]
        module_class = find_class("torch.nn.modules.module:Module") or ()
        return [
            module
            for name, item in zip(node.keys, node.items, strict=True)
            if type(name) is str and type(item) is tuple
            if issubclass(type(module := initial_values.get(name)), module_class)
            if self._targets.get(item[0]) is not module
        ]

    def _build_nodes(self, state: object, initial: dict[int, tuple[Any, dict[str, Any]]]) -> None:
        """The attributes of objects come last, because `load_state_dict` may overwrite them."""
        structure, nodes, targets = self.structure, self.structure.nodes, dict(self._targets)
        for index, node in enumerate(nodes):
            if requires_target(node) and not (index in targets or index in self._discarded_indexes):
                raise create_missing_target_error(
                    nodes, structure.state, structure.attributes, index
                )
        tables = list(
            itertools.takewhile(lambda t: nodes[t.owner].kind != "object", structure.attributes)
        )
        end_index = 1 + max(
            [get_node_index(structure.global_generators), *(t.values[0] for t in tables)]
        )
        inner_paths, copied_indexes = _list_inner_nodes(structure, tables)
        regions = {index: node.region for index, node in enumerate(nodes) if type(node) is Array}
        refilled = {r for i, r in regions.items() if i < end_index and i not in copied_indexes}
        # load_state_dict must get copies, because it may clear the object before it reads them.
        for index in copied_indexes.union(i for i, r in regions.items() if r not in refilled):
            targets.pop(index, None)
        for table in structure.attributes[len(tables) :]:
            _, values = initial.get(id(targets.get(table.owner)), (Owner, {}))
            if modules := self._list_replaced_modules(table, values):
                ids = {id(targets.get(index)) for index in regions if index < end_index}
                tensors = (t for each in modules for t in (*each.parameters(), *each.buffers()))
                self._builder.preserved_tensors[table.owner] = [t for t in tensors if id(t) in ids]
        sources = _locate_regions(structure, self._buffer, range(end_index))
        self._builder.build_nodes(range(end_index), sources, targets, self._thread_count)
        if inner_paths or end_index < len(nodes):
            roots = [table.values for table in structure.attributes[len(tables) :]]
            owned = list_reachable(nodes, roots, lambda i: i >= end_index or i in inner_paths)
            self._build_remaining_nodes(state, inner_paths, owned, regions)

    def _build_remaining_nodes(
        self, state: object, inner_paths: dict[int, str], owned: set[int], regions: dict[int, int]
    ) -> None:
        """Give each node one object, although `load_state_dict` may have made copies.

        A node in `owned` is in a saved attribute, and gets its initial object or a new one. For
        any other, `load_state_dict` has decided which memory it uses, and its aliases follow.
        """
        nodes, objects = self.structure.nodes, self._builder.objects
        end_index, built = len(objects), dict(objects)
        if inner_paths:
            # The copy of a shared item has no alias yet, so a packed container would hide it.
            may_pack = not any(
                getattr(nodes[index], "packed", None)
                and any(nodes[i].kind in ("list", "dict") for i in list_child_indexes(nodes[index]))
                for index in inner_paths.keys() - owned
            )
            graph = Graph("target", may_pack=may_pack)
            live_objects = Target(state, graph).list_objects(open_objects=True)
            objects |= match_targets(nodes, inner_paths, live_objects)
        built_regions = {region for index, region in regions.items() if index < end_index}
        inner_regions = {region for index, region in regions.items() if index in inner_paths}
        outer_regions = {r for i, r in regions.items() if i < end_index and i not in inner_paths}
        owned_regions = inner_regions & {regions[index] for index in owned & regions.keys()}
        kept_regions = built_regions - owned_regions - (inner_regions & outer_regions)
        arrays = {index for index, region in regions.items() if region not in kept_regions}
        owned |= {i for i in arrays if regions[i] in owned_regions} | {
            *range(end_index, len(nodes))
        }
        targets = match_targets(nodes, {index: index for index in objects.keys() - owned}, objects)
        targets |= {index: self._targets[index] for index in owned & self._targets.keys()}

        def is_outdated(index: int) -> bool:
            children = () if index in inner_paths else list_child_indexes(nodes[index])
            return (
                index in owned
                or index in arrays
                or any(objects[i] is not built[i] for i in children)
            )

        sources = _locate_regions(self.structure, self._buffer, arrays)
        indexes = filter(is_outdated, range(len(nodes)))  # It sees each child's new object.
        self._builder.build_nodes(indexes, sources, targets, self._thread_count)

    def _load_attributes(
        self, state: object, initial: dict[int, tuple[Any, dict[str, Any]]]
    ) -> None:
        """`initial` has the Owner class and the attributes of each object, by id."""
        tracker, builder, loaded = self._origins.attributes, self._builder, []
        self.lost_names: list[str] = []
        for index, target in self._targets.items():
            node: Any = self.structure.nodes[index]
            if node.kind == "instance":
                tracker.mark_changed(target, map(builder.get_object, node.keys))
        for table in self.structure.attributes:
            if table.owner in self._discarded_indexes:
                continue
            create_owner, values = initial.get(
                id(root := builder.objects[table.owner]), (Owner, {})
            )
            changes = self._origins.find_submodule_changes(root)
            owner = create_owner(root, changes.names) if changes else create_owner(root)
            loaded.append((owner, table, values))
            saved = builder.get_object(table.values)
            self.lost_names += tracker.load_table(owner, table, saved, values)
        if loaded:
            graph = Target(state, has_attributes=False).graph
            roots = [owner.root for owner, table, _ in loaded if table.digests is None]
            self._rebind_nested_aliases(set().union(*map(tracker.list_unchanged_ids, roots)), graph)
            self.lost_names += tracker.finish_restore(graph, loaded)

    def _rebind_nested_aliases(self, unchanged_ids: set[int], restored: Graph) -> None:
        """Undo the copies that `load_state_dict` has assigned inside unchanged attributes.

        A snapshot omits such an attribute only if it still refers to the same objects of the state.
        """
        graph = self._origins.target.graph
        built = {id(target): self._builder.objects[i] for i, target in self._targets.items()}
        for identity in unchanged_ids & graph.references.keys() - built.keys():
            (index,) = graph.references[identity]
            node, holder = graph.nodes[index], graph.objects[index]
            if type(node) is not Composite or node.kind != "instance":
                continue
            fields = instances.get_fields(holder)
            for key, item in zip(node.keys, node.items, strict=True):
                name, value = graph.get_object(key), built.get(id(graph.get_object(item)))
                if id(value) in restored.references and fields.get(name, value) is not value:
                    instances.set_field(holder, name, value)


@suspend_garbage_collection()
def read_state(buffer: memoryview, builder_class: type[Builder] = Builder) -> object:
    """Return the saved state as new objects. An object with `state_dict` appears as that dict."""
    with _report_corruption():
        structure = migrate_structure(decode_structure(buffer), {})
        # Later nodes belong to the cursor and the global generators, which may need torch.
        node_count = get_node_index(structure.state) + 1
        builder = builder_class(structure, None)
        del structure.nodes[node_count:], structure.attributes[:]
        indexes = range(node_count)
        builder.build_nodes(indexes, _locate_regions(structure, buffer, indexes), {}, 1)
        return builder.get_object(structure.state)


def read_cursor(buffer: memoryview) -> object:
    """Return the saved input cursor, without building the state."""
    with _report_corruption():
        structure = migrate_structure(decode_structure(buffer), {})
        roots = [structure.cursor] if type(structure.cursor) is tuple else []
        builder, indexes = Builder(structure, None), sorted(list_reachable(structure.nodes, roots))
        builder.build_nodes(indexes, _locate_regions(structure, buffer, indexes), {}, 1)
        return builder.get_object(structure.cursor)


def _locate_regions(
    structure: Structure, buffer: memoryview, indexes: Iterable[int]
) -> dict[int, int]:
    """Return the address of each region that the nodes at `indexes` use."""
    address, nodes = get_buffer_address(buffer), map(structure.nodes.__getitem__, indexes)
    return {n.region: address + structure.regions[n.region][0] for n in nodes if type(n) is Array}


def _list_inner_nodes(
    structure: Structure, tables: list[AttributeTable]
) -> tuple[dict[int, str], set[int]]:
    """Return the key paths of the nodes in objects' state_dicts, and the nodes with no other."""
    if not any(node.kind == "object" for node in structure.nodes):
        return {}, set()
    outside = index_paths(structure.nodes, structure.state, tables)
    paths = index_paths(structure.nodes, structure.state, tables, open_objects=True)
    inner_paths = {index: path for path, index in paths.items() if outside.get(path) != index}
    return inner_paths, inner_paths.keys() - outside.values()


@contextlib.contextmanager
def _report_corruption() -> Iterator[None]:
    """Translate the errors that constructors raise for nodes with invalid contents."""
    try:
        yield
    except (
        ArithmeticError,
        AttributeError,
        LookupError,
        RuntimeError,
        TypeError,
        ValueError,
        struct.error,
    ) as error:
        raise CorruptionError(f"snapshot holds an invalid value: {error!r}") from error
