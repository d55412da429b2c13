"""The collectives of `torch.distributed`, which write into tensors, on an exchange group."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch.distributed import ReduceOp

from stepmark.exchange.group import ExchangeGroup

_COMBINERS: dict[Any, Callable[[torch.Tensor, torch.Tensor], torch.Tensor]] = {
    ReduceOp.SUM: torch.add,
    ReduceOp.PRODUCT: torch.mul,
    ReduceOp.MIN: torch.minimum,
    ReduceOp.MAX: torch.maximum,
    ReduceOp.BAND: torch.bitwise_and,
    ReduceOp.BOR: torch.bitwise_or,
    ReduceOp.BXOR: torch.bitwise_xor,
}


class TensorCollectives:
    """One step's view of a group. Checkpoint control travels with the worker's own collectives."""

    def __init__(self, group: ExchangeGroup, step: int) -> None:
        self._group = group
        self._step = step

    def all_reduce(self, tensor: torch.Tensor, operation: Any) -> None:
        """Combine each element in an order that depends only on the ranks, not on its offset.

        DistributedDataParallel regroups its buckets after its first iteration, which a resumed run
        has at another step.
        """
        if operation == ReduceOp.AVG:
            self.all_reduce(tensor, ReduceOp.SUM)
            tensor /= self._group.world_size
        elif operation not in _COMBINERS or (tensor.is_sparse and operation != ReduceOp.SUM):
            raise ValueError(f"{operation} of a {tensor.layout} tensor is not supported")
        elif tensor.is_sparse:
            own = tensor.coalesce()
            parts = self._gather_values((own.indices(), own.values()))
            terms = [
                torch.sparse_coo_tensor(indices, values, own.shape, check_invariants=True)
                for indices, values in parts
            ]
            tensor.copy_(functools.reduce(torch.add, terms).coalesce())
        elif operation == ReduceOp.SUM and tensor.dtype != torch.bool:
            total, _ = self._group.all_reduce(tensor, self._step, 0, may_overwrite=True)
            if total.data_ptr() != tensor.data_ptr():
                tensor.copy_(total)
        else:
            _write(tensor, functools.reduce(_COMBINERS[operation], self._gather_values(tensor)))

    def reduce(self, tensor: torch.Tensor, operation: Any, root: int) -> None:
        self.all_reduce(tensor if self._group.rank == root else tensor.clone(), operation)

    def reduce_scatter(
        self, output: torch.Tensor, inputs: Sequence[torch.Tensor], operation: Any
    ) -> None:
        self._check_count(inputs)
        total = torch.cat([piece.flatten() for piece in inputs])
        self.all_reduce(total, operation)
        _write(
            output, total.split_with_sizes([piece.numel() for piece in inputs])[self._group.rank]
        )

    def all_gather(self, outputs: Sequence[torch.Tensor], tensor: torch.Tensor) -> None:
        self._check_count(outputs)
        for output, value in zip(outputs, self._gather_values(tensor), strict=True):
            _write(output, value)

    def broadcast(self, tensor: torch.Tensor, root: int) -> None:
        value, _ = self._group.broadcast(tensor, root, self._step, 0)
        if self._group.rank != root:
            _write(tensor, value)

    def all_to_all(
        self, outputs: Sequence[torch.Tensor | None], inputs: Sequence[torch.Tensor | None]
    ) -> None:
        """None stands for a rank from which nothing is received, or to which nothing is sent."""
        self._check_count(outputs)
        values, _ = self._group.all_to_all(inputs, self._step, 0)
        for rank, (output, value) in enumerate(zip(outputs, values, strict=True)):
            if (output is None) != (value is None):
                raise ValueError(f"rank {rank} called another collective or named another root")
            if output is not None:
                _write(output, value)

    def barrier(self) -> None:
        self._group.barrier(self._step, 0)

    def _gather_values(self, value: Any) -> list[Any]:
        return self._group.all_gather(value, self._step, 0)[0]

    def _check_count(self, tensors: Sequence[object]) -> None:
        if len(tensors) != self._group.world_size:
            raise ValueError(f"got {len(tensors)} tensors for {self._group.world_size} ranks")


def _write(output: torch.Tensor, value: torch.Tensor) -> None:
    if (value.dtype, value.numel()) != (output.dtype, output.numel()):
        raise ValueError(
            f"received {value.numel()} elements of {value.dtype} for a tensor with "
            f"{output.numel()} elements of {output.dtype}"
        )
    output.copy_(value.reshape(output.shape))
