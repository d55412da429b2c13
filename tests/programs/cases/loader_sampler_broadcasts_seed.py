"""A sampler gets each epoch's seed from rank 0, through torch.distributed."""

# workers = 2
# fault_steps = [5, 14, 29, 37]

import torch
import torch.distributed as dist
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group


class SharedSeedSampler:
    def set_epoch(self, epoch):
        self.seed = torch.randint(1000, ())
        dist.broadcast(self.seed, 0)

    def __len__(self):
        return 40

    def __iter__(self):
        order = torch.randperm(80, generator=torch.Generator().manual_seed(int(self.seed)))
        return iter(order[dist.get_rank() :: 2].tolist())


def train(worker):
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    loader = StatefulDataLoader(range(80), batch_size=2, sampler=SharedSeedSampler())
    run_checksum_loop(worker, TorchLoader(loader, epochs=3))
