"""Restores a snapshot into the objects of a new process, or reads it as plain data."""

import contextlib
import struct
from collections.abc import Iterator
from typing import Any

import msgspec

from stepmark.errors import CorruptionError, MismatchError
from stepmark.state.codec.generators import set_global_states
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import get_buffer_address
from stepmark.state.snapshot.builder import Builder, match_targets
from stepmark.state.snapshot.capture import group_regions
from stepmark.state.snapshot.format import (
    Array,
    Composite,
    Node,
    Structure,
    Value,
    decode_structure,
)
from stepmark.state.snapshot.migration import migrate_structure
from stepmark.state.snapshot.origins import (
    Origins,
    Target,
    create_missing_target_error,
    requires_target,
)
from stepmark.state.snapshot.paths import index_paths
from stepmark.state.snapshot.saved_variables import SavedVariables
from stepmark.state.snapshot.settings import find_new_settings, list_settings
from stepmark.state.variables.declarations import Declarations


class Restore:
    """Restores `state` in place, and then the global generators."""

    @suspend_garbage_collection()
    def __init__(
        self,
        state: object,
        buffer: memoryview,
        thread_count: int,
        origins: Origins,
        saved_variables: SavedVariables,
    ) -> None:
        self._origins = origins
        with _report_corruption():
            self.structure = structure = _read_structure(buffer, origins.objects)
            self._builder = builder = Builder(structure, origins.classes)
            # In version 2, the nodes of the variables follow those of the global generators.
            self._node_count = _get_index(structure.global_generators) + 1
            self._sources = _locate_regions(structure, buffer, self._node_count)
            saved_variables.locate_objects(structure, state, origins)
            self._restore_state(state, thread_count)
            if structure.changes:
                sources = _locate_regions(structure, buffer, len(structure.nodes))
                sources = dict(sources.items() - self._sources.items())
                targets = match_targets(structure, origins.objects)
                builder.build_nodes(len(structure.nodes), sources, targets, thread_count)
                saved_variables.apply_changes(builder.get_object)
            set_global_states(builder.get_object(structure.global_generators))
            self.cursor = builder.get_object(structure.cursor)

    def _restore_state(self, state: object, thread_count: int) -> None:
        structure, origins, nodes = self.structure, self._origins, self.structure.nodes
        targets = match_targets(structure, origins.objects)
        if targets.get(root := _get_index(structure.state)) is not state:
            kind = nodes[root].kind
            raise MismatchError(f"state is a {type(state).__name__}, the snapshot a {kind}")
        if origins.program != structure.program:
            initial = list_settings(origins.target.graph.nodes, origins.target.root)
            self._builder.replace_settings(find_new_settings(structure, initial))
        inner_paths = {}
        if any(node.kind == "object" for node in nodes):
            outside = index_paths(nodes, structure.state)
            paths = index_paths(nodes, structure.state, open_objects=True)
            inner_paths = {
                index: path for path, index in paths.items() if outside.get(path) != index
            }
            # load_state_dict must get copies, because it may clear the object before it reads them.
            for index in inner_paths.keys() - outside.values():
                targets.pop(index, None)
        for index in range(self._node_count):
            if index not in targets and requires_target(nodes[index]):
                raise create_missing_target_error(nodes, structure.state, index)
        self._builder.build_nodes(self._node_count, self._sources, targets, thread_count)
        if inner_paths:
            self._follow_objects(Target(state), inner_paths, thread_count)

    def _follow_objects(self, live: Target, inner_paths: dict[int, str], thread_count: int) -> None:
        """`load_state_dict` decides which memory an object uses, and its aliases follow it."""
        structure, builder = self.structure, self._builder
        inner_structure = msgspec.structs.replace(structure, origins=inner_paths)
        targets = match_targets(inner_structure, live.list_objects(open_objects=True))
        regions = enumerate(group_regions(live.graph))
        live_regions = {member: index for index, region in regions for member in region.members}
        saved_regions = {i: n.region for i, n in enumerate(structure.nodes) if type(n) is Array}
        if _has_object_aliases(live.graph.nodes, live.root, live_regions) or _has_object_aliases(
            structure.nodes, structure.state, saved_regions
        ):
            unclaimed_ids = live.graph.references.keys() | live.graph.opaque_references.keys()
            unclaimed_ids -= set(map(id, targets.values()))
            outer = {i: v for i, v in enumerate(builder.objects) if id(v) in unclaimed_ids}
            builder.restart(inner_structure)
            builder.build_nodes(self._node_count, self._sources, outer | targets, thread_count)
        else:
            for index, value in targets.items():
                builder.objects[index] = value


def restore_state(
    state: object, buffer: memoryview, thread_count: int, origins: Origins | None = None
) -> object:
    """Restore a state that no loop runs on, and return the saved cursor."""
    saved_variables = SavedVariables({}, Declarations(covers_all=True))
    return Restore(state, buffer, thread_count, origins or Origins(state), saved_variables).cursor


@suspend_garbage_collection()
def read_state(buffer: memoryview, builder_class: type[Builder] = Builder) -> object:
    """Return the saved state as new objects. An object with `state_dict` appears as that dict."""
    with _report_corruption():
        structure = _read_structure(buffer, {})
        # Later nodes belong to the cursor and the global generators, which may need torch.
        node_count = _get_index(structure.state) + 1
        builder = builder_class(structure, None)
        del structure.nodes[node_count:]
        builder.build_nodes(node_count, _locate_regions(structure, buffer, node_count), {}, 1)
        return builder.get_object(structure.state)


def _read_structure(buffer: memoryview, initial_objects: dict[str, Any]) -> Structure:
    saved = decode_structure(buffer)
    return saved if isinstance(saved, Structure) else migrate_structure(saved, initial_objects)


def _get_index(value: Value) -> int:
    return value[0] if type(value) is tuple else -1


def _locate_regions(structure: Structure, buffer: memoryview, node_count: int) -> dict[int, int]:
    """Return the address of each region that the first `node_count` nodes use."""
    address, nodes = get_buffer_address(buffer), structure.nodes[:node_count]
    return {n.region: address + structure.regions[n.region][0] for n in nodes if type(n) is Array}


def _has_object_aliases(nodes: list[Node], root: Value, regions: dict[int, int]) -> bool:
    """Whether a node or a region is both inside and outside the state_dict objects."""
    outside: set[Value] = {root}
    inside: set[Value] = set()
    # In reverse post-order every parent precedes its children.
    for index in reversed(range(len(nodes))):
        if isinstance(node := nodes[index], Composite):
            if (index,) in outside:
                (inside if node.kind == "object" else outside).update(node.items)
            if (index,) in inside:
                inside.update(node.items)
    inside_indexes = {value[0] for value in inside if isinstance(value, tuple)}
    inside_regions = {regions[index] for index in inside_indexes if index in regions}
    return any(
        value[0] in inside_indexes or regions.get(value[0]) in inside_regions
        for value in outside
        if isinstance(value, tuple)
    )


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
