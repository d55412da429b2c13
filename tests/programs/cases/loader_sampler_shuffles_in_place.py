"""A batch sampler without state_dict shuffles one list again in each epoch."""

import random

from project.checksum import run_checksum_loop
from torch.utils.data import Sampler
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class BucketSampler(Sampler):
    def __init__(self):
        self.buckets = [list(range(start, start + 4)) for start in range(0, 64, 4)]
        self.rng = random.Random(0)

    def __len__(self):
        return len(self.buckets)

    def __iter__(self):
        self.rng.shuffle(self.buckets)
        yield from self.buckets


def train(worker):
    loader = StatefulDataLoader(range(64), batch_sampler=BucketSampler())
    run_checksum_loop(worker, TorchLoader(loader, epochs=3))
