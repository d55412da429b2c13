"""An endless stream is cut off by max_batches, and its dataset is a local variable."""

import numpy as np
import torch
from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class RandomWindows(IterableDataset):
    def __init__(self):
        self.tokens = np.load("data/shard-0.npy", mmap_mode="r").ravel()
        self.rng = np.random.default_rng(0)

    def __iter__(self):
        while True:
            start = self.rng.integers(len(self.tokens) - 4)
            yield torch.tensor(self.tokens[start : start + 4])


def train(worker):
    dataset = RandomWindows()
    loader = StatefulDataLoader(dataset, batch_size=2)
    run_checksum_loop(worker, TorchLoader(loader, max_batches=40, endless=True))
