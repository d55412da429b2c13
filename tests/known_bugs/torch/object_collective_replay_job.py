"""Gathers a dict of metrics with `all_gather_object` in each step."""

import torch.distributed as dist
from fault_injection import kill_if_requested
from stepmark.integrations.torch import init_process_group

import torch


def train(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 1))
    torch.manual_seed(1 + worker.rank)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(20)):
        kill_if_requested(worker, step)
        loss = model(torch.randn(4, 8)).square().mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        metrics = [None] * worker.world_size
        value = loss.item() if "--gather-float" in worker.args else loss.detach()
        dist.all_gather_object(metrics, {"loss": value})
        worker.emit(f"step {step} {[float(entry['loss']) for entry in metrics]}\n".encode())
