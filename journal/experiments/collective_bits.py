"""Prints digests of collectives' results, to compare two releases. Run it from the repository root.

    python journal/experiments/collective_bits.py 3 17 256    # ranks are threads
    stepmark run journal/experiments/collective_bits.py:train --workers 18 --dir DIRECTORY

One process has too few descriptors for 0.4.0's pairs of more than 100 ranks. The reference is then
its `worker.all_reduce`, with which it has the same bits in every smaller group.
"""

import hashlib
import inspect
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.listener import ExchangeListener
from stepmark.exchange.shares import ShareGroup
from stepmark.integrations.torch import init_process_group
from stepmark.integrations.torch.collectives import TensorCollectives
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener

IS_LAZY = "resolve_address" in inspect.signature(ExchangeGroup).parameters
DTYPES = torch.float32, torch.bfloat16, torch.float16, torch.float64, torch.complex64, torch.int32
CASES = [(dtype, 1001) for dtype in DTYPES] + [(dtype, 130_003) for dtype in DTYPES[:2]]


def generate_tensor(seed, length, dtype=torch.float32):
    generator = torch.Generator().manual_seed(seed)
    scales = 10.0 ** torch.randint(-3, 3, [length], generator=generator)
    return (torch.randn(length, generator=generator) * scales).to(dtype)


def compute_digest(tensors):
    data = b"".join(t.detach().flatten().view(torch.uint8).numpy().tobytes() for t in tensors)
    return hashlib.sha256(data).digest()


def run_collectives(group):
    group.connect()
    rank, world_size, results = group.rank, group.world_size, []
    for dtype, length in CASES:
        total, copy = generate_tensor(rank, length, dtype), generate_tensor(rank, length, dtype)
        if isinstance(group, ShareGroup):
            collectives, gathered = TensorCollectives(group, 0), torch.empty_like(total)
            outputs = gathered.tensor_split(world_size)
            share = torch.empty_like(outputs[rank])
            collectives.reduce_scatter(share, total.tensor_split(world_size), dist.ReduceOp.SUM)
            collectives.all_gather(outputs, share)
            collectives.all_reduce(total, dist.ReduceOp.SUM)
            collectives.broadcast(copy, world_size - 1)
        else:
            total = gathered = group.all_reduce(total, 0, 0)[0]
            copy = generate_tensor(world_size - 1, length, dtype)
        results.append(compute_digest([total, gathered, copy]))
    return b"".join(results)


def report_threads(world_size):
    servers = [create_listener("127.0.0.1", 0) for _ in range(world_size)]
    addresses = {rank: server.getsockname() for rank, server in enumerate(servers)}
    credentials = Credentials("collective-bits")
    listeners = [ExchangeListener(server, credentials, 1) for server in servers]
    group_class = ShareGroup if IS_LAZY or world_size <= 100 else ExchangeGroup
    groups = [
        group_class(listener, rank, world_size, addresses.get if IS_LAZY else addresses, bool)
        for rank, listener in enumerate(listeners)
    ]
    started_threads, start_thread = [], threading.Thread.start
    threading.Thread.start = lambda thread: (started_threads.append(1), start_thread(thread))[1]
    with ThreadPoolExecutor(world_size) as executor:
        digest = hashlib.sha256(b"".join(executor.map(run_collectives, groups))).hexdigest()
    threading.Thread.start = start_thread
    print(
        f"ranks={world_size} digest={digest[:16]} {group_class.__name__}",
        f"connections={max(len(group._links) for group in groups)}",
        f"threads_started_per_rank={len(started_threads) / world_size - 1:.1f}",
        flush=True,
    )
    for resource in groups + listeners:
        resource.close()


def train(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    replicated = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(300, 301))
    mesh = init_device_mesh("cpu", (worker.world_size,))
    sharded = fully_shard(torch.nn.Linear(300, 301), mesh=mesh)
    subgroup = dist.new_group(list(range(1, worker.world_size)))
    models = [replicated, sharded]
    optimizers = [torch.optim.Adam(model.parameters()) for model in models]
    for step in worker.steps({"models": models, "optimizers": optimizers}, range(4)):
        for model, optimizer in zip(models, optimizers, strict=True):
            model(generate_tensor(1000 * step + worker.rank, 300)).square().sum().backward()
            optimizer.step()
            optimizer.zero_grad()
    total = generate_tensor(worker.rank, 100_000)
    if worker.rank:
        dist.all_reduce(total, group=subgroup)
    digest = compute_digest([replicated.module.weight, sharded.weight.full_tensor(), total])
    print("digest", hashlib.sha256(b"".join(worker.all_gather(digest))).hexdigest()[:16])


if __name__ == "__main__":
    torch.set_num_threads(1)
    for argument in sys.argv[1:]:
        report_threads(int(argument))
