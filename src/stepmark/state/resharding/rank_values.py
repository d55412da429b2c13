"""The values that the job's `reshard` functions compute, in place of those of a snapshot."""

import json
from collections import Counter
from collections.abc import Collection
from itertools import compress
from typing import Any

import numpy as np

from stepmark.errors import MismatchError, UsageError
from stepmark.state.codec.containers import CONTAINERS, CUSTOM_FACTORY, MAPPINGS
from stepmark.state.digests import compute_state_digests
from stepmark.state.memory.ranges import copy_elements, describe_array, get_address
from stepmark.state.resharding.module_nodes import (
    add_unlisted_buffers,
    find_rebound_parameter,
    list_attributes,
    list_entries,
    list_parameter_slots,
    rename_parameter_origins,
    reset_buffers,
)
from stepmark.state.resharding.old_values import find_entry
from stepmark.state.resharding.parts import OldSnapshot, list_descendants
from stepmark.state.snapshot.builder import Builder, match_targets
from stepmark.state.snapshot.capture import Capture
from stepmark.state.snapshot.format import (
    Array,
    AttributeTable,
    Composite,
    Scalar,
    Structure,
    Value,
    get_node_index,
)
from stepmark.state.snapshot.origins import Origins, Target, requires_target
from stepmark.state.snapshot.paths import (
    ATTRIBUTES,
    index_paths,
    is_subpath,
    join_attribute_path,
    join_path,
    list_children,
)


def remove_values(
    snapshot: OldSnapshot,
    keys: Collection[str],
    process_local: Collection[str],
    initial_objects: dict[str, Any],
) -> dict[str, set[str]]:
    """Remove the values at `keys`, and those of modules in `process_local`. No index changes.

    An initial object becomes a reference to that of the new process, so its aliases remain valid.

    Returns:
        For each of `keys` that the state has, the origins of the initial objects in its value.
    """
    structure = snapshot.structure
    nodes, roots = structure.nodes, [structure.state]
    previous_indexes = list_descendants(structure, roots)
    entries = {key: entry for key in keys if (entry := find_entry(structure, key))}
    origins, created_keys, slots, attribute_arrays = {}, {}, {}, {}
    values = [container.items[position] for container, position in entries.values()]
    visible_indexes = list_descendants(structure, values, follows_tables=False)
    for key, (container, position) in entries.items():
        indexes = list_descendants(structure, [container.items[position]])
        origins[key] = {structure.origins[i] for i in indexes & structure.origins.keys()}
        _check_submodules(structure, container.items[position], key)
        attribute_arrays[key] = _list_attribute_arrays(structure, container.items[position])
        for table in structure.attributes:
            if table.owner in indexes and nodes[table.owner].kind == "object":
                _check_attributes(structure, table, key, process_local)
    for key, (container, position) in entries.items():
        if (index := get_node_index(container.items[position])) in structure.origins:
            if name := find_rebound_parameter(structure, index, initial_objects, keys):
                raise MismatchError(
                    f"the steps have tied, untied or moved the parameter {name!r} in state key "
                    f"{key!r}, but reshard[{key!r}] gets only a state_dict. If the module is equal "
                    "on all ranks, list it in replicated_keys instead, or keep the worker count"
                )
            target = initial_objects.get(structure.origins[index])
            slots[key] = list_parameter_slots(structure, index, target)
            _remove_loaded_attributes(structure, index)
            add_unlisted_buffers(structure, index)
            nodes[index] = Composite("reference", [], [], key)
        else:
            container.items[position], created_keys[index] = None, key
    rename_parameter_origins(structure, keys, initial_objects)
    _remove_attributes(structure, process_local)
    reset_buffers(structure, process_local, initial_objects)
    kept_indexes = list_descendants(structure, roots)
    for index in created_keys.keys() & kept_indexes:
        raise MismatchError(
            f"state key {created_keys[index]!r} is in reshard, but another key holds the same "
            "object; write one function for a key that contains both"
        )
    for key, arrays in attribute_arrays.items():
        for path, index in arrays:
            is_covered = index in kept_indexes or index in visible_indexes or path in process_local
            if not (is_covered or _has_initial_value(snapshot, index, initial_objects)):
                raise MismatchError(
                    f"reshard[{key!r}] gets only a state_dict, which lacks tensors "
                    f"in {json.dumps(path, ensure_ascii=False)}. If the module is equal on all "
                    "ranks, list it in replicated_keys instead. If that attribute may start "
                    "afresh, add it to process_local. Otherwise keep the worker count"
                )
    _check_new_parameters(structure, slots, kept_indexes, initial_objects)
    kept_indexes |= list_descendants(structure, [structure.cursor, structure.global_generators])
    _remove_nodes(structure, previous_indexes - kept_indexes)
    return origins


