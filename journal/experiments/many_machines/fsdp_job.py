"""An FSDP2 and a DDP job that write the synthetic job's timing files, for run_stepmark.py --target.

It takes the synthetic job's flags, and --batch-size sets the work. Gathering a model with 400 MB of
state on each rank would take most of a step, so a small model has the synthetic arrays beside it.
"""

import os
import socket
import time

import torch
import xxhash
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from stepmark.bench import timing
from stepmark.bench.arrays import StateArrays
from stepmark.bench.job import create_loader
from stepmark.bench.spec import parse_spec
from stepmark.bench.workload import run_hash_rounds
from stepmark.integrations.torch import init_process_group

WIDTH = 1024
LAYER_COUNT = 4


def create_model(is_sharded):
    torch.manual_seed(0)
    layers = [
        torch.nn.Sequential(torch.nn.Linear(WIDTH, WIDTH), torch.nn.Tanh())
        for _ in range(LAYER_COUNT)
    ]
    if is_sharded:
        return fully_shard(torch.nn.Sequential(*map(fully_shard, layers)))
    return DistributedDataParallel(torch.nn.Sequential(*layers))


def run_step(worker, state, batch):
    begin_time, begin_cpu_seconds = time.time(), time.thread_time()
    generator = torch.Generator().manual_seed(int(batch.ids[0]))
    inputs = torch.randn(len(batch.ids), WIDTH, generator=generator)
    loss = (state["model"](inputs) - inputs).square().mean()
    loss.backward()
    state["optimizer"].step()
    state["optimizer"].zero_grad()
    exchange_end_time, work_seconds = time.time(), time.thread_time() - begin_cpu_seconds
    key = xxhash.xxh3_64_intdigest(loss.item().hex().encode())
    for array in state["arrays"]:
        array ^= key
    sample = b"".join(array[:8].tobytes() for array in state["arrays"])
    worker.emit(xxhash.xxh3_64_hexdigest(sample).encode() + b"\n")
    # The collectives are spread over the step, so all time off the core counts as their time.
    exchange_seconds = exchange_end_time - begin_time - work_seconds
    times = begin_time, exchange_end_time, time.time(), work_seconds, work_seconds, exchange_seconds
    entry = timing.Step(worker.rank, worker.generation, batch.step, *times, 0.0, 0, 0)
    timing.append_entry(timing.get_timing_directory(), entry)


def log_start_once(worker, step, call_time, spec, setup_end_time):
    """A file marks the start, because release 0.2.0 would restore a variable."""
    marker = timing.get_timing_directory() / f"started-{worker.generation}"
    if marker.exists():
        return
    marker.touch()
    host, cores = socket.gethostname(), sorted(os.sched_getaffinity(0))
    fields = step, time.time(), call_time, worker.world_size, host, cores, spec, setup_end_time
    entry = timing.StartTiming(worker.rank, worker.generation, *fields)
    timing.append_entry(timing.get_timing_directory(), entry)


def train_ddp(worker):
    train(worker, is_sharded=False)


def train(worker, is_sharded=True):
    call_time, spec = time.time(), parse_spec(worker.args)
    torch.set_num_threads(1)
    run_hash_rounds(spec.setup_hash_rounds)
    setup_end_time = time.time()
    init_process_group(worker)
    model, arrays = create_model(is_sharded), StateArrays(spec, worker.rank, worker.world_size)
    optimizer = torch.optim.Adam(model.parameters(), lr=1e-4)
    state = {"model": model, "optimizer": optimizer, "arrays": arrays.dense, "is_filled": False}
    batches = worker.steps(state, create_loader(spec, worker.world_size))
    arrays.dense = state["arrays"]
    if not state["is_filled"]:
        arrays.fill_arrays()
        state["is_filled"] = True
    for batch in batches:
        log_start_once(worker, batch.step, call_time, spec, setup_end_time)
        run_step(worker, state, batch)
