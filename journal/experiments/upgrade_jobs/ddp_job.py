"""DistributedDataParallel with dropout, a schedule and a StatefulDataLoader."""

import torch
from common import delay_step, emit_weights
from torch import nn
from torch.utils.data import DistributedSampler, TensorDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group


def train(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    features = torch.randn(320, 32)
    dataset = TensorDataset(features, features[:, :4].argmax(1))
    loader = StatefulDataLoader(dataset, 16, sampler=DistributedSampler(dataset, seed=7))
    layers = [nn.Linear(32, 384), nn.BatchNorm1d(384), nn.ReLU(), nn.Dropout(0.1)]
    layers += [nn.Linear(384, 384), nn.ReLU(), nn.Linear(384, 4)]
    model = nn.parallel.DistributedDataParallel(nn.Sequential(*layers), bucket_cap_mb=0.05)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 0.99**step)
    torch.manual_seed(1 + worker.rank)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for batch in worker.steps(state, TorchLoader(loader, 20)):
        delay_step()
        inputs, labels = batch.records
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
        scheduler.step()
        emit_weights(worker, batch.step, model)