def _check_submodules(structure: Structure, value: Value, key: str) -> None:
    """A module's node has a fourth item if the steps have changed its submodules."""
    nodes: list[Any] = structure.nodes
    indexes = list_descendants(structure, [value], follows_tables=False)
    if any(nodes[index].kind == "module" and nodes[index].items[3:] for index in indexes):
        raise MismatchError(
            f"the steps have added, moved or removed submodules in state key {key!r}, but "
            f"reshard[{key!r}] gets only a state_dict. If the module is equal on all ranks, list "
            "it in replicated_keys instead. Otherwise keep the worker count"
        )


def _list_attribute_arrays(structure: Structure, value: Value) -> list[tuple[str, int]]:
    """Pair the path of each attribute of module `value` with each array node that it reaches.

    It omits DDP's own records, and the attributes whose name is a key of the `state_dict`.
    """
    nodes: list[Any] = structure.nodes
    owner = get_node_index(value)
    if owner not in structure.origins or nodes[owner].kind != "module":
        return []
    loaded_names = list_entries(structure, nodes[owner].items[0])
    return [
        (f"state/{join_attribute_path(structure.origins[owner], name)}", index)
        for name, attribute in list_attributes(structure, owner).items()
        if name not in loaded_names and "<" not in name
        for index in list_descendants(structure, [attribute], follows_tables=False)
        if type(nodes[index]) is Array
    ]


def _has_initial_value(snapshot: OldSnapshot, index: int, initial_objects: dict[str, Any]) -> bool:
    if (origin := snapshot.structure.origins.get(index, "")) not in initial_objects:
        return False
    saved = snapshot.read_value((index,))
    try:
        return compute_state_digests([saved]) == compute_state_digests([initial_objects[origin]])
    except UsageError:  # The initial tensor has a gradient function.
        return False


def _check_new_parameters(
    structure: Structure,
    slots: dict[str, list[tuple[int, Any]]],
    kept_indexes: set[int],
    initial_objects: dict[str, Any],
) -> None:
    """A parameter that a step has created is loaded into the initial one at its position.

    That is exact only if the step has replaced that one by it in all of its holders.

    Args:
        slots: By key in `reshard`, the result of `list_parameter_slots`.
        kept_indexes: The nodes that the restore builds, into their initial objects or new ones.
    """
    origins = structure.origins
    new_slots = [(key, *slot) for key in slots for slot in slots[key] if slot[0] not in origins]
    if not new_slots:
        return
    pairs = {(index, id(parameter)) for each in slots.values() for index, parameter in each}
    pairs |= {(index, id(initial_objects.get(origins.get(index, "")))) for index in kept_indexes}
    target_counts, node_counts = (Counter(column) for column in zip(*pairs, strict=True))
    for key, index, parameter in new_slots:
        if target_counts[index] > 1 or node_counts[id(parameter)] > 1:
            raise MismatchError(
                f"the steps have replaced a parameter in state key {key!r}, and an optimizer or "
                f"another key holds the old or the new one, but reshard[{key!r}] gets only a "
                "state_dict. If these keys are equal on all ranks, list them in replicated_keys "
                "instead. Otherwise keep the worker count"
            )


def _check_attributes(
    structure: Structure, table: AttributeTable, key: str, process_local: Collection[str]
) -> None:
    """Refuse the changed attributes of an object that the function for `key` cannot see.

    It sees those whose name is a key of the `state_dict`, and the containers and arrays in it.
    """
    nodes: list[Any] = structure.nodes
    state_dict = nodes[table.owner].items[0]
    prefix = f"state/{structure.origins.get(table.owner, key)}{ATTRIBUTES}"
    covered_paths = set(process_local)
    if (index := get_node_index(state_dict)) is not None:
        covered_paths.update(path for path, _ in list_children(nodes, nodes[index], prefix))
    indexes = list_descendants(structure, [state_dict], follows_tables=False)
    paths = [
        path
        for path, value in list_children(nodes, nodes[table.values[0]], prefix)
        if (index := get_node_index(value)) not in indexes or type(nodes[index]) is Scalar
    ]
    paths += (join_path(prefix, name) for name in (*table.deleted_names, *(table.digests or ())))
    if paths := [path for path in paths if path not in covered_paths]:
        raise MismatchError(
            f"reshard[{key!r}] gets only a state_dict, which has no key for these attributes that "
            f"the steps have changed: {json.dumps(paths, ensure_ascii=False)}. Add those that "
            "load_state_dict sets, or that may start afresh, to process_local. Return the others "
            "from state_dict under their names, and commit a checkpoint with the old worker count"
        )


