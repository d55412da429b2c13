"""DistributedDataParallel on Gloo, without Stepmark. ddp_stepmark.py is its port.

torchrun --standalone --nproc-per-node 3 examples/pytorch/ddp_plain.py
"""

import argparse

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset


def train():
    parser = argparse.ArgumentParser()
    parser.add_argument("--epochs", type=int, default=10)
    epochs = parser.parse_args().epochs
    dist.init_process_group("gloo")

    torch.manual_seed(0)
    features = torch.randn(1200, 32)
    dataset = TensorDataset(features, features[:, :4].argmax(1))
    sampler = DistributedSampler(dataset, seed=7)
    loader = DataLoader(dataset, batch_size=16, sampler=sampler)

    layers = [nn.Linear(32, 96), nn.LayerNorm(96), nn.ReLU(), nn.Dropout(0.1)]
    layers += [nn.Linear(96, 96), nn.ReLU(), nn.Linear(96, 4)]
    model = DistributedDataParallel(nn.Sequential(*layers), bucket_cap_mb=0.01)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    torch.manual_seed(1 + dist.get_rank())

    for epoch in range(epochs):
        sampler.set_epoch(epoch)
        for inputs, labels in loader:
            loss = run_step(model, optimizer, inputs, labels)
            print(f"epoch {epoch} loss {loss}")
    dist.destroy_process_group()


def run_step(model, optimizer, inputs, labels):
    loss = nn.functional.cross_entropy(model(inputs), labels)
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()
    return loss.item()


if __name__ == "__main__":
    train()
