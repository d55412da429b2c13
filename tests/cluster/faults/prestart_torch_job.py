"""A DDP job for test_prestart.py, whose set-up follows init_process_group."""

import torch
import torch.distributed as dist
from prestart_job import STEP_COUNT, hold_step, log_phase

from stepmark.integrations.torch import init_process_group


def train(worker):
    log_phase(worker, "called")
    init_process_group(worker)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, dist.get_world_size())
    log_phase(worker, "independent")
    rank = dist.get_rank()
    group = dist.new_group([1])
    log_phase(worker, "ranked")
    model = torch.nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(STEP_COUNT)):
        hold_step(worker, step)
        optimizer.zero_grad()
        model(torch.arange(4.0) * (rank + 1) + step).square().sum().backward()
        optimizer.step()
        weights = model.module.weight.detach().numpy().tobytes().hex()
        worker.emit(f"{rank} {dist.get_rank(group)} {weights}\n".encode())