def _remove_attributes(structure: Structure, names: Collection[str]) -> None:
    for table in structure.attributes if names else ():
        node: Any = structure.nodes[table.values[0]]
        prefix = f"state/{structure.origins.get(table.owner, '')}{ATTRIBUTES}"
        is_kept = [path not in names for path, _ in list_children(structure.nodes, node, prefix)]
        _select_entries(node, is_kept)


def _remove_loaded_attributes(structure: Structure, owner_index: int) -> None:
    """A module's or optimizer's stay, unless they hold its tensors or its state_dict has them."""
    nodes: list[Any] = structure.nodes
    if nodes[owner_index].kind not in ("module", "optimizer"):
        structure.attributes = [t for t in structure.attributes if t.owner != owner_index]
        return
    indexes = list_descendants(structure, [(owner_index,)], follows_tables=False)
    tensor_indexes = {index for index in indexes if type(nodes[index]) is Array}

    is_module = nodes[owner_index].kind == "module"
    loaded_names = list_entries(structure, nodes[owner_index].items[0]) if is_module else {}

    def is_kept(name: Value, value: Value) -> bool:
        descendants = list_descendants(structure, [value])
        is_optimizer = type(value) is tuple and nodes[value[0]].kind == "optimizer"
        if is_optimizer and not any(type(nodes[index]) is Array for index in descendants):
            return False  # The local optimizer of ZeRO, on a rank whose partition is empty.
        return name not in loaded_names and tensor_indexes.isdisjoint(descendants)

    for node in (nodes[t.values[0]] for t in structure.attributes if t.owner == owner_index):
        _select_entries(node, list(map(is_kept, node.keys, node.items)))


def _select_entries(node: Composite, is_kept: list[bool]) -> None:
    node.keys, node.items = list(compress(node.keys, is_kept)), list(compress(node.items, is_kept))


def _remove_nodes(structure: Structure, indexes: set[int]) -> None:
    for index in indexes:
        structure.nodes[index] = Composite("tuple", [])
        structure.origins.pop(index, None)
    structure.attributes = [table for table in structure.attributes if table.owner not in indexes]
    structure.optimizer_layouts = {
        index: layout
        for index, layout in structure.optimizer_layouts.items()
        if structure.nodes[index].kind == "optimizer"
    }
    structure.block_users = {
        name: users for name, users in structure.block_users.items() if indexes.isdisjoint(users)
    }


def assign_value(
    state: Any, key: str, value: Any, origins: Origins, kept_origins: Collection[str]
) -> None:
    """Store `value` at key path `key` of the restored `state`.

    As in a restore, the initial objects that the steps have kept are refilled in place.
    """
    container, entry_key = find_live_entry(state, key)
    current = container[entry_key]
    if value is current:
        return
    if hasattr(current, "load_state_dict"):
        try:
            _load_state_dict(current, value)
        except Exception as error:
            raise MismatchError(
                f"cannot load the result of reshard[{key!r}] into {type(current).__name__}: "
                f"{error!r}"
            ) from error
        return
    graph = origins.create_graph("snapshot")
    root = graph.add_root(f"the result of reshard[{key!r}]", value)
    structure = Structure(graph.nodes, [], root, None, None, {}, "", b"")
    paths = index_paths(graph.nodes, root)
    initial_objects = _list_initial_objects(current, origins, kept_origins)
    targets = _match_initial_objects(key, graph.nodes, paths, initial_objects)
    # `value` may view the memory that it replaces, so it passes through a buffer.
    capture = Capture(graph, structure)
    buffer = np.empty(capture.size_bytes, np.uint8)
    capture.write_into(buffer.data, 1)
    sources = {i: get_address(buffer) + offset for i, (offset, _) in enumerate(structure.regions)}
    builder = Builder(structure, origins.classes | graph.classes)
    builder.kept_indexes = _fill_other_layouts(graph.nodes, targets, sources)
    for index, node in enumerate(graph.nodes):
        if node.kind == "reference" or requires_target(node):
            targets.setdefault(index, graph.objects[index])
    builder.build_nodes(range(len(graph.nodes)), sources, targets, 1)
    container[entry_key] = builder.get_object(root)


