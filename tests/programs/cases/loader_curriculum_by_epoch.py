"""A dataset returns longer sequences in each epoch, through set_epoch."""

import torch
from project.checksum import run_checksum_loop
from torch.utils.data import Dataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class Sequences(Dataset):
    length = 1

    def set_epoch(self, epoch):
        self.length = 1 + epoch

    def __len__(self):
        return 66

    def __getitem__(self, index):
        return torch.arange(index, index + self.length)


def train(worker):
    generator = torch.Generator().manual_seed(0)
    loader = StatefulDataLoader(Sequences(), 4, shuffle=True, drop_last=True, generator=generator)
    run_checksum_loop(worker, TorchLoader(loader, epochs=3))
