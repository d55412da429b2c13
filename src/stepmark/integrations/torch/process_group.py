"""The process group that `torch.distributed` and DistributedDataParallel call.

Its methods have the names and arguments of c10d's ProcessGroup, where a list of tensors has one
entry for each device of this process. An options object is valid only during the call.
"""

from typing import Any

import torch
import torch.distributed as dist

from stepmark.errors import UsageError
from stepmark.integrations.torch.collective_thread import CollectiveThread

BACKEND_NAME = "stepmark"


def _refuse_point_to_point(*_arguments: Any, **_options: Any) -> Any:
    raise UsageError("the Stepmark process group has no send or recv; use a collective")


def _get_operation(opts: Any) -> Any:
    return opts.reduceOp.op if opts else dist.ReduceOp.SUM


class FencedProcessGroup(dist.ProcessGroup):
    def __init__(self, thread: CollectiveThread) -> None:
        super().__init__(thread.group.rank, thread.group.world_size)  # type: ignore[call-arg]
        self._submit = thread.submit

    def getBackendName(self) -> str:
        return BACKEND_NAME

    def allreduce(self, tensors: Any, opts: Any = None) -> dist.Work:  # type: ignore[override]
        [tensor], operation = tensors, _get_operation(opts)
        return self._submit(lambda group: group.all_reduce(tensor, operation), tensors, tensors)

    def reduce(self, tensors: Any, opts: Any) -> dist.Work:  # type: ignore[override]
        [tensor], operation, root = tensors, _get_operation(opts), opts.rootRank
        return self._submit(lambda group: group.reduce(tensor, operation, root), tensors, tensors)

    def reduce_scatter(self, outputs: Any, inputs: Any, opts: Any = None) -> dist.Work:  # type: ignore[override]
        [output], [pieces], operation = outputs, inputs, _get_operation(opts)
        return self._submit(
            lambda group: group.reduce_scatter(output, pieces, operation), pieces, outputs
        )

    def reduce_scatter_single(self, output: Any, tensor: Any, opts: Any = None) -> dist.Work:
        return self.reduce_scatter([output], [self._split(tensor.flatten())], opts)

    def allgather(self, outputs: Any, inputs: Any, opts: Any = None) -> dist.Work:
        [pieces], [tensor] = outputs, inputs
        return self._submit(lambda group: group.all_gather(pieces, tensor), inputs, pieces)

    def all_gather_single(self, output: Any, tensor: Any, opts: Any = None) -> dist.Work:
        pieces = self._split(output.view(-1))
        return self._submit(lambda group: group.all_gather(pieces, tensor), [tensor], [output])

    def broadcast(self, tensors: Any, opts: Any = None) -> dist.Work:  # type: ignore[override]
        [tensor], root = tensors, opts.rootRank if opts else 0
        inputs = tensors if root == self.rank() else []
        return self._submit(lambda group: group.broadcast(tensor, root), inputs, tensors)

    def alltoall(self, outputs: Any, inputs: Any, opts: Any = None) -> dist.Work:
        result = [output for output in outputs if output is not None]
        return self._submit(lambda group: group.all_to_all(outputs, inputs), inputs, result)

    def all_to_all_single(
        self, output: Any, tensor: Any, output_sizes: Any, input_sizes: Any, opts: Any = None
    ) -> dist.Work:
        outputs, inputs = self._split(output, output_sizes), self._split(tensor, input_sizes)
        return self._submit(lambda group: group.all_to_all(outputs, inputs), inputs, [output])

    def gather(self, outputs: Any, inputs: Any, opts: Any) -> dist.Work:  # type: ignore[override]
        pieces = outputs[0] if self.rank() == opts.rootRank else [None] * self.size()
        return self.alltoall(pieces, self._list_for_root(inputs[0], opts.rootRank))

    def scatter(self, outputs: Any, inputs: Any, opts: Any) -> dist.Work:  # type: ignore[override]
        pieces = inputs[0] if self.rank() == opts.rootRank else [None] * self.size()
        return self.alltoall(self._list_for_root(outputs[0], opts.rootRank), pieces)

    def barrier(self, opts: Any = None) -> dist.Work:
        return self._submit(lambda group: group.barrier(), [], [])

    # The names that earlier PyTorch versions call.
    _allgather_base = all_gather_single  # type: ignore[assignment]
    _reduce_scatter_base = reduce_scatter_single  # type: ignore[assignment]
    alltoall_base = all_to_all_single  # type: ignore[assignment]

    send = recv = recv_anysource = _refuse_point_to_point

    def _split(self, tensor: torch.Tensor, sizes: Any = ()) -> list[torch.Tensor]:
        if not sizes and len(tensor) % self.size():
            raise ValueError(f"length {len(tensor)} is not a multiple of {self.size()} ranks")
        sizes = sizes or [len(tensor) // self.size()] * self.size()
        return list(tensor.detach().split_with_sizes(sizes))

    def _list_for_root(self, tensor: torch.Tensor, root: int) -> list[torch.Tensor | None]:
        return [tensor if rank == root else None for rank in range(self.size())]
