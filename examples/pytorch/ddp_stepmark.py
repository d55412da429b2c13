"""DistributedDataParallel, ported from ddp_plain.py.

stepmark run examples/pytorch/ddp_stepmark.py:train --workers 3 --dir runs/ddp
"""

import argparse

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DistributedSampler, TensorDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group


def train(worker):
    parser = argparse.ArgumentParser()
    parser.add_argument("--epochs", type=int, default=10)
    epochs = parser.parse_args().epochs
    init_process_group(worker)

    torch.manual_seed(0)
    features = torch.randn(1200, 32)
    dataset = TensorDataset(features, features[:, :4].argmax(1))
    sampler = DistributedSampler(dataset, seed=7)
    loader = StatefulDataLoader(dataset, batch_size=16, sampler=sampler)

    layers = [nn.Linear(32, 96), nn.LayerNorm(96), nn.ReLU(), nn.Dropout(0.1)]
    layers += [nn.Linear(96, 96), nn.ReLU(), nn.Linear(96, 4)]
    model = DistributedDataParallel(nn.Sequential(*layers), bucket_cap_mb=0.01)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    torch.manual_seed(1 + dist.get_rank())

    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, TorchLoader(loader, epochs)):
        loss = run_step(model, optimizer, *batch.records)
        worker.emit(f"epoch {batch.epoch} loss {loss}\n".encode())
    dist.destroy_process_group()


def run_step(model, optimizer, inputs, labels):
    loss = nn.functional.cross_entropy(model(inputs), labels)
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()
    return loss.item()
