"""Moves the DTensors of a snapshot onto the new ranks' meshes. This module imports torch."""

import math
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from stepmark.errors import MismatchError
from stepmark.state.resharding.assembly import Assembly, ElementCopy
from stepmark.state.resharding.comparison import (
    ArrayPair,
    Pairing,
    compare_arrays,
    create_difference_error,
)
from stepmark.state.resharding.parts import OldSnapshot, get_text, list_descendants
from stepmark.state.snapshot.format import Array, Composite, Structure
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.paths import list_children
from stepmark.state.torch import dtensors, tensors
from stepmark.state.torch.shard_layouts import Distribution, decode_distribution

OpenPairing = Callable[[int], tuple[OldSnapshot, Pairing]]
"""Returns an old rank's snapshot, and its pairing with that of old rank 0."""


class _Target(NamedTuple):
    """The encoded mesh and layout of a new DTensor, and the local tensor of an initial one."""

    mesh: str
    layout: str
    local: Any = None


def _read_description(snapshot: OldSnapshot, node: Any) -> tuple[str, str]:
    return get_text(snapshot.structure, node.items[1]), get_text(snapshot.structure, node.items[2])


def _get_local_node(snapshot: OldSnapshot, node: Any) -> Any:
    return snapshot.structure.nodes[node.items[0][0]]


def check_placements(template: OldSnapshot, pairing: Pairing) -> None:
    for path, node in pairing.dtensors.values():
        if decode_distribution(*_read_description(template, node)).is_partial:
            raise MismatchError(
                f"state key {path!r} is a DTensor with a Partial placement, whose terms belong to "
                "the old ranks; reduce it before the end of each step, or write a function for the "
                "key that holds it: worker.steps(..., reshard={KEY: function})"
            )


def compare_replicas(rank: int, open_pairing: OpenPairing) -> None:
    """Compare each shard of old rank `rank` with the replica that the new ranks read."""
    (template, _), (snapshot, pairing) = open_pairing(0), open_pairing(rank)
    pairs: dict[int, list[ArrayPair]] = defaultdict(list)
    for index, (path, node) in pairing.dtensors.items():
        expected = decode_distribution(
            *_read_description(template, template.structure.nodes[index])
        )
        own = decode_distribution(*_read_description(snapshot, node))
        if (own.mesh.shape, own.mesh.names) != (expected.mesh.shape, expected.mesh.names):
            raise create_difference_error(path, template, snapshot)
        if (coordinate := own.find_coordinate(rank)) is None:
            continue
        if (source_rank := expected.get_first_replica(coordinate)) == rank:
            continue
        source, source_pairing = open_pairing(source_rank)
        first = _get_local_node(source, source_pairing.dtensors[index][1])
        second = _get_local_node(snapshot, node)
        if (first.dtype, first.shape, first.strides) != (
            second.dtype,
            second.shape,
            second.strides,
        ):
            raise create_difference_error(path, source, snapshot)
        pairs[source_rank].append(ArrayPair(path, first, second))
    for source_rank, arrays in pairs.items():
        compare_arrays(open_pairing(source_rank)[0], snapshot, arrays)


