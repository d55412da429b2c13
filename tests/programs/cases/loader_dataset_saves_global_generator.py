"""A dataset draws from the global generator, and saves that generator in its state_dict."""

import torch
from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class NoiseStream(IterableDataset):
    offset = 0

    def __iter__(self):
        while self.offset < 128:
            self.offset += 1
            yield torch.rand(())

    def state_dict(self):
        return {"offset": self.offset, "rng": torch.get_rng_state()}

    def load_state_dict(self, saved):
        self.offset = saved["offset"]
        torch.set_rng_state(saved["rng"])


def train(worker):
    torch.manual_seed(0)
    loader = StatefulDataLoader(NoiseStream(), batch_size=4)
    run_checksum_loop(worker, TorchLoader(loader, max_batches=32))
