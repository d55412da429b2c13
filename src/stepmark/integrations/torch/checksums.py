"""Adds the inputs of `torch.distributed` collectives to the replay check.

DistributedDataParallel regroups its gradients after its first iteration, which a resumed run has at
another step. The checksum is therefore a sum of the elements' bits, which no grouping changes.
"""

import sys
import traceback
from collections.abc import Iterable

import numpy as np
import torch

from stepmark.exchange.arrays import view_tensor_memory

_WORD_TYPES = {1: torch.uint8, 2: torch.int16, 4: torch.int32}
_DISTRIBUTED_MODULES = (
    "torch.distributed.distributed_c10d",
    "torch.distributed.c10d_logger",
    "torch.distributed.optim.zero_redundancy_optimizer",  # It has its own _broadcast_object.
)
_WRAPPER_PREFIXES = ("stepmark.integrations.torch.", "torch._dynamo.", "torch._compile")


def compute_checksum(tensors: Iterable[torch.Tensor | None]) -> int:
    """Return a number whose sum over several calls, modulo 2**64, ignores the elements' order."""
    checksum = 0
    for tensor in tensors:
        if tensor is None or not tensor.numel():
            continue
        dense = tensor.coalesce().values() if tensor.is_sparse else tensor.detach()
        flat = dense.resolve_conj().resolve_neg().contiguous().as_strided([dense.numel()], [1])
        words = view_tensor_memory(flat.view(_WORD_TYPES.get(flat.itemsize, torch.int64)))
        # A sum that wraps at the word size is several times as fast as a wider one.
        checksum += int(np.add.reduce(words, dtype=words.dtype)) << (64 - 8 * words.itemsize)
    return checksum


def is_repeatable(tensors: Iterable[torch.Tensor | None]) -> bool:
    """Whether the calling collective has the same input when its step runs in another process.

    A pickle holds addresses. The int32 tensors that DistributedDataParallel sends from C++ describe
    its buckets.
    """
    functions = []
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module_name = str(frame.f_globals.get("__name__"))
        if module_name in _DISTRIBUTED_MODULES:
            functions.append(frame.f_code.co_name)
        elif not module_name.startswith(_WRAPPER_PREFIXES):
            break
    if functions:
        return not any("_object" in name for name in functions)
    return all(tensor is None or tensor.dtype != torch.int32 for tensor in tensors)
