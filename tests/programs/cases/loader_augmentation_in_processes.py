"""Persistent loader processes augment records with all three global generators."""

import random

import numpy as np
import torch
from project.checksum import run_checksum_loop
from torch.utils.data import Dataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class AugmentedNumbers(Dataset):
    def __len__(self):
        return 62

    def __getitem__(self, index):
        return torch.tensor([index, random.random(), np.random.rand(), torch.rand(())])


def train(worker):
    torch.manual_seed(0)
    loader = StatefulDataLoader(
        AugmentedNumbers(), batch_size=4, shuffle=True, num_workers=2, persistent_workers=True
    )
    run_checksum_loop(worker, TorchLoader(loader, epochs=3))
