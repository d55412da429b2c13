"""Times one large sum beside Gloo's. Rank 0 prints medians of the ranks' mean times, in ms.

stepmark run large_sum.py:train --workers 8 --dir DIR --checkpoint-seconds 3600 -- [MB [NAME...]]
"""

import tempfile
import time
from datetime import timedelta

import numpy as np
import torch
import torch.distributed as dist

from stepmark.integrations.torch import init_process_group

CALL_COUNT = 11


def create_gloo_group(worker, directory):
    store = dist.FileStore(f"{worker.broadcast(directory)}/store", worker.world_size)
    options = dist.ProcessGroupGloo._Options()
    options._devices = [dist.ProcessGroupGloo.create_device(hostname="127.0.0.1")]
    options._timeout = timedelta(seconds=60)
    return dist.ProcessGroupGloo(store, worker.rank, worker.world_size, options)


def time_sum(worker, name, all_reduce, pattern):
    """Small integers have the same float32 sum in every order."""
    times, term, expected = [], np.empty_like(pattern), np.empty_like(pattern)
    for index in range(min(300, max(1, 100_000_000 // pattern.nbytes) * CALL_COUNT) + 1):
        np.add(pattern, worker.rank + index, out=term)
        worker.all_reduce(0)
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        total = all_reduce(term)
        worker.all_reduce(0)
        times.append((time.perf_counter() - start_time, time.process_time() - start_cpu_time))
        np.multiply(pattern, worker.world_size, out=expected)
        expected += index * worker.world_size + sum(range(worker.world_size))
        assert np.array_equal(total, expected)
    wall, cpu = worker.all_reduce(np.median(times[1:], axis=0)) * 1e3 / worker.world_size
    if worker.rank == 0:
        print(f"RESULT {name} wall={wall:.2f} cpu={cpu:.2f}")


def train(worker):
    def sum_with_gloo(term):
        gloo.allreduce([torch.from_numpy(term)]).wait()
        return term

    def sum_with_backend(term):
        dist.all_reduce(torch.from_numpy(term))
        return term

    init_process_group(worker)
    megabytes, *names = worker.args or ["100"]
    functions = {"gloo": sum_with_gloo, "worker": worker.all_reduce, "backend": sum_with_backend}
    count = int(float(megabytes) * 250_000)
    pattern = np.random.default_rng(0).integers(0, 1000, count, np.int16).astype("f4")
    with tempfile.TemporaryDirectory() as directory:
        gloo = create_gloo_group(worker, directory)
        for _ in worker.steps({}, range(1), save_variables=False):
            for name in names or functions:
                time_sum(worker, name, functions[name], pattern)
