"""Rebuilds objects from a snapshot, in place or as plain data."""

import contextlib
import functools
import struct
from collections.abc import Iterator
from typing import Any

import numpy as np

from stepmark.errors import CorruptionError, MismatchError, UsageError
from stepmark.state import containers, foreign
from stepmark.state.capture import group_regions
from stepmark.state.collector import suspend_garbage_collection
from stepmark.state.format import Array, Composite, Node, Structure, Value, decode_structure
from stepmark.state.generators import GENERATORS, build_generator, set_global_states
from stepmark.state.graph import STATE_DICT_KINDS
from stepmark.state.memory import get_buffer_address
from stepmark.state.origins import Origins, Target, match_target
from stepmark.state.paths import get_first_paths, index_paths
from stepmark.state.regions import ArrayRestorer
from stepmark.state.scalars import decode_scalar
from stepmark.state.settings import merge_settings


@suspend_garbage_collection()
def restore_state(
    state: object, buffer: memoryview, thread_count: int, origins: Origins | None = None
) -> object:
    """Restore `state` in place, then the global generators, and return the saved cursor."""
    structure = decode_structure(buffer)
    target = Target(state)
    with _report_corruption():
        saved = structure.nodes[structure.state[0]] if isinstance(structure.state, tuple) else None
        if saved is None or "" not in target.paths:
            raise MismatchError(f"cannot restore into a state of type {type(state).__name__}")
        if saved.kind != target.graph.nodes[target.paths[""]].kind:
            raise MismatchError(f"state is a {type(state).__name__}, the snapshot a {saved.kind}")
        if origins is not None:
            merge_settings(structure, origins.scalars, origins.program)
        builder = _Builder(structure, target, match_target(structure, target))
        builder.build_nodes(buffer, thread_count)
        if any(node.kind == "object" for node in structure.nodes):
            builder = _repair_object_aliases(state, structure, buffer, thread_count) or builder
        set_global_states(builder.get_object(structure.global_generators))
        return builder.get_object(structure.cursor)


@suspend_garbage_collection()
def read_state(buffer: memoryview) -> object:
    """Return the saved state as new objects. An object with `state_dict` appears as that dict."""
    structure = decode_structure(buffer)
    if not isinstance(structure.state, tuple):
        return structure.state
    # Later nodes belong to the cursor and the global generators, which may need torch.
    del structure.nodes[structure.state[0] + 1 :]
    with _report_corruption():
        builder = _Builder(structure, Target(None), {})
        builder.build_nodes(buffer, 1)
        return builder.get_object(structure.state)


def _repair_object_aliases(
    state: object, structure: Structure, buffer: memoryview, thread_count: int
) -> "_Builder | None":
    """Restore again if a state_dict object shares data with other keys, now or in the snapshot.

    `load_state_dict` decides which memory an object uses, so the other keys have to follow it.
    """
    target = Target(state, open_objects=True)
    live_regions = {
        member: region_index
        for region_index, region in enumerate(group_regions(target.graph))
        for member in region.members
    }
    saved_regions = {
        index: node.region for index, node in enumerate(structure.nodes) if isinstance(node, Array)
    }
    if not (
        _has_object_aliases(target.graph.nodes, target.root, live_regions)
        or _has_object_aliases(structure.nodes, structure.state, saved_regions)
    ):
        return None
    # The contents of the objects get the priority that initial objects have in the first pass.
    outside = index_paths(structure.nodes, structure.state)
    paths = index_paths(structure.nodes, structure.state, open_objects=True)
    structure.origins = {index: path for path, index in paths.items() if path not in outside}
    builder = _Builder(structure, target, match_target(structure, target), load_objects=False)
    builder.build_nodes(buffer, thread_count)
    return builder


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