def reshard_dtensors(
    assembly: Assembly, open_pairing: OpenPairing, origins: Origins, rank: int
) -> dict[int, Any]:
    """Add the copies that fill the shards of new rank `rank`. Return the new nodes by index."""
    template, pairing = open_pairing(0)
    structure, nodes = template.structure, dict[int, Any]()
    targets = _TargetFinder(template, pairing, origins)
    new_shards: dict[object, Array] = {}
    for index, (path, node) in pairing.dtensors.items():
        target, local_index = targets.find_target(index, path), _get_local_index(node)
        saved, description = _get_local_node(template, node), _read_description(template, node)
        # `detach` and `state_dict` give another DTensor with the same memory.
        memory = saved.region, saved.offset, saved.strides, description, target[:2]
        if memory not in new_shards:
            old, new = decode_distribution(*description), decode_distribution(*target[:2])
            new_shards[memory] = shard = _create_shard(assembly, saved, new, target.local, rank)
            for source_rank, shape, source_start, start in old.list_overlaps(new, rank):
                source, source_pairing = open_pairing(source_rank)
                source_node = source_pairing.dtensors[index][1]
                source_shard = _get_local_node(source, source_node)
                is_consistent = (
                    _read_description(source, source_node) == description
                    and source_shard.dtype == saved.dtype
                    and old.has_local_shape(source_rank, source_shard.shape)
                )
                if not is_consistent:
                    raise MismatchError(
                        f"the shard of state key {path!r} on old rank {source_rank} has "
                        f"{source_shard.dtype} and shape {source_shard.shape}, but its placements "
                        f"give {saved.dtype} and {old.get_local_shape(source_rank)}; write a "
                        "function for the key that holds it: "
                        "worker.steps(..., reshard={KEY: function})"
                    )
                views = (
                    _slice_array(source_shard, source_start, shape),
                    _slice_array(shard, start, shape),
                )
                assembly.copies[source].append(ElementCopy(*views))
        nodes[local_index] = msgspec.structs.replace(new_shards[memory], kind=saved.kind)
        nodes[index] = Composite("DTensor", [node.items[0], *target[:2], *node.items[3:]])
    _check_views(structure, pairing, nodes)
    for index, saved in enumerate(structure.nodes):
        if saved.kind == "DeviceMesh":
            nodes[index] = Composite("DeviceMesh", [targets.find_device_mesh(index)])
    return nodes


def _get_local_index(node: Any) -> int:
    return int(node.items[0][0])


def _create_shard(
    assembly: Assembly, saved: Array, distribution: Distribution, initial: Any, rank: int
) -> Array:
    """With the initial tensor's strides, the restore keeps its memory, which FSDP views."""
    shape, layout = distribution.get_local_shape(rank), distribution.layout
    described = None if initial is None else tensors.describe_tensor("tensor", initial)
    if described and not distribution.has_local_shape(rank, described.shape):
        raise MismatchError(
            f"rank {rank} created a DTensor of shape {layout.shape} with a shard of shape "
            f"{described.shape}, but its placements give {shape}"
        )
    if described:
        shape, strides = described.shape, described.strides
    else:
        axes = sorted(range(len(shape)), key=lambda axis: (layout.strides[axis], -axis))
        inner_axes = (axes[: axes.index(axis)] for axis in range(len(shape)))
        strides = tuple(
            math.prod(max(shape[axis], 1) for axis in inner) * saved.itemsize
            for inner in inner_axes
        )
    size = 0 if 0 in shape else sum((n - 1) * s for n, s in zip(shape, strides, strict=True))
    region = assembly.add_region(0 if 0 in shape else size + saved.itemsize)
    return msgspec.structs.replace(
        saved,
        shape=shape,
        strides=strides,
        region=region,
        offset=0,
        has_new_memory=False,
        misalignment=0,
    )


def _slice_array(node: Array, start: tuple[int, ...], shape: tuple[int, ...]) -> Array:
    offset = sum(index * stride for index, stride in zip(start, node.strides, strict=True))
    return msgspec.structs.replace(node, shape=shape, offset=node.offset + offset)


def _check_views(structure: Structure, pairing: Pairing, nodes: dict[int, Any]) -> None:
    shards: list[Any] = [structure.nodes[i] for i, node in nodes.items() if type(node) is Array]
    regions = {shard.region for shard in shards}
    for path, node, _ in pairing.arrays:
        if node.region in regions:
            raise MismatchError(
                f"state key {path!r} views the local shard of a DTensor, which changes with the "
                "worker count; keep only the DTensor in the state"
            )


