"""A weighted sampler is resumed at an epoch's last step, and at another's first."""

# fault_steps = [15, 32, 49, 55]

import torch
from project.checksum import run_checksum_loop
from torch.utils.data import ConcatDataset, Subset, WeightedRandomSampler
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def train(worker):
    torch.manual_seed(0)
    dataset = ConcatDataset([range(50), Subset(range(100, 200), range(10))])
    sampler = WeightedRandomSampler([1.0] * 50 + [5.0] * 10, num_samples=64)
    loader = StatefulDataLoader(dataset, batch_size=4, sampler=sampler)
    run_checksum_loop(worker, TorchLoader(loader, epochs=5))
