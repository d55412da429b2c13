"""Jobs for test_process_group.py."""

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch.nn.parallel import DistributedDataParallel
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group


def check_collectives(rank, size):
    generator = torch.Generator().manual_seed(0)
    for dtype in (torch.float32, torch.bfloat16, torch.int64):
        for shape in ((), (0,), (2,), (100, 7)):
            terms = (100 * torch.randn(size, *shape, generator=generator)).to(dtype)
            total = terms[rank].clone()
            total = total.T if total.ndim == 2 and total.is_floating_point() else total
            expected = terms[0] + terms[2] + terms[1]  # Rank 2 is folded into rank 0.
            dist.all_reduce(total, async_op=True).wait()
            assert torch.equal(total, expected if total.shape == shape else expected.T)
    value, ranks = torch.tensor([float(rank)]), torch.arange(float(size))
    gathered = torch.empty(size)
    dist.all_gather_into_tensor(gathered, value)
    assert torch.equal(gathered, ranks)
    dist.all_to_all_single(gathered, value.repeat(size))
    assert torch.equal(gathered, ranks)
    dist.reduce_scatter_tensor(value, ranks)
    assert value == rank * size
    dist.all_reduce(value, dist.ReduceOp.MAX)
    assert value == (size - 1) * size
    chunks = list(torch.zeros(size, 1))
    dist.all_to_all(chunks, [torch.tensor([float(rank)])] * size)
    dist.scatter(value, chunks if rank == 0 else None)
    assert value == rank
    dist.gather(2 * value, chunks if rank == 0 else None)
    dist.reduce(value, 0)
    assert rank != 0 or (torch.equal(torch.cat(chunks), 2 * ranks) and value == ranks.sum())
    received = torch.empty(size * rank)
    sent = torch.arange(float(size)).repeat_interleave(torch.arange(size)) + 10 * rank
    dist.all_to_all_single(received, sent, [rank] * size, list(range(size)))
    assert torch.equal(received, (10 * ranks + rank).repeat_interleave(rank))
    value, flags = torch.tensor([float(rank)]), torch.arange(size) == rank
    dist.all_reduce(value, dist.ReduceOp.AVG)
    dist.all_reduce(flags)
    assert value == ranks.mean() and flags.all()
    sparse = torch.eye(size)[rank].to_sparse()
    dist.all_reduce(sparse)
    assert torch.equal(sparse.to_dense(), torch.ones(size))
    objects = [None] * size
    dist.all_gather_object(objects, rank)
    assert objects == list(range(size))
    dist.barrier()


def check_subgroups(rank):
    for backend in (None, "gloo", "cpu:gloo"):
        subgroup = dist.new_group([0, 2], backend=backend)
        if rank != 1:
            value = torch.tensor([1.0 + rank])
            dist.all_reduce(value, group=subgroup)
            assert value == 4 and dist.get_process_group_ranks(subgroup) == [0, 2]
            assert functional.all_reduce(value, "sum", [0, 2]) == 8
            dist.destroy_process_group(subgroup)


def check_saved_tensors(rank, size):
    """Gloo accepts each of these calls between the forward and the backward pass."""
    calls = [
        lambda tensor: dist.broadcast(tensor, 0),
        lambda tensor: dist.broadcast(tensor.T, 0),
        lambda tensor: dist.all_reduce(tensor, dist.ReduceOp.MAX),
        lambda tensor: dist.all_to_all_single(tensor, tensor.clone()),
        lambda tensor: dist.scatter(tensor, [tensor.clone()] * size if rank == 0 else None),
        lambda tensor: dist.send(tensor, 1) if rank == 0 else rank == 1 and dist.recv(tensor, 0),
    ]
    for call in calls:
        for length in (2, 100_000):
            weight, factor = torch.ones((), requires_grad=True), torch.ones(size, length)
            loss = (weight * factor).sum()
            call(factor)
            loss.backward()
            assert weight.grad == size * length


def read_unequal_shares(worker):
    """Rank r has 10 + 7r records."""
    init_process_group(worker)
    check_collectives(worker.rank, worker.world_size)
    check_subgroups(worker.rank)
    check_saved_tensors(worker.rank, worker.world_size)
    torch.manual_seed(worker.rank)
    records = [100 * worker.rank + index for index in range(10 + 7 * worker.rank)]
    loader = StatefulDataLoader(records, batch_size=3, shuffle=True, num_workers=2)
    # The state holds the module and not its wrapper.
    state = {"total": torch.zeros(()), "norm": torch.nn.BatchNorm1d(2)}
    wrapper = DistributedDataParallel(state["norm"])
    for batch in worker.steps(state, TorchLoader(loader, epochs=3)):
        ids = [] if batch.records is None else batch.records.tolist()
        total = torch.rand(()) * sum(ids)
        dist.all_reduce(total)
        state["total"] += total
        wrapper(torch.rand(4, 2)).sum().backward()
        with torch.no_grad():  # The wrapper's next pass does not broadcast the buffers.
            state["total"] += state["norm"].running_mean.sum()
            wrapper(torch.rand(4, 2))
        worker.emit("".join(f"{batch.epoch} {record}\n" for record in ids).encode())


def send_before_rank_zero_has_a_group(worker):
    """Ranks 1 and 2 are not hypercube peers, so rank 0 has to forward an address."""
    if worker.rank:
        init_process_group(worker)
        tensor = torch.tensor([worker.rank])
        dist.send(tensor, 2) if worker.rank == 1 else dist.recv(tensor, 1)
        assert tensor == 1
    assert worker.all_reduce(1) == 3
    if not worker.rank:
        init_process_group(worker)
    for _ in worker.steps({}, TorchLoader(StatefulDataLoader([worker.rank]))):
        dist.barrier()


def reduce_unsupported_dtype(worker):
    init_process_group(worker)
    dist.all_reduce(torch.zeros(3, dtype=torch.float8_e5m2))


def transfer_float8_tensors(worker):
    transfer_tensors(worker, torch.arange(4.0).reshape(2, 2).T.to(torch.float8_e4m3fn))


def transfer_complex32_tensors(worker):
    transfer_tensors(worker, (torch.arange(4.0) + 2j).to(torch.complex32).reshape(2, 2).T.conj())


def transfer_tensors(worker, expected):
    init_process_group(worker)
    is_root = worker.rank == 0
    calls = [
        lambda tensor: dist.broadcast(tensor, 0),
        lambda tensor: dist.scatter(tensor, [expected.clone()] * 2 if is_root else None),
        lambda tensor: dist.gather(expected, None if is_root else [tensor, tensor.clone()], 1),
        lambda tensor: dist.send(tensor, 1) if is_root else dist.recv(tensor, 0),
    ]
    for batch in worker.steps({}, TorchLoader(StatefulDataLoader([worker.rank] * len(calls)))):
        tensor = expected.clone() if is_root else torch.zeros_like(expected)
        calls[batch.step](tensor)
        assert torch.equal(tensor.cfloat(), expected.cfloat())
