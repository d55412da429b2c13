"""Compares the process group of the PyTorch integration with Gloo. journal/pytorch.md has results.

stepmark run journal/experiments/ddp_sums.py:measure --workers 4 --dir runs/sums
"""

import statistics
import tempfile
import time

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import stepmark
from stepmark.integrations.torch import init_process_group


def create_gloo_group(worker, directory):
    store = dist.FileStore(f"{worker.broadcast(directory)}/store", worker.world_size)
    options = dist.ProcessGroupGloo._Options()
    options._devices = [dist.ProcessGroupGloo.create_device(hostname="127.0.0.1")]
    group = dist.ProcessGroup(store, worker.rank, worker.world_size)
    backend = dist.ProcessGroupGloo(store, worker.rank, worker.world_size, options)
    group._set_default_backend(dist.ProcessGroup.BackendType.GLOO)
    group._register_backend(torch.device("cpu"), dist.ProcessGroup.BackendType.GLOO, backend)
    return group


def count_changed_gradients(rank, group):
    """Compare the first and second iteration of one DDP instance on the same input."""
    torch.manual_seed(0)
    layers = nn.Sequential(nn.Linear(32, 96), nn.Linear(96, 96), nn.Linear(96, 4))
    model = DistributedDataParallel(layers, process_group=group, bucket_cap_mb=0.01)
    inputs = torch.randn(16, 32) + rank
    gradients = []
    for _ in range(2):
        model.zero_grad()
        model(inputs).square().sum().backward()
        gradients.append(torch.cat([p.grad.flatten() for p in model.parameters()]))
    return f"{(gradients[0] != gradients[1]).sum()} of {len(gradients[0])}"


def time_call(function):
    durations = []
    for _ in range(21):
        start_time = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start_time)
    return f"{1e3 * statistics.median(durations):.2f}"


def time_all_reduce(size, group):
    tensor = torch.zeros(size // 4)
    return time_call(lambda: group.allreduce([tensor]).wait())


def time_training_step(group):
    layers = nn.Sequential(*[nn.Linear(1024, 1024) for _ in range(12)])
    model, inputs = DistributedDataParallel(layers, process_group=group), torch.ones(32, 1024)
    return time_call(lambda: model(inputs).sum().backward())


def measure(worker):
    init_process_group(worker)
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=1000, shard_count=1)
    with tempfile.TemporaryDirectory() as directory:
        groups = {"stepmark": dist.group.WORLD, "gloo": create_gloo_group(worker, directory)}
        for batch in worker.steps({}, stepmark.Loader(dataset, batch_size=1, max_steps=2)):
            name, group = list(groups.items())[batch.step]
            changed = count_changed_gradients(worker.rank, group)
            times = [time_all_reduce(size, group) for size in (4_000, 1_000_000, 25_000_000)]
            times.append(time_training_step(group))
            if worker.rank == 0:
                print(f"{name}: changed {changed}; ms for 4 kB, 1 MB, 25 MB, a 50 MB step: {times}")
