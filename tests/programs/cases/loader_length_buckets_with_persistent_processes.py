"""A batch sampler shuffles length buckets, and persistent loader processes pad the batches."""

import random

import torch
from project.checksum import run_checksum_loop
from torch.nn.utils.rnn import pad_sequence
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class BucketSampler:
    def __init__(self, sequences):
        order = sorted(range(len(sequences)), key=lambda index: len(sequences[index]))
        self.batches = [order[start : start + 4] for start in range(0, len(order), 4)]
        self.rng = random.Random(0)

    def __len__(self):
        return len(self.batches)

    def __iter__(self):
        self.rng.shuffle(self.batches)
        yield from self.batches


def train(worker):
    sequences = [torch.full((1 + index % 7,), index) for index in range(64)]
    loader = StatefulDataLoader(
        sequences,
        batch_sampler=BucketSampler(sequences),
        collate_fn=pad_sequence,
        num_workers=2,
        persistent_workers=True,
    )
    run_checksum_loop(worker, TorchLoader(loader, epochs=3))
