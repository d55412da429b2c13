"""DTensors and device meshes. Nothing here runs a collective. This module imports torch."""

import functools
import gc
from typing import Any, NamedTuple

import msgspec
import torch
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard
from torch.distributed.tensor._dtensor_spec import DTensorSpec, TensorMeta
from torch.distributed.tensor.placement_types import _StridedShard

from stepmark.errors import MismatchError
from stepmark.state.codec.dtypes import UnsupportedValueError

_PLACEMENT_FIELDS: dict[Any, tuple[str, ...]] = {
    Replicate: (),
    Shard: ("dim",),
    _StridedShard: ("dim", "split_factor"),
    Partial: ("reduce_op",),
}
PLACEMENTS = {cls.__name__: cls for cls in _PLACEMENT_FIELDS}
# The meshes of this process, by their encoded Mesh.
_meshes: dict[str, DeviceMesh] = {}


class Mesh(msgspec.Struct):
    shape: list[int]
    ranks: list[int]
    names: list[str] | None


class ShardLayout(msgspec.Struct):
    """The whole tensor's shape and strides, and each placement's class name and arguments."""

    shape: tuple[int, ...]
    strides: tuple[int, ...]
    placements: list[tuple[str, dict[str, Any]]]


class TensorShard(NamedTuple):
    """A DTensor that was read outside its job. `mesh` and `layout` are JSON."""

    local: torch.Tensor
    mesh: str
    layout: str


def split_value(value: Any) -> tuple[str, list[Any]] | None:
    if type(value) is DeviceMesh:
        return "DeviceMesh", [_encode_mesh(value)]
    if type(value) is not DTensor:
        return None
    if not value.is_leaf:
        raise UnsupportedValueError("the DTensor is part of an autograd graph; store .detach()")
    local = value._local_tensor
    if hasattr(type(local), "trigger_wait"):  # The result of a functional collective.
        local = local.trigger_wait()  # type: ignore[attr-defined]
    local = local if local.is_leaf else local.detach()
    layout = _encode_layout(tuple(value.shape), value.stride(), value.placements)
    mesh = _encode_mesh(value.device_mesh)
    return "DTensor", [local, mesh, layout, value.requires_grad, value.grad]


def read_value(kind: str, items: list[Any]) -> Any:
    """Return a value that needs no process group."""
    return TensorShard(*items[:3]) if kind == "DTensor" else items[0]


def build_value(kind: str, items: list[Any], target: Any) -> Any:
    if kind == "DeviceMesh":
        return _find_mesh(items[0])
    local, mesh, layout, requires_grad, grad = items
    spec = _decode_spec(mesh, layout, local.dtype)
    if target is None:
        target = DTensor(local, spec, requires_grad=requires_grad)
    elif (current := split_value(target)) and current[1][1:3] != [mesh, layout]:
        raise MismatchError(
            f"a DTensor was saved with mesh and layout {[mesh, layout]}, "
            f"but the resumed job created it with {current[1][1:3]}"
        )
    elif target._local_tensor is not local:
        target._local_tensor.detach().copy_(local.detach())  # FSDP holds a view of this memory.
    target.requires_grad, target.grad = requires_grad, grad
    return target


@functools.cache
def _encode_mesh(mesh: Any) -> str:
    description = Mesh(list(mesh.shape), mesh.mesh.flatten().tolist(), mesh.mesh_dim_names)
    encoded = msgspec.json.encode(description).decode()
    _meshes.setdefault(encoded, mesh)
    return encoded


def _find_mesh(encoded: str) -> DeviceMesh:
    """A new mesh would create process groups, which all ranks must do in the same order."""
    if encoded not in _meshes:  # No DTensor of the initial state uses it.
        for mesh in [value for value in gc.get_objects() if type(value) is DeviceMesh]:
            for candidate in (mesh, *(mesh[name] for name in mesh.mesh_dim_names or ())):
                _encode_mesh(candidate)
    if encoded not in _meshes:
        raise MismatchError(f"the state uses device mesh {encoded}; create it before worker.steps")
    return _meshes[encoded]


@functools.lru_cache(maxsize=4096)
def _encode_layout(shape: tuple[int, ...], strides: tuple[int, ...], placements: Any) -> str:
    layout = ShardLayout(shape, strides, [])
    for placement in placements:
        if (fields := _PLACEMENT_FIELDS.get(type(placement))) is None:
            raise UnsupportedValueError(
                f"the DTensor has placement {placement!r}; store its .full_tensor()"
            )
        arguments = {field: getattr(placement, field) for field in fields}
        layout.placements.append((type(placement).__name__, arguments))
    return msgspec.json.encode(layout).decode()


def _decode_spec(mesh: str, encoded_layout: str, dtype: torch.dtype) -> DTensorSpec:
    layout = msgspec.json.decode(encoded_layout, type=ShardLayout)
    placements = tuple(PLACEMENTS[name](**arguments) for name, arguments in layout.placements)
    metadata = TensorMeta(torch.Size(layout.shape), layout.strides, dtype)
    return DTensorSpec(_find_mesh(mesh), placements, metadata)