class _TargetFinder:
    """An initial DTensor has its new mesh and placements. The others follow the initial ones."""

    def __init__(self, template: OldSnapshot, pairing: Pairing, origins: Origins) -> None:
        self._template, structure = template, template.structure
        self._objects = origins.objects
        self._initial: dict[int, _Target] = {}
        self._by_layout: dict[tuple[str, str], set[_Target]] = defaultdict(set)
        self._meshes: dict[str, set[str]] = defaultdict(set)
        for index, (path, node) in pairing.dtensors.items():
            parts = dtensors.split_value(origins.objects.get(structure.origins.get(index, path)))
            if parts is None or parts[0] != "DTensor":
                continue
            local, mesh, layout = parts[1][:3]
            description = _read_description(template, node)
            old, new = decode_distribution(*description), decode_distribution(mesh, layout)
            if old.layout.shape != new.layout.shape or new.is_partial:
                raise MismatchError(
                    f"state key {path!r} was saved with shape {old.layout.shape}, but the resized "
                    f"job created it with {layout}; the shape must not depend on the worker count"
                )
            self._initial[index] = _Target(
                mesh, layout, local if index in structure.origins else None
            )
            self._by_layout[description].add(_Target(mesh, layout))
            self._meshes[description[0]].add(mesh)
        self._parameters = _find_parameters(structure, pairing)

    def find_target(self, index: int, path: str) -> _Target:
        if target := self._initial.get(index):
            return target
        nodes = self._template.structure.nodes
        description = mesh, layout = _read_description(self._template, nodes[index])
        parameter = self._parameters.get(index, index)
        is_like_parameter = _read_description(self._template, nodes[parameter]) == description
        if is_like_parameter and (target := self._initial.get(parameter)):
            return _Target(target.mesh, target.layout)
        if len(candidates := self._by_layout.get(description, set())) == 1:
            return next(iter(candidates))
        new_mesh = self._find_mesh(mesh, f"state key {path!r}")
        old, new = decode_distribution(mesh, layout), decode_distribution(new_mesh, layout)
        # The split factor of a strided shard is the size of another dimension of the mesh.
        is_strided = any("split_factor" in arguments for _, arguments in old.layout.placements)
        if candidates or is_strided or len(new.mesh.shape) != len(old.mesh.shape):
            raise MismatchError(
                f"cannot tell the new placements of state key {path!r}, a DTensor that a step "
                "created; create it before worker.steps"
            )
        return _Target(new_mesh, layout)

    def find_device_mesh(self, index: int) -> str:
        structure = self._template.structure
        initial = self._objects.get(structure.origins.get(index, ""))
        if (parts := dtensors.split_value(initial)) and parts[0] == "DeviceMesh":
            return str(parts[1][0])
        node: Any = structure.nodes[index]
        return self._find_mesh(get_text(structure, node.items[0]), "a DeviceMesh")

    def _find_mesh(self, saved_mesh: str, subject: str) -> str:
        if len(meshes := self._meshes.get(saved_mesh, set())) != 1:
            raise MismatchError(
                f"cannot tell which new mesh replaces {saved_mesh} for {subject}: the DTensors "
                f"that exist before worker.steps give {len(meshes)} candidates; create a DTensor "
                "on it before worker.steps, or write a function for its key in reshard"
            )
        return next(iter(meshes))


def _find_parameters(structure: Structure, pairing: Pairing) -> dict[int, int]:
    """By the node of a gradient or of a value in an optimizer's state, that of its parameter."""
    nodes: list[Any] = structure.nodes
    gradients: dict[Any, int] = {nodes[index].items[4]: index for index in pairing.dtensors}
    parameters = {gradient[0]: index for gradient, index in gradients.items() if gradient}
    for node in nodes:
        if node.kind != "optimizer" or type(node.items[0]) is not tuple:
            continue
        members = [p[0] for g in nodes[node.items[1][0]].items for p in nodes[g[0]].items]
        state = dict(list_children(nodes, nodes[node.items[0][0]], "")).get("state")
        entries: Any = nodes[state[0]] if type(state) is tuple else None
        for key, entry in zip(entries.keys, entries.items, strict=False) if entries else ():
            if type(key) is int and 0 <= key < len(members) and members[key] in pairing.dtensors:
                indexes = list_descendants(structure, [entry], follows_tables=False)
                parameters |= dict.fromkeys(indexes, members[key])
    return parameters
