"""The process group that `torch.distributed`, DistributedDataParallel and FSDP call.

Its methods have the names and arguments of c10d's ProcessGroup, where a list of tensors has one
entry for each device of this process. An options object is valid only during the call.
"""

import functools
import threading
from collections import Counter
from collections.abc import Callable, Sequence
from types import SimpleNamespace
from typing import Any

import torch
import torch.distributed as dist
import xxhash

from stepmark.errors import UsageError
from stepmark.integrations.torch.collective_thread import CollectiveThread, disable_compilation
from stepmark.integrations.torch.collectives import TensorCollectives
from stepmark.integrations.torch.point_to_point import PeerChannel
from stepmark.plain_tensors import unwrap_tensor

BACKEND_NAME = "stepmark"
CreateThread = Callable[[str, Sequence[int], bool], CollectiveThread]
"""Takes the arguments of CollectiveThread that follow the session."""
_group_counts: Counter[int] = Counter()
"""By the digest of their members, the groups that this process has created."""


def _unwrap_argument(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_unwrap_argument(item) for item in value]
    if not isinstance(value, torch.Tensor):
        return value
    try:
        return unwrap_tensor(value, accepts_replicated=False)
    except UsageError as error:
        raise RuntimeError(str(error)) from None


def _unwrap_arguments(method: Callable[..., dist.Work]) -> Callable[..., dist.Work]:
    """PyTorch's own backends are called through the dispatcher, which does this for them."""

    @functools.wraps(method)
    def call_method(self: Any, *arguments: Any, **options: Any) -> dist.Work:
        return method(self, *map(_unwrap_argument, arguments), **options)

    return call_method


def _get_operation(opts: Any) -> Any:
    return opts.reduceOp.op if opts else dist.ReduceOp.SUM


def _coalesce_calls(method: Any, calls: list[Any]) -> Callable[[TensorCollectives], None]:
    def run_calls(group: TensorCollectives) -> None:
        for arguments in calls:
            method(group, *arguments)

    return run_calls


