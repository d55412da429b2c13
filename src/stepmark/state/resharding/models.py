"""Finds what DDP and DTensors keep consistent between ranks. This module imports torch."""

from typing import Any

import msgspec
import torch
from torch.nn.parallel import DistributedDataParallel

from stepmark.errors import MismatchError
from stepmark.state.resharding.parts import get_text, list_descendants
from stepmark.state.snapshot.format import Structure, get_node_index
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.paths import join_path, list_children
from stepmark.state.torch.sharding import is_zero_optimizer


def cover_models(
    structure: Structure, origins: Origins, rank_count: int, covered: set[int]
) -> set[int]:
    """Add the nodes of parallel models, their optimizers and schedulers to `covered`.

    Returns:
        The nodes of the buffers that DDP broadcasts from rank 0 in each forward pass.
    """
    nodes: list[Any] = structure.nodes
    objects = {i: origins.objects[o] for i, o in structure.origins.items() if o in origins.objects}
    members = (m for owner in origins.target.graph.owners for m in owner.members.values())
    wrappers = [m for m in members if issubclass(type(m), DistributedDataParallel)]
    wrapped_ids = {id(tensor) for wrapper in wrappers for tensor in _list_tensors(wrapper)}
    broadcast_ids = {id(b) for w in wrappers if _broadcasts_buffers(w) for b in w.modules_buffers}

    def select_objects(kind: str) -> dict[int, Any]:
        return {index: value for index, value in objects.items() if nodes[index].kind == kind}

    def cover_nodes(indexes: list[int]) -> None:
        covered.update(list_descendants(structure, [(index,) for index in indexes]))

    def is_parallel(index: int) -> bool:
        is_wrapped = index in objects and id(objects[index]) in wrapped_ids
        return is_wrapped or index in covered or nodes[index].kind == "DTensor"

    modules, optimizers = select_objects("module"), select_objects("optimizer")
    cover_nodes([i for i, module in modules.items() if _is_parallel_module(module, wrapped_ids)])
    for index, optimizer in optimizers.items():
        if is_zero_optimizer(optimizer):
            key = structure.origins[index]
            raise MismatchError(
                f"state key {key!r} is a ZeroRedundancyOptimizer, whose partitions depend on the "
                f"worker count; reshard it with worker.steps(..., reshard={{{key!r}: function}})"
            )
        groups = (nodes[group[0]] for group in nodes[nodes[index].items[1][0]].items)
        if all(is_parallel(parameter[0]) for group in groups for parameter in group.items):
            cover_nodes([index])
    optimizer_ids = {id(optimizer) for index, optimizer in optimizers.items() if index in covered}
    cover_nodes(
        [
            index
            for index, value in select_objects("object").items()
            if isinstance(value, torch.optim.lr_scheduler.LRScheduler)
            if id(value.optimizer) in optimizer_ids
        ]
    )
    # A DTensor on a part of the ranks may be a replica of the others, or a value of its own.
    covered.update(
        index
        for index, node in enumerate(nodes)
        if node.kind == "DeviceMesh"
        or (node.kind == "DTensor" and _count_mesh_ranks(structure, node) == rank_count)
    )
    return {
        index
        for module_index, module in modules.items()
        for index in _list_buffer_nodes(structure, module_index, module, broadcast_ids)
    }


def _list_tensors(wrapper: Any) -> list[torch.Tensor]:
    tensors = [*wrapper.module.named_parameters(), *wrapper.module.named_buffers()]
    return [tensor for name, tensor in tensors if name not in wrapper.parameters_to_ignore]


def _broadcasts_buffers(wrapper: Any) -> bool:
    """A buffer hook replaces the broadcast."""
    return bool(wrapper.forward_sync_buffers) and not hasattr(wrapper, "buffer_hook")


def _is_parallel_module(module: Any, wrapped_ids: set[int]) -> bool:
    parameters = list(module.parameters())
    if parameters and all(hasattr(parameter, "device_mesh") for parameter in parameters):
        return True
    return bool(parameters) and wrapped_ids.issuperset(map(id, [*parameters, *module.buffers()]))


def _count_mesh_ranks(structure: Structure, node: Any) -> int:
    return len(msgspec.json.decode(get_text(structure, node.items[1]))["ranks"])


def _list_buffer_nodes(structure: Structure, index: int, module: Any, ids: set[int]) -> list[int]:
    """A step may have rebound a buffer, so its name identifies it."""
    nodes: list[Any] = structure.nodes
    runtime: Any = dict(list_children(nodes, nodes[nodes[index].items[1][0]], ""))
    saved = dict(list_children(nodes, nodes[runtime["buffers"][0]], ""))
    names = (name for name, buffer in module.named_buffers() if id(buffer) in ids)
    return [get_node_index(saved.get(join_path("", name))) for name in names]
