"""An endless stream with its own generator runs for max_batches steps."""

import numpy as np
from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class Noise(IterableDataset):
    def __iter__(self):
        generator = np.random.default_rng(0)
        while True:
            yield generator.random()


def train(worker):
    run_checksum_loop(
        worker, TorchLoader(StatefulDataLoader(Noise(), 4), max_batches=40, endless=True)
    )
