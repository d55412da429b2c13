"""Finds the tensor whose memory holds the elements of a tensor subclass."""

import sys
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.errors import UsageError


def unwrap_tensor(tensor: Any, *, accepts_replicated: bool = True) -> Any:
    """Call it before reading or writing a tensor's memory, on the thread that got the tensor.

    A subclass with `__torch_dispatch__` decides itself what its elements are, and usually has no
    memory. PyTorch exports a null pointer for it, without an error.
    """
    cls, torch = type(tensor), sys.modules["torch"]
    if cls.__torch_dispatch__ is torch.Tensor.__torch_dispatch__:
        return tensor.clone() if tensor._is_zerotensor() else tensor
    remedy = "pass a plain tensor"
    if is_library_instance(
        tensor, "torch.distributed._functional_collectives", "AsyncCollectiveTensor"
    ):
        return unwrap_tensor(tensor.trigger_wait(), accepts_replicated=accepts_replicated)
    if is_library_instance(tensor, "torch.distributed.tensor", "DTensor"):
        if accepts_replicated and all(item.is_replicate() for item in tensor.placements):
            return unwrap_tensor(tensor._local_tensor)
        remedy = (
            f"its placements are {tensor.placements}, so pass .full_tensor() for the whole value, "
            "or .to_local() for this rank's part"
        )
    raise UsageError(f"cannot exchange a tensor of type {cls.__name__}: {remedy}")
