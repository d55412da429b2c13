"""A state_dict omits the generator that shuffles the next shard, 130 steps after the first."""

import random

from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class ShuffledShards(IterableDataset):
    def __init__(self):
        self.rng = random.Random(0)
        self.shard_index, self.pending = 0, []

    def __iter__(self):
        while self.pending or self.shard_index < 2:
            if not self.pending:
                start = 1000 * self.shard_index
                self.pending = self.rng.sample(range(start, start + 130), 130)
                self.shard_index += 1
            yield self.pending.pop()

    def state_dict(self):
        return {"shard_index": self.shard_index, "pending": list(self.pending)}

    def load_state_dict(self, saved):
        vars(self).update(saved)


def train(worker):
    loader = StatefulDataLoader(ShuffledShards(), batch_size=1)
    run_checksum_loop(worker, TorchLoader(loader, max_batches=260))
