"""A dataset in a local variable counts its own epochs and records, without state_dict."""

import numpy as np
from project.regression import emit_values
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class ReshuffledNumbers(IterableDataset):
    def __init__(self):
        self.epoch = self.yielded_count = 0

    def __len__(self):
        return 64

    def __iter__(self):
        self.epoch += 1
        for number in np.random.default_rng(self.epoch).permutation(64):
            self.yielded_count += 1
            yield number


def train(worker):
    dataset = ReshuffledNumbers()
    state = {"total": 0}
    for batch in worker.steps(state, TorchLoader(StatefulDataLoader(dataset, 4), epochs=3)):
        state["total"] += batch.records.sum().item()
        emit_values(worker, batch.step, batch.records)
    print(f"read {dataset.yielded_count} records")
