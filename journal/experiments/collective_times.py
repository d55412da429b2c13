"""Times collectives. Rank 0 prints the median wall time and the ranks' mean CPU time, in ms.

stepmark run collective_times.py:time_schedules --workers 7 --dir DIRECTORY
stepmark run collective_times.py:time_steps --workers 18 --dir DIRECTORY
"""

import functools
import time

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from stepmark.exchange import shares
from stepmark.integrations.torch import init_process_group


def time_sum(label, all_reduce, size_bytes):
    """Small integers have the same float32 sum in every order."""
    rank, world_size, times = dist.get_rank(), dist.get_world_size(), []
    pattern = np.random.default_rng(0).integers(0, 1000, size_bytes // 4, np.int16).astype("f4")
    for index in range(min(500, max(7, 200_000_000 // size_bytes))):
        term = pattern + np.float32(rank + index)
        dist.barrier()
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        total = all_reduce(term)
        times.append((time.perf_counter() - start_time, time.process_time() - start_cpu_time))
        dist.barrier()
        assert np.array_equal(total, (pattern + index) * world_size + sum(range(world_size)))
    report_times(f"{label} bytes={size_bytes}", times[1:])


def report_times(label, times):
    medians = torch.from_numpy(np.median(times, axis=0) * 1e3 / dist.get_world_size())
    dist.all_reduce(medians)
    if dist.get_rank() == 0:
        print(f"RESULT {label} wall={medians[0]:.3f} cpu={medians[1]:.3f}")


def sum_with_torch(term):
    dist.all_reduce(torch.from_numpy(term))
    return term


def sum_as_fsdp(term):
    tensor, share = torch.from_numpy(term), torch.empty(len(term) // dist.get_world_size())
    dist.reduce_scatter_tensor(share, tensor)
    dist.all_gather_into_tensor(tensor, share)
    return term


def time_schedules(worker):
    def sum_leaves(is_nested, term):
        leaves = np.split(term, 200)
        totals = worker.all_reduce(leaves) if is_nested else list(map(worker.all_reduce, leaves))
        return np.concatenate(totals)

    init_process_group(worker)
    for step in worker.steps({}, range(12), save_variables=False):
        for _ in range(3 if step == 10 else 0):
            for label, shares.MAX_DIRECT_WORLD_SIZE in (("direct", 16), ("hypercube", 0)):
                time_sum(f"{label}-sum", sum_with_torch, 28_000_000)
                time_sum(f"{label}-fsdp", sum_as_fsdp, 28_000_000)
            for is_nested in (False, True):
                for size_bytes in (1_000_000, 100_000_000):
                    function = functools.partial(sum_leaves, is_nested)
                    time_sum(f"nested={is_nested}", function, size_bytes)


def time_steps(worker):
    """A model of 25 MB and a batch of 32, so that the collectives take much of a step."""
    init_process_group(worker)
    replicated, sharded = (
        torch.nn.Sequential(*(torch.nn.Linear(1024, 1024) for _ in range(6))) for _ in range(2)
    )
    mesh = init_device_mesh("cpu", (worker.world_size,))
    for module in (*sharded, sharded):
        fully_shard(module, mesh=mesh)
    models = {"ddp": torch.nn.parallel.DistributedDataParallel(replicated), "fsdp2": sharded}
    for label, model in models.items():
        times = []
        for _ in range(10):
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            model(torch.randn(32, 1024)).square().mean().backward()
            model.zero_grad()
            times.append((time.perf_counter() - start_time, time.process_time() - start_cpu_time))
        report_times(label, times[2:])
    for _ in worker.steps({}, range(1), save_variables=False):
        time_sum("worker", worker.all_reduce, 8)
