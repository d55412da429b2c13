"""The process group that `torch.distributed` and DistributedDataParallel call."""

from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist

from stepmark.errors import UsageError
from stepmark.integrations.torch.gloo import GlooConnection

BACKEND_NAME = "stepmark"


def _forward_collective(name: str) -> Callable[..., Any]:
    def submit(self: "FencedProcessGroup", *arguments: Any, **options: Any) -> dist.Work:
        outputs = arguments[0] if arguments else []
        return self._connection.submit(
            lambda group: getattr(group, name)(*arguments, **options).wait(), outputs
        )

    return submit


def _refuse_point_to_point(*_arguments: Any, **_options: Any) -> Any:
    raise UsageError("the Stepmark process group has no send or recv; use a collective")


class FencedProcessGroup(dist.ProcessGroup):
    def __init__(self, connection: GlooConnection, ordered_sums: bool) -> None:
        super().__init__(connection.rank, connection.size)  # type: ignore[call-arg]
        self._connection = connection
        self._ordered_sums = ordered_sums

    def getBackendName(self) -> str:
        return BACKEND_NAME

    def allreduce(self, tensors: Any, opts: Any = None) -> dist.Work:  # type: ignore[override]
        options = opts or dist.AllreduceOptions()
        tensor = tensors[0]
        if (
            self._ordered_sums
            and options.reduceOp == dist.ReduceOp.SUM
            and tensor.is_floating_point()
            and tensor.layout == torch.strided
        ):
            return self._connection.submit(lambda group: sum_in_rank_order(group, tensor), tensors)
        return self._connection.submit(
            lambda group: group.allreduce(tensors, options).wait(), tensors
        )

    all_gather_single = _forward_collective("all_gather_single")
    all_to_all_single = _forward_collective("all_to_all_single")
    allgather = _forward_collective("allgather")
    alltoall = _forward_collective("alltoall")
    barrier = _forward_collective("barrier")
    broadcast = _forward_collective("broadcast")
    gather = _forward_collective("gather")
    reduce = _forward_collective("reduce")
    reduce_scatter = _forward_collective("reduce_scatter")
    reduce_scatter_single = _forward_collective("reduce_scatter_single")
    scatter = _forward_collective("scatter")
    # The names that earlier PyTorch versions call.
    _allgather_base = _forward_collective("_allgather_base")
    _reduce_scatter_base = _forward_collective("_reduce_scatter_base")
    alltoall_base = _forward_collective("alltoall_base")

    send = recv = recv_anysource = _refuse_point_to_point


def sum_in_rank_order(group: Any, tensor: torch.Tensor) -> None:
    """All-reduce tensor in place, adding every element in the same order: rank 0, 1, 2, ...

    DistributedDataParallel regroups its buckets after its first iteration, which a resumed run
    has at another step. These sums do not depend on the buckets. Each rank adds one slice and
    sends it to all others, which moves as many bytes as a ring.
    """
    size, rank = group.size(), group.rank()
    flat = tensor.contiguous().view(-1)
    slice_sizes = [len(piece) for piece in flat.tensor_split(size)]
    own_sizes = [slice_sizes[rank]] * size
    terms = flat.new_empty(size, slice_sizes[rank])
    group.alltoall_base(terms.view(-1), flat, own_sizes, slice_sizes).wait()
    total = terms[0]
    for term in terms[1:]:
        total += term
    terms[1:] = total
    group.alltoall_base(flat, terms.view(-1), slice_sizes, own_sizes).wait()
    if not tensor.is_contiguous():
        tensor.copy_(flat.view_as(tensor))
