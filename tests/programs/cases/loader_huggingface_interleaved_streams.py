"""Two streams are interleaved at random, and read by two loader processes."""

import datasets
import torch
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def collate_ids(records):
    return torch.tensor([record["id"] for record in records])


def train(worker):
    streams = [
        datasets.Dataset.from_dict({"id": ids}).to_iterable_dataset(num_shards=4)
        for ids in (range(120), range(1000, 1040))
    ]
    stream = datasets.interleave_datasets(
        streams, [0.7, 0.3], seed=1, stopping_strategy="all_exhausted"
    )
    loader = StatefulDataLoader(stream, batch_size=4, num_workers=2, collate_fn=collate_ids)
    run_checksum_loop(worker, TorchLoader(loader, max_batches=80))
