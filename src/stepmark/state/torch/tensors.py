"""PyTorch tensors and small value types. Importing this module imports torch."""

import sys
from typing import Any

import numpy as np
import torch

from stepmark.state.codec.dtypes import UnsupportedValueError
from stepmark.state.snapshot.format import Array

_DTYPES = {str(value): value for value in vars(torch).values() if isinstance(value, torch.dtype)}
_DTYPE_NAMES = {dtype: name for name, dtype in _DTYPES.items()}
_QUANTIZED_PREFIX = "torch.q"
ARRAY_KINDS: dict[Any, str] = {torch.Tensor: "tensor", torch.nn.Parameter: "parameter"}


def describe_tensor(kind: str, tensor: torch.Tensor) -> Array | None:
    """Return the node of a strided tensor, or None if it has another layout."""
    if not tensor.is_cpu:
        raise UnsupportedValueError(f"the tensor is on device {tensor.device}, expected cpu")
    requires_grad = tensor.requires_grad
    if requires_grad and not tensor.is_leaf:
        raise UnsupportedValueError("the tensor is part of an autograd graph; store .detach()")
    if tensor.layout is not torch.strided:
        return None
    if tensor.is_quantized or tensor.is_nested or tensor.is_conj() or tensor.is_neg():
        raise UnsupportedValueError("the tensor is quantized, nested or lazily conjugated")
    dtype = tensor.dtype
    itemsize = dtype.itemsize
    strides = tuple([stride * itemsize for stride in tensor.stride()])
    shape = tuple(tensor.shape)
    if not tensor.data_ptr() and 0 not in shape:
        raise UnsupportedValueError(f"the tensor of shape {shape} has no storage")
    return Array(kind, _DTYPE_NAMES[dtype], itemsize, shape, strides, True, requires_grad)


def split_value(value: Any) -> tuple[str, list[Any]] | None:
    """Return the kind and parts of a torch value other than a strided tensor or a module."""
    match value:
        case torch.nn.UninitializedParameter() | torch.nn.UninitializedBuffer():
            raise UnsupportedValueError(
                "a lazy module is not initialized; run one forward pass before worker.steps()"
            )
        case torch.Size():
            return "torch.Size", list(value)
        case torch.dtype():
            return "torch.dtype", [str(value)]
        case torch.device():
            return "torch.device", [str(value)]
        case torch.Generator() if type(value) is torch.Generator and value.device.type == "cpu":
            return "torch.Generator", [value.get_state()]
        case torch.Tensor(layout=torch.sparse_coo, requires_grad=False):
            parts = [value._indices(), value._values(), value.shape, value.is_coalesced()]
            return "torch.sparse", parts
    if "torch.distributed.tensor" in sys.modules:
        from stepmark.state.torch import dtensors

        return dtensors.split_value(value)
    return None


def build_value(kind: str, items: list[Any], target: Any) -> Any:
    match kind:
        case "torch.Size":
            return torch.Size(items)
        case "torch.dtype":
            return _DTYPES[items[0]]
        case "torch.device":
            return torch.device(items[0])
        case "torch.Generator":
            return (target or torch.Generator()).set_state(items[0])
        case "torch.sparse":
            indices, values, shape, coalesced = items
            return torch.sparse_coo_tensor(
                indices, values, shape, is_coalesced=coalesced, check_invariants=True
            )
    raise ValueError(f"unknown kind {kind!r}")


def _get_dtype(node: Array) -> torch.dtype:
    dtype = _DTYPES[node.dtype]
    if dtype.itemsize != node.itemsize or node.dtype.startswith(_QUANTIZED_PREFIX):
        raise ValueError(f"invalid tensor dtype {node.dtype} with itemsize {node.itemsize}")
    return dtype


def allocate_bytes(size: int) -> torch.Tensor:
    return torch.empty(size, dtype=torch.uint8, device="cpu")


def allocate_tensor(node: Array) -> torch.Tensor:
    dtype = _get_dtype(node)
    strides = [stride // node.itemsize for stride in node.strides]
    return torch.empty_strided(node.shape, strides, dtype=dtype, device="cpu")


def create_view(node: Array, owner: Any, address: int) -> torch.Tensor:
    """Create a tensor at `address`, which lies inside `owner`, a tensor or an array of bytes."""
    dtype = _get_dtype(node)
    if isinstance(owner, np.ndarray):
        owner = torch.from_numpy(owner[address - owner.ctypes.data :])
    storage = owner.untyped_storage()
    offset, remainder = divmod(address - storage.data_ptr(), node.itemsize)
    if remainder:
        storage, offset = storage[address - storage.data_ptr() :], 0
    strides = [stride // node.itemsize for stride in node.strides]
    return torch.empty(0, dtype=dtype, device="cpu").set_(storage, offset, node.shape, strides)


def finish_tensor(node: Array, tensor: torch.Tensor, target: Any, grad: Any) -> torch.Tensor:
    """Give restored data the identity of `target` where possible, and its autograd fields."""
    if target is not None and target is not tensor:
        # Optimizers and hooks refer to the object, so only its storage is replaced.
        target.requires_grad = False
        target.data = tensor
        tensor = target
    elif node.kind == "parameter" and target is None:
        tensor = torch.nn.Parameter(tensor, requires_grad=False)
    if tensor.requires_grad != node.requires_grad:
        tensor.requires_grad = node.requires_grad
    if tensor.grad is not grad:
        tensor.grad = grad
    return tensor