@disable_compilation
class FencedProcessGroup(dist.ProcessGroup):
    def __init__(
        self, members: Sequence[int], get_rank: Callable[[], int], create_thread: CreateThread
    ) -> None:
        """`members` are job ranks. In a prestarted process, both functions may block."""
        super().__init__(get_rank(), len(members))  # type: ignore[call-arg]
        self._members, self._get_rank, self._create_thread = members, get_rank, create_thread
        # PyTorch reuses its names after destroy_process_group, when a slower rank may still have
        # the earlier group. All members have created the same groups of these members.
        digest = xxhash.xxh3_64_intdigest(str(list(members)).encode())
        _group_counts[digest] += 1
        self._exchange_name = f"torch/{digest:x}/{_group_counts[digest]}"
        self._lock = threading.Lock()
        self._thread: CollectiveThread | None = None
        self._channels: dict[tuple[int, int], PeerChannel] = {}
        # The base class keeps these in its C++ backends, of which this group has none.
        self._name = self._description = ""

    @property
    def _device_types(self) -> list[torch.device]:
        """Empty during the creation: PyTorch 2.16 would then look for a C++ backend to record."""
        return [torch.device("cpu")] if self in dist.distributed_c10d._world.pg_map else []

    def getRank(self) -> int:
        return self._get_rank()

    def getBackendName(self) -> str:
        return BACKEND_NAME

    def getGroupName(self) -> str:
        return self._name

    def setGroupName(self, name: str) -> None:
        self._name = name

    def getGroupDesc(self) -> str:
        return self._description

    def setGroupDesc(self, description: str) -> None:
        self._description = description

    def new_group(
        self, ranks: list[int], *, group_name: str, group_desc: str | None, **_options: Any
    ) -> "FencedProcessGroup | None":
        """Serve `dist.new_group` for any `backend`: another one has no store to find its peers."""
        world = dist.distributed_c10d._world
        if self.rank() not in ranks:
            # A rooted collective translates its root with this before it tests the membership.
            outside: Any = dist.GroupMember.NON_GROUP_MEMBER
            world.pg_group_ranks[outside] = {rank: index for index, rank in enumerate(ranks)}
            return None
        rank = ranks.index(self.rank())
        group = FencedProcessGroup(tuple(ranks), lambda: rank, self._create_thread)
        group.setGroupName(group_name)
        group.setGroupDesc(group_desc or "undefined")
        # PyTorch does this only for its own groups. It lets a list of ranks name the group.
        world.tags_to_pg.setdefault("", []).append(group)
        return group

    def shutdown(self) -> None:
        """Release the connections. Gloo's group works after this, so a later call reconnects."""
        with self._lock:
            for channel in self._channels.values():
                channel.thread.release()
            if self._thread:
                self._thread.release()
            self._thread, self._channels = None, {}
            self._exchange_name += "+"

    @_unwrap_arguments
    def allreduce(self, tensors: Any, opts: Any = None) -> dist.Work:
        calls = [(tensor, _get_operation(opts)) for tensor in tensors]
        return self._submit(
            _coalesce_calls(TensorCollectives.all_reduce, calls), tensors, tensors, opts
        )

    @_unwrap_arguments
    def reduce(self, tensors: Any, opts: Any) -> dist.Work:
        arguments = tensors[0], _get_operation(opts), opts.rootRank
        return self._submit(lambda group: group.reduce(*arguments), tensors, tensors, opts)

    @_unwrap_arguments
    def reduce_scatter(self, outputs: Any, inputs: Any, opts: Any = None) -> dist.Work:
        calls = [(*pair, _get_operation(opts)) for pair in zip(outputs, inputs, strict=True)]
        sent = [chunk for chunks in inputs for chunk in chunks]
        return self._submit(
            _coalesce_calls(TensorCollectives.reduce_scatter, calls), sent, outputs, opts
        )

    def reduce_scatter_single(self, output: Any, tensor: Any, opts: Any = None) -> dist.Work:
        return self.reduce_scatter_single_coalesced([output], [tensor], opts)

    @_unwrap_arguments
    def reduce_scatter_single_coalesced(
        self, outputs: Any, inputs: Any, opts: Any = None
    ) -> dist.Work:
        return self.reduce_scatter(outputs, [self._split(t.flatten()) for t in inputs], opts)

    @_unwrap_arguments
    def allgather(self, outputs: Any, inputs: Any, opts: Any = None) -> dist.Work:
        return self._submit_all_gather(outputs, inputs, outputs[0], opts)

    def all_gather_single(self, output: Any, tensor: Any, opts: Any = None) -> dist.Work:
        return self.all_gather_single_coalesced([output], [tensor], opts)

    @_unwrap_arguments
    def all_gather_single_coalesced(self, outputs: Any, inputs: Any, opts: Any = None) -> dist.Work:
        chunks = [self._split(output.view(-1)) for output in outputs]
        return self._submit_all_gather(chunks, inputs, outputs, opts)

    @_unwrap_arguments
    def broadcast(self, tensors: Any, opts: Any = None) -> dist.Work:
        [tensor], root = tensors, opts.rootRank if opts else 0
        inputs = tensors if root == self.rank() else []
        return self._submit(lambda group: group.broadcast(tensor, root), inputs, tensors, opts)

    @_unwrap_arguments
    def alltoall(self, outputs: Any, inputs: Any, opts: Any = None) -> dist.Work:
        result = [output for output in outputs if output is not None]
        return self._submit(lambda group: group.all_to_all(outputs, inputs), inputs, result, opts)

    @_unwrap_arguments
    def all_to_all_single(
        self, output: Any, tensor: Any, output_sizes: Any, input_sizes: Any, opts: Any = None
    ) -> dist.Work:
        outputs, inputs = self._split(output, output_sizes), self._split(tensor, input_sizes)
        return self._submit(lambda group: group.all_to_all(outputs, inputs), inputs, [output], opts)

    def gather(self, outputs: Any, inputs: Any, opts: Any) -> dist.Work:  # type: ignore[override]
        chunks = outputs[0] if self.rank() == opts.rootRank else [None] * self.size()
        return self.alltoall(chunks, self._list_for_root(inputs[0], opts.rootRank), opts)

    def scatter(self, outputs: Any, inputs: Any, opts: Any) -> dist.Work:  # type: ignore[override]
        chunks = inputs[0] if self.rank() == opts.rootRank else [None] * self.size()
        return self.alltoall(self._list_for_root(outputs[0], opts.rootRank), chunks, opts)

    def barrier(self, opts: Any = None) -> dist.Work:
        return self._submit(lambda group: group.barrier(), [], [], opts)

    @_unwrap_arguments
    def send(self, tensors: Any, destination: int, tag: int) -> dist.Work:
        return self._get_channel(self.rank(), self._check_peer(destination)).send(tensors[0], tag)

    @_unwrap_arguments
    def recv(self, tensors: Any, source: int, tag: int) -> dist.Work:
        return self._get_channel(self._check_peer(source), self.rank()).receive(tensors[0], tag)

    def recv_anysource(self, *_arguments: Any) -> dist.Work:
        raise UsageError("recv needs src, because a resume cannot repeat the order of arrival")

    allreduce_coalesced = allreduce

    def _get_backend(self, device: torch.device) -> Any:
        """From PyTorch 2.14, `batch_isend_irecv` asks a subclass for its backend too."""
        return SimpleNamespace(supports_coalescing=False, supports_splitting=False)

    def _submit(self, *arguments: Any) -> dist.Work:
        with self._lock:
            if self._thread is None:
                self._thread = self._create_thread(self._exchange_name, self._members, False)
            thread = self._thread
        return thread.submit(*arguments)

    def _get_channel(self, source: int, destination: int) -> PeerChannel:
        with self._lock:
            if (source, destination) not in self._channels:
                name = f"{self._exchange_name}/{source}-{destination}"
                members = self._members[source], self._members[destination]
                self._channels[source, destination] = PeerChannel(
                    self._create_thread(name, members, True)
                )
            return self._channels[source, destination]

    def _submit_all_gather(self, outputs: Any, inputs: Any, result: Any, opts: Any) -> dist.Work:
        calls = list(zip(outputs, inputs, strict=True))
        return self._submit(
            _coalesce_calls(TensorCollectives.all_gather, calls), inputs, result, opts
        )

    def _check_peer(self, rank: int) -> int:
        if rank == self.rank() or not 0 <= rank < self.size():
            raise ValueError(f"rank {self.rank()} of {self.size()} has no peer with rank {rank}")
        return rank

    def _split(self, tensor: torch.Tensor, sizes: Any = ()) -> list[torch.Tensor]:
        if not sizes and len(tensor) % self.size():
            raise ValueError(f"length {len(tensor)} is not a multiple of {self.size()} ranks")
        sizes = sizes or [len(tensor) // self.size()] * self.size()
        return list(tensor.detach().split_with_sizes(sizes))

    def _list_for_root(self, tensor: torch.Tensor, root: int) -> list[torch.Tensor | None]:
        return [tensor if rank == root else None for rank in range(self.size())]
