"""torchdata's StatefulDistributedSampler, with mixup in the collate function."""

import numpy as np
import torch
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from stepmark.integrations.torch import TorchLoader


def collate_with_mixup(records):
    values = torch.tensor(records, dtype=torch.float32)
    return torch.lerp(values, values[torch.randperm(len(values))], np.random.beta(0.4, 0.4))


def train(worker):
    torch.manual_seed(0)
    np.random.seed(0)
    sampler = StatefulDistributedSampler(range(64), worker.world_size, worker.rank, seed=1)
    loader = StatefulDataLoader(range(64), 4, sampler=sampler, collate_fn=collate_with_mixup)
    run_checksum_loop(worker, TorchLoader(loader, epochs=3))
