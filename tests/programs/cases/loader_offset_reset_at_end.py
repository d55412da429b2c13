"""Two loader processes have 6 and 40 ids, and each resets its offset when it ends."""

# fault_steps = [6, 12, 14, 20]

from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset, get_worker_info
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class UnevenShards(IterableDataset):
    offset = 0

    def __iter__(self):
        ids = [range(6), range(100, 140)][get_worker_info().id]
        while self.offset < len(ids):
            self.offset += 1
            yield ids[self.offset - 1]
        self.offset = 0

    def state_dict(self):
        return {"offset": self.offset}

    def load_state_dict(self, saved):
        self.offset = saved["offset"]


def train(worker):
    loader = StatefulDataLoader(UnevenShards(), batch_size=4, num_workers=2)
    run_checksum_loop(worker, TorchLoader(loader, epochs=2, max_batches=16))
