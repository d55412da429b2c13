"""A dataset increments its offset after the yield, so its state_dict is one record behind."""

from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class Numbers(IterableDataset):
    offset = 0

    def __iter__(self):
        for number in range(self.offset, 128):
            yield number
            self.offset += 1

    def state_dict(self):
        return {"offset": self.offset}

    def load_state_dict(self, saved):
        self.offset = saved["offset"]


def train(worker):
    loader = StatefulDataLoader(Numbers(), batch_size=4)
    run_checksum_loop(worker, TorchLoader(loader, max_batches=36))
