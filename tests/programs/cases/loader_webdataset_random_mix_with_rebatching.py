"""Two WebDataset pipelines are mixed at random, batched, unbatched and shuffled again."""

import random

import torch
import webdataset as wds
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def create_pipeline(urls):
    return wds.DataPipeline(
        wds.SimpleShardList(urls),
        wds.split_by_worker,
        wds.tarfile_to_samples(handler=wds.warn_and_continue),
        wds.decode(),
        wds.select(lambda record: len(record["txt"]) > 14),
        wds.to_tuple("cls"),
        wds.batched(3),
    )


def train(worker):
    random.seed(0)
    torch.manual_seed(0)
    sources = [create_pipeline("data/shard-{0..1}.tar"), create_pipeline("data/shard-{2..3}.tar")]
    dataset = wds.DataPipeline(
        wds.RandomMix(sources, [0.7, 0.3], longest=True),
        wds.unbatched(),
        wds.detshuffle(16, 8, seed=3),
        wds.map(lambda record: record[0]),
    )
    loader = StatefulDataLoader(dataset, batch_size=4, num_workers=2)
    run_checksum_loop(worker, TorchLoader(loader, epochs=2, max_batches=34))