class _Builder:
    """Builds the object of each node, children first."""

    def __init__(
        self,
        structure: Structure,
        target: Target,
        matches: dict[int, int],
        *,
        load_objects: bool = True,
    ) -> None:
        self._load_objects = load_objects
        self._structure = structure
        self._target = target.graph
        self._matches = matches
        self._objects: list[Any] = []

    @functools.cached_property
    def _paths(self) -> dict[int, str]:
        """The first key path of each node."""
        return get_first_paths(index_paths(self._structure.nodes, self._structure.state))

    def get_object(self, value: Value) -> Any:
        return self._objects[value[0]] if isinstance(value, tuple) else value

    def build_nodes(self, buffer: memoryview, thread_count: int) -> None:
        source = get_buffer_address(buffer)
        restorer = ArrayRestorer(self._structure, source, self._target, self._matches)
        restorer.copy_data(thread_count)
        for index, node in enumerate(self._structure.nodes):
            match = self._matches.get(index)
            target = None if match is None else self._target.objects[match]
            if isinstance(node, Array):
                built = self._finish_array(node, restorer.arrays[index], target)
            elif isinstance(node, Composite):
                built = self._build_composite(index, node, target)
            else:
                built = decode_scalar(node)
            self._objects.append(built)

    def _finish_array(self, node: Array, array: Any, target: Any) -> Any:
        if node.kind != "ndarray":
            from stepmark.state import tensors

            return tensors.finish_tensor(node, array, target, self.get_object(node.grad))
        if not node.writeable:
            array.flags.writeable = False
        return array

    def _build_composite(self, index: int, node: Composite, target: Any) -> Any:
        kind = node.kind
        items = list(map(self.get_object, node.items))
        keys = list(map(self.get_object, node.keys))
        detail = self.get_object(node.detail)
        try:
            if kind in containers.MAPPINGS:
                return containers.build_mapping(kind, keys, items, detail, target)
            if kind in containers.COLLECTIONS:
                return containers.build_collection(kind, items, detail, target)
        except UsageError:  # An UnsavedValue was hashed.
            return foreign.UnsavedValue(self._paths.get(index, ""), f"{kind} with an unsaved key")
        if kind in GENERATORS:
            return build_generator(kind, items, target)
        if kind in STATE_DICT_KINDS:
            return items[0] if target is None else self._load_object(index, kind, items, target)
        if kind == "namedtuple":
            return containers.build_namedtuple(detail, tuple(keys), items, self._target.classes)
        if kind in foreign.FOREIGN_KINDS:
            if kind == "enum":
                target = foreign.find_enum_member(detail, items[0], self._target.classes)
            elif (
                kind == "instance"
                and (target := foreign.provide_instance(detail, target)) is not None
            ):
                foreign.set_fields(target, dict(zip(keys, items, strict=True)))
            if target is None:
                return foreign.UnsavedValue(self._paths.get(index, ""), detail)
            return target
        if kind == "bytes":
            return b"".join(items)
        if kind == "bytearray":
            data = bytearray() if target is None else target
            data[:] = memoryview(items[0])
            return data
        if kind == "strings":
            strings = np.array(list(map(str, items[1])), np.dtypes.StringDType()).reshape(items[0])
            if target is None or target.shape != strings.shape or not target.flags.writeable:
                return strings
            target[...] = strings
            return target
        if kind.startswith("torch."):
            from stepmark.state import tensors

            return tensors.build_value(kind, items, target)
        raise ValueError(f"unknown kind {kind!r}")

    def _load_object(self, index: int, kind: str, items: list[Any], target: Any) -> Any:
        try:
            if kind != "object":
                from stepmark.state import attributes, modules

                load = modules.load_module if kind == "module" else modules.load_optimizer
                load(target, *items[:2])
                if len(items) > 2:
                    attributes.load_attributes(target, *items[2:])
            elif self._load_objects:
                target.load_state_dict(items[0])
        except Exception as error:
            path = self._paths.get(index, "")
            raise MismatchError(
                f"cannot load state key {path!r} into {type(target).__name__}: {error!r}"
            ) from error
        return target
