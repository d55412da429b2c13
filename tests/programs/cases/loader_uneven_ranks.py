"""One rank's chained streams end early in each epoch, and draw from the global generator."""

# workers = 2

import random

import numpy as np
import torch
from project.checksum import run_checksum_loop
from torch.utils.data import ChainDataset, IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class NoisyRange(IterableDataset):
    def __init__(self, length):
        self.length = length

    def __len__(self):
        return self.length

    def __iter__(self):
        return (index + random.random() for index in range(self.length))


def train(worker):
    random.seed(worker.rank)
    np.random.seed(worker.rank)
    torch.manual_seed(worker.rank)
    dataset = ChainDataset([NoisyRange(10), NoisyRange(54 if worker.rank == 0 else 9)])
    run_checksum_loop(worker, TorchLoader(StatefulDataLoader(dataset, batch_size=4), epochs=3))
