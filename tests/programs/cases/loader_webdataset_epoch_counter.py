"""WebDataset's detshuffle counts the epochs itself, and the stops are in the second."""

import webdataset as wds
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def train(worker):
    dataset = wds.DataPipeline(
        wds.SimpleShardList("data/shard-{0..3}.tar"),
        wds.tarfile_to_samples(),
        wds.detshuffle(20, seed=1),
        wds.map(lambda record: int(record["cls"])),
    )
    loader = StatefulDataLoader(dataset, batch_size=8)
    run_checksum_loop(worker, TorchLoader(loader, epochs=3, max_batches=16))
