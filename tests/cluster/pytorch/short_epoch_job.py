"""The manual's gradient sum, on streams that have fewer batches than max_batches."""

import os

import torch
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader

BATCH_COUNTS = [[3, 0, 1, 0], [2, 0, 2, 0]]
"""By rank and epoch."""


class Stream(torch.utils.data.IterableDataset):
    """Its records depend on how many passes have been read to their end."""

    def __init__(self, batch_counts):
        self.batch_counts, self.epoch, self.pass_count = batch_counts, 0, 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        for index in range(self.batch_counts[self.epoch]):
            yield 10.0 * self.pass_count + index + 1
        self.pass_count += 1


def train(worker):
    weight, stream = torch.zeros((), requires_grad=True), Stream(BATCH_COUNTS[worker.rank])
    optimizer = torch.optim.SGD([weight], lr=1.0)
    loader = TorchLoader(StatefulDataLoader(stream), epochs=4, max_batches=5)
    for batch in worker.steps({"weight": weight, "optimizer": optimizer}, loader):
        if worker.generation == 1 and batch.step == 4:
            os._exit(1)
        weight.grad = torch.zeros(())
        if batch.records is not None:
            (-weight * batch.records).sum().backward()
        record_count = worker.all_reduce(int(batch.records is not None))
        weight.grad = worker.all_reduce(weight.grad) / record_count
        optimizer.step()
        worker.emit(f"{batch.epoch} {weight.item()}\n".encode())
    assert stream.pass_count == 4
    if worker.generation == 2:
        os._exit(1)
