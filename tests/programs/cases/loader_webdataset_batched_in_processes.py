"""Two loader processes divide the shards, shuffle with a generator, and form the batches."""

import random

import torch
import webdataset as wds
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def train(worker):
    dataset = wds.WebDataset("data/shard-{0..3}.tar", shardshuffle=False)
    dataset = dataset.shuffle(10, rng=random.Random(1)).decode().map(lambda record: record["cls"])
    dataset = dataset.batched(8, collation_fn=torch.tensor)
    loader = StatefulDataLoader(dataset, batch_size=None, num_workers=2)
    run_checksum_loop(worker, TorchLoader(loader, epochs=3, max_batches=16))
