"""A pipeline of two stages. Activations go forward, and their gradients come back."""

# workers = 2

import torch
import torch.distributed as dist
from project.regression import emit_values

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    stage = torch.nn.Linear(4, 4)
    optimizer = torch.optim.Adam(stage.parameters(), lr=0.01)
    for step in worker.steps({"stage": stage, "optimizer": optimizer}, range(32)):
        optimizer.zero_grad()
        received = torch.empty(6, 4)
        if worker.rank == 0:
            request = dist.irecv(received, 1)
            activations = stage(torch.randn(6, 4))
            dist.send(activations.detach(), 1)
            request.wait()
            activations.backward(received)
        else:
            dist.recv(received, 0)
            stage(received.requires_grad_()).square().mean().backward()
            dist.isend(received.grad, 0).wait()
        optimizer.step()
        emit_values(worker, step, received.sum())
