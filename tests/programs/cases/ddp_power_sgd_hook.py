"""PowerSGD on several buckets. Its callbacks wait for collectives, and only DDP holds its state."""

# workers = 2

import torch
from project.classifier import run_step
from project.regression import emit_values
from project.sharded import draw_records
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    layers = nn.Sequential(nn.Linear(4, 32), nn.Linear(32, 32), nn.Linear(32, 32), nn.Linear(32, 2))
    model = nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.002)
    model.register_comm_hook(PowerSGDState(model.process_group, 1, 8), powerSGD_hook)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(32)):
        emit_values(worker, step, run_step(model, optimizer, draw_records()))
