"""Gradients accumulate under no_sync, and the state holds the module inside the wrapper."""

# workers = 2

from contextlib import nullcontext

import torch
from project.classifier import compute_loss, create_dataset, create_model
from project.regression import emit_values
from torch import nn
from torch.utils.data import DistributedSampler
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group


def train(worker):
    init_process_group(worker)
    model = nn.Sequential(nn.BatchNorm1d(4), create_model(seed=worker.rank))
    parallel_model = nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    dataset = create_dataset(128)
    loader = StatefulDataLoader(dataset, batch_size=4, sampler=DistributedSampler(dataset))
    for batch in worker.steps({"model": model, "optimizer": optimizer}, TorchLoader(loader, 2)):
        is_update = batch.step % 4 == 3
        with nullcontext() if is_update else parallel_model.no_sync():
            loss = compute_loss(parallel_model, batch.records)
            loss.backward()
        if is_update:
            optimizer.step()
            optimizer.zero_grad()
        emit_values(worker, batch.step, loss)
