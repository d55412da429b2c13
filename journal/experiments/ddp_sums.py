"""Compares the two all-reduces of the PyTorch integration. journal/pytorch.md has the results.

stepmark run journal/experiments/ddp_sums.py:measure --workers 4 --dir runs/sums
"""

import statistics
import time

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import stepmark
from stepmark.integrations.torch import init_process_group


def count_changed_gradients(rank):
    """Compare the first and second iteration of one DDP instance on the same input."""
    torch.manual_seed(0)
    layers = nn.Sequential(nn.Linear(32, 96), nn.Linear(96, 96), nn.Linear(96, 4))
    model = DistributedDataParallel(layers, bucket_cap_mb=0.01)
    inputs = torch.randn(16, 32) + rank
    gradients = []
    for _ in range(2):
        model.zero_grad()
        model(inputs).square().sum().backward()
        gradients.append(torch.cat([p.grad.flatten() for p in model.parameters()]))
    return f"{(gradients[0] != gradients[1]).sum()} of {len(gradients[0])}"


def time_all_reduce(element_count):
    tensor, durations = torch.zeros(element_count), []
    for _ in range(21):
        start_time = time.perf_counter()
        dist.all_reduce(tensor)
        durations.append(time.perf_counter() - start_time)
    return f"{1e3 * statistics.median(durations):.2f} ms"


def measure(worker):
    init_process_group(worker)
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=1000, shard_count=1)
    for batch in worker.steps({}, stepmark.Loader(dataset, batch_size=1, max_steps=6)):
        dist.group.WORLD._ordered_sums = ordered_sums = batch.step % 2 == 0
        changed = count_changed_gradients(worker.rank)
        times = [time_all_reduce(size // 4) for size in (4_000, 1_000_000, 25_000_000)]
        if worker.rank == 0:
            print(f"{ordered_sums=}: changed {changed}; 4 kB, 1 MB, 25 MB: {times}")