def _load_state_dict(target: Any, state_dict: Any) -> None:
    """The object may be an optimizer, or load one in its attributes."""
    graph = Target([target]).graph
    optimizers = [
        v for n, v in zip(graph.nodes, graph.objects, strict=True) if n.kind == "optimizer"
    ]
    if not optimizers:
        target.load_state_dict(state_dict)
        return
    from stepmark.state.torch.modules import preserve_loaded_values

    with preserve_loaded_values(optimizers):
        target.load_state_dict(state_dict)


def find_live_entry(state: Any, key: str) -> tuple[Any, Any]:
    path, container = "", state
    while True:
        entry_keys = container if isinstance(container, dict) else range(len(container))
        entry_key = next(k for k in entry_keys if is_subpath(key, join_path(path, k)))
        if (path := join_path(path, entry_key)) == key:
            return container, entry_key
        container = container[entry_key]


def _list_initial_objects(
    current: Any, origins: Origins, kept_origins: Collection[str]
) -> dict[str, Any]:
    """Return them by their key paths in `current`, which still has its initial contents."""
    graph = origins.create_graph("target")
    paths = index_paths(graph.nodes, graph.add_root("state", current))
    objects = {path: graph.objects[index] for path, index in paths.items()}
    return {p: value for p, value in objects.items() if origins.find_path(value) in kept_origins}


def _match_initial_objects(
    key: str, nodes: list[Any], paths: dict[str, int], initial_objects: dict[str, Any]
) -> dict[int, Any]:
    """Return the object that each node refills. The job's variables may refer to it."""
    for path, initial in initial_objects.items():
        if hasattr(initial, "load_state_dict"):
            raise UsageError(
                f"state key {key!r} has an object with state_dict at {path!r}; give that object's "
                "key path its own function in reshard"
            )
    matched_paths = {index: path for path, index in paths.items() if path in initial_objects}
    for index, path in matched_paths.items():
        kind = CONTAINERS.get(type(initial_objects[path]))
        if kind in MAPPINGS and nodes[index].kind in MAPPINGS:  # It keeps its class and factory.
            nodes[index].kind = kind
            nodes[index].detail = CUSTOM_FACTORY if kind == "defaultdict" else None
        if kind == nodes[index].kind == "deque":
            nodes[index].detail = initial_objects[path].maxlen
        described = describe_array(initial_objects[path])
        if described and {nodes[index].kind, described[0].kind} <= {"tensor", "parameter"}:
            nodes[index].kind = described[0].kind
            nodes[index].requires_grad = described[0].requires_grad
    targets = match_targets(nodes, matched_paths, initial_objects)
    for index, path in matched_paths.items():
        expected = _describe_value(initial := initial_objects[path])
        node, is_empty = nodes[index], 0 in getattr(initial, "shape", ())
        found = f"{node.dtype} of shape {node.shape}" if type(node) is Array else node.kind
        if index not in targets or (type(node) is Array and found != expected and not is_empty):
            raise MismatchError(
                f"reshard[{key!r}] returned {found}{f' at {path!r}' if path else ''}, but the job "
                f"updates its initial value in place, which is {expected}"
            )
    return targets


def _fill_other_layouts(
    nodes: list[Any], targets: dict[int, Any], sources: dict[int, int]
) -> set[int]:
    """Fill the initial arrays that a restore would replace for their strides, and return those."""
    indexes = set()
    for index, target in targets.items():
        if type(node := nodes[index]) is Array and (described := describe_array(target)):
            layout, address = described
            is_fillable = layout.writeable and layout.shape == node.shape and 0 not in node.shape
            if is_fillable and (node.strides, node.writeable) != (layout.strides, True):
                source = sources[node.region] + node.offset
                copy_elements(node, address, layout.strides, source, node.strides)
                indexes.add(index)
    return indexes


def _describe_value(value: Any) -> str:
    if described := describe_array(value):
        return f"{described[0].dtype} of shape {described[0].shape}"
    return f"a {type(value).__name__}"
