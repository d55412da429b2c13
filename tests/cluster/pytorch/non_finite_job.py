"""Rank 1 has a NaN input in step 3, under DistributedDataParallel."""

import torch

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for step in worker.steps({"model": model}, range(6)):
        optimizer.zero_grad()
        model(torch.tensor([torch.nan if (step, worker.rank) == (3, 1) else 1.0])).backward()
        optimizer.step()
