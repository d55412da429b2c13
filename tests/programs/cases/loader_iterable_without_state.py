"""An IterableDataset without state_dict is resumed several times in one epoch."""

# fault_steps = [5, 11, 29, 35]

from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class Numbers(IterableDataset):
    def __iter__(self):
        yield from range(96)


def train(worker):
    loader = StatefulDataLoader(Numbers(), batch_size=4)
    run_checksum_loop(worker, TorchLoader(loader, epochs=2, max_batches=24))
