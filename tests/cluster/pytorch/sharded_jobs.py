"""Jobs for test_sharded_training.py."""

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from stepmark.integrations.torch import init_process_group


def create_model():
    """A submodule of the user's has the name of DDP's."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(3, 8), nn.Linear(8, 5))
    model.add_module("module", nn.Linear(5, 1))
    return model


def check_functional_collectives(rank, size):
    group, ranks = dist.group.WORLD, torch.arange(float(size))
    value = ranks[rank : rank + 1]
    assert functional.all_reduce(value, "avg", group) == ranks.mean()
    assert functional.all_gather_tensor(value, 0, group).tolist() == ranks.tolist()
    assert functional.reduce_scatter_tensor(ranks, "sum", 0, group) == size * rank
    assert functional.reduce_scatter_tensor(ranks + rank, "max", 0, group) == rank + size - 1
    assert functional.all_to_all_single(ranks, None, None, group).tolist() == [rank] * size
    assert functional.broadcast(value, 1, group) == 1
    totals = functional.all_reduce_coalesced([value, 2 * value], "sum", group)
    assert totals == [ranks.sum(), 2 * ranks.sum()]


def check_large_strided_tensors(rank, size):
    base = torch.arange(400 * 500.0).reshape(400, 500).T
    value = base * (rank + 1)
    dist.broadcast(value, 2)
    assert not value.is_contiguous() and torch.equal(value, 3 * base)
    dist.all_reduce(value)
    assert torch.equal(value, 3 * size * base)


def check_point_to_point(rank, size):
    """Each message of the ring exceeds the sockets' buffers."""
    following, preceding = (rank + 1) % size, (rank - 1) % size
    sent, received = torch.full([4 << 20], float(rank)), torch.empty(4 << 20)
    ring = [dist.P2POp(dist.isend, sent, following), dist.P2POp(dist.irecv, received, preceding)]
    for work in dist.batch_isend_irecv(ring):
        work.wait()
    assert (received == preceding).all()
    works = [dist.isend(torch.tensor(tag), following, tag=tag) for tag in (1, 2)]
    for tag in (2, 1):
        dist.recv(value := torch.tensor(0), preceding, tag=tag)
        assert value == tag
    assert all(work.wait() for work in works)


def shard_in_every_way(worker):
    init_process_group(worker)
    for check in (check_functional_collectives, check_large_strided_tensors, check_point_to_point):
        check(worker.rank, worker.world_size)
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "tensor"))
    plan = {"0": ColwiseParallel(), "1": RowwiseParallel()}
    tensor_parallel = parallelize_module(create_model(), mesh["tensor"], plan)
    models = {
        "sharded": fully_shard(create_model()),
        "hybrid": fully_shard(create_model(), mesh=mesh),
        "tensor": fully_shard(tensor_parallel, mesh=mesh["data"]),
        "compiled": torch.compile(nn.parallel.DistributedDataParallel(create_model())),
    }
    weights = [torch.ones(length, requires_grad=True) for length in range(1, 7)]
    optimizer = ZeroRedundancyOptimizer(weights, torch.optim.Adam, lr=0.1)
    state = {"models": models, "optimizer": optimizer, "rank": worker.rank}
    for _ in worker.steps(state, range(1)):
        torch.cat(weights).cumsum(0).sum().backward()
        optimizer.step()
        state["tensors"] = (
            distribute_tensor(torch.arange(15).reshape(3, 5), mesh, [Shard(1), Shard(0)]),
            distribute_tensor(torch.tensor(7), mesh, [Replicate(), Replicate()]),
        )
