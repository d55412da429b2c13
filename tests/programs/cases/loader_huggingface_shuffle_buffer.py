"""A Hugging Face stream of 400 ids has a shuffle buffer, which its state_dict omits."""

import datasets
import torch
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def collate_ids(records):
    return torch.tensor([record["id"] for record in records])


def train(worker):
    stream = datasets.Dataset.from_dict({"id": range(400)}).to_iterable_dataset(num_shards=4)
    stream = stream.shuffle(seed=1, buffer_size=50)
    loader = StatefulDataLoader(stream, batch_size=10, collate_fn=collate_ids)
    run_checksum_loop(worker, TorchLoader(loader, epochs=2, max_batches=40))
