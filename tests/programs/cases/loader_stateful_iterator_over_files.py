"""An iterator saves a byte offset in its file, and the loader takes snapshots every 4 steps."""

import json

from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset, get_worker_info
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class LineIterator:
    def __init__(self, path):
        self.path, self.offset = path, 0

    def __iter__(self):
        return self

    def __next__(self):
        with open(self.path, "rb") as file:
            file.seek(self.offset)
            line = next(file)
        self.offset += len(line)
        return json.loads(line)["id"]

    def state_dict(self):
        return {"offset": self.offset}

    def load_state_dict(self, saved):
        self.offset = saved["offset"]


class Lines(IterableDataset):
    def __iter__(self):
        return LineIterator(f"data/shard-{get_worker_info().id}.jsonl")


def train(worker):
    loader = StatefulDataLoader(Lines(), batch_size=3, num_workers=3, snapshot_every_n_steps=4)
    run_checksum_loop(worker, TorchLoader(loader, epochs=2, max_batches=33))
