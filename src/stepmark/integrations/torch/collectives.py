"""The collectives of `torch.distributed`, which write into tensors, on an exchange group.

They write through `Tensor.data`. As with Gloo, autograd then accepts a broadcast into a tensor that
it has saved for the backward pass, such as a buffer between two forward passes.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch.distributed import ReduceOp

from stepmark.exchange.arrays import Array, view_tensor, view_tensor_memory
from stepmark.exchange.shares import ShareGroup
from stepmark.worker.finiteness import FinitenessMonitor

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

    def __init__(
        self, group: ShareGroup, step: int, finiteness: FinitenessMonitor | None = None
    ) -> None:
        self._group = group
        self._finiteness = finiteness or FinitenessMonitor(group.rank, group.world_size)
        self._step = step

    def all_reduce(self, tensor: torch.Tensor, operation: Any) -> None:
        """Combine each element in an order that depends only on the ranks, not on its offset.

        DistributedDataParallel regroups its buckets after its first iteration, which a resumed run
        has at another step.
        """
        if operation == ReduceOp.AVG:
            self.all_reduce(tensor, ReduceOp.SUM)
            self._divide_sum(tensor)
        elif operation not in _COMBINERS or (tensor.is_sparse and operation != ReduceOp.SUM):
            raise ValueError(f"{operation} of a {tensor.layout} tensor is not supported")
        elif tensor.is_sparse:
            own = tensor.coalesce()
            parts = self._gather_values((own.indices(), own.values()))
            terms = [
                torch.sparse_coo_tensor(indices, values, own.shape, check_invariants=True)
                for indices, values in parts
            ]
            check_results = self._finiteness.begin_sum([own.values()])
            tensor.copy_(functools.reduce(torch.add, terms).coalesce())
            check_results(lambda: [tensor.coalesce().values()])
        elif operation == ReduceOp.SUM and tensor.dtype != torch.bool:
            with _open_outputs([tensor]) as [dense]:
                array_type, array = view_tensor(torch, dense)
                check_results = self._finiteness.begin_sum([dense])
                self._group.sum_in_place(array_type, array.reshape(-1), self._step)
                check_results([dense].copy)
        else:
            write_tensor(
                tensor, functools.reduce(_COMBINERS[operation], self._gather_values(tensor))
            )

    def reduce(self, tensor: torch.Tensor, operation: Any, root: int) -> None:
        self.all_reduce(tensor if self._group.rank == root else tensor.clone(), operation)

    def reduce_scatter(
        self, output: torch.Tensor, inputs: Sequence[torch.Tensor], operation: Any
    ) -> None:
        self._check_count(inputs)
        _check_match(output, inputs[self._group.rank])
        if operation == ReduceOp.AVG:
            self.reduce_scatter(output, inputs, ReduceOp.SUM)
            self._divide_sum(output)
        elif operation not in _COMBINERS:
            raise ValueError(f"{operation} is not supported")
        elif operation == ReduceOp.SUM and output.dtype != torch.bool:
            shares = [view_tensor(torch, chunk)[1].ravel() for chunk in inputs]
            with _open_outputs([output]) as [dense]:
                array_type, array = view_tensor(torch, dense)
                check_results = self._finiteness.begin_sum(inputs)
                self._group.reduce_scatter(array_type, shares, array.reshape(-1), self._step)
                check_results([dense].copy)
        else:
            terms, _ = self._group.all_to_all(inputs, self._step, 0)
            write_tensor(output, functools.reduce(_COMBINERS[operation], terms))

    def all_gather(self, outputs: Sequence[torch.Tensor], tensor: torch.Tensor) -> None:
        self._check_count(outputs)
        addresses = [output.data_ptr() for output in outputs if output.numel()]
        if len(set(addresses)) < len(addresses):
            # A received share would overwrite the one that is being sent. Gloo keeps the last.
            values = [torch.empty_like(output) for output in outputs]
            self.all_gather(values, tensor)
            for output, value in zip(outputs, values, strict=True):
                write_tensor(output, value)
            return
        write_tensor(outputs[self._group.rank], tensor)
        torch.autograd.graph.increment_version(outputs[self._group.rank])  # As Gloo does.
        with _open_outputs(outputs) as dense:
            shares = list(map(_view_elements, dense))
            self._group.gather_in_place(str(tensor.dtype), shares, self._step)

    def broadcast(self, tensor: torch.Tensor, root: int) -> None:
        if self._group.is_small(tensor.nbytes):
            value = self.broadcast_value(view_transferable_tensor(tensor), root)
            if self._group.rank != root:
                write_tensor(tensor, value)
        else:
            with _open_outputs([tensor], is_written=self._group.rank != root) as [dense]:
                elements = _view_elements(dense)
                self._group.broadcast_in_place(str(tensor.dtype), elements, root, self._step)

    def broadcast_value(self, value: Any, root: int = 0) -> Any:
        return self._group.broadcast(value, root, self._step, 0)[0]

    def all_to_all(
        self, outputs: Sequence[torch.Tensor | None], inputs: Sequence[torch.Tensor | None]
    ) -> None:
        """None stands for a rank from which nothing is received, or to which nothing is sent."""
        self._check_count(outputs)
        inputs = [None if tensor is None else view_transferable_tensor(tensor) for tensor in inputs]
        values, _ = self._group.all_to_all(inputs, self._step, 0)
        for rank, (output, value) in enumerate(zip(outputs, values, strict=True)):
            if (output is None) != (value is None):
                raise ValueError(f"rank {rank} called another collective or named another root")
            if output is not None:
                write_tensor(output, value)

    def barrier(self) -> None:
        self._group.barrier(self._step, 0)

    def _divide_sum(self, total: torch.Tensor) -> None:
        """An average of integers is rounded toward zero, as by NCCL. Gloo refuses it."""
        is_integer = not (total.is_floating_point() or total.is_complex())
        total.div_(self._group.world_size, rounding_mode="trunc" if is_integer else None)

    def _gather_values(self, value: Any) -> list[Any]:
        return self._group.all_gather(value, self._step, 0)[0]

    def _check_count(self, tensors: Sequence[object]) -> None:
        if len(tensors) != self._group.world_size:
            raise ValueError(f"got {len(tensors)} tensors for {self._group.world_size} ranks")


def view_transferable_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """View float8 and complex32, which NumPy lacks, as integers. `write_tensor` accepts that."""
    dtype = _get_transfer_dtype(tensor)
    return tensor if dtype == tensor.dtype else tensor.data.resolve_conj().view(dtype)


def _get_transfer_dtype(tensor: torch.Tensor) -> torch.dtype:
    if tensor.itemsize == 1 and tensor.is_floating_point():
        return torch.uint8
    return torch.int32 if tensor.itemsize == 4 and tensor.is_complex() else tensor.dtype


def write_tensor(output: torch.Tensor, value: torch.Tensor) -> None:
    if output.dtype != value.dtype == _get_transfer_dtype(output):
        value = value.view(output.dtype)
    _check_match(output, value)
    output.data.copy_(value.reshape(output.shape))


def _check_match(output: torch.Tensor, value: torch.Tensor) -> None:
    if (value.dtype, value.numel()) != (output.dtype, output.numel()):
        raise ValueError(
            f"received {value.numel()} elements of {value.dtype} for a tensor with "
            f"{output.numel()} elements of {output.dtype}"
        )


@contextlib.contextmanager
def _open_outputs(
    outputs: Sequence[torch.Tensor], *, is_written: bool = True
) -> Iterator[list[torch.Tensor]]:
    """Yield the outputs in C order. One that needs a copy for that is updated afterwards."""
    dense = [output.resolve_conj().resolve_neg().contiguous() for output in outputs]
    yield dense
    for output, value in zip(outputs, dense, strict=True):
        if is_written and value is not output:
            output.data.copy_(value)


def _view_elements(dense: torch.Tensor) -> Array:
    """Return opaque elements, because NumPy lacks some of PyTorch's dtypes."""
    flat = dense.detach().as_strided([dense.numel()], [1])
    return view_tensor_memory(flat.view(torch.uint8)).view(f"V{dense.itemsize}")
