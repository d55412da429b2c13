"""WebDataset shuffles its records in a seeded buffer, and has no state_dict."""

import webdataset as wds
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def train(worker):
    dataset = wds.WebDataset("data/shard-{0..3}.tar", shardshuffle=False)
    dataset = dataset.shuffle(20, seed=1).decode().map(lambda record: record["cls"])
    loader = StatefulDataLoader(dataset, batch_size=4)
    run_checksum_loop(worker, TorchLoader(loader, epochs=2, max_batches=32))
