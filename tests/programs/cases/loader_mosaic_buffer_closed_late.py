"""A YOLO-style dataset mixes each record with recently read ones, until the loop disables that."""

import random

import torch
from project.classifier import create_dataset, create_model, run_step
from project.regression import emit_values
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import BatchSampler, RandomSampler

from stepmark.integrations.torch import TorchLoader


class MosaicDataset(torch.utils.data.Dataset):
    def __init__(self, options):
        self.inputs, self.labels = create_dataset().tensors
        self.options = options
        self.recent_indexes = []

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        self.recent_indexes.append(index)
        if len(self.recent_indexes) > 80:
            self.recent_indexes.pop(0)
        inputs = self.inputs[index]
        if random.random() < self.options["mosaic"]:
            inputs = inputs + self.inputs[random.choices(self.recent_indexes, k=3)].mean(0)
        return inputs, self.labels[index]


def train(worker):
    random.seed(0)
    model, options = create_model(), {"mosaic": 1.0}
    dataset = MosaicDataset(options)
    sampler = BatchSampler(RandomSampler(dataset), 4, drop_last=True)
    loader = StatefulDataLoader(dataset, batch_sampler=sampler)
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    state = {"model": model, "optimizer": optimizer, "options": options}
    for batch in worker.steps(state, TorchLoader(loader, epochs=9)):
        emit_values(worker, batch.step, run_step(model, optimizer, batch.records))
        if batch.step % 16 == 15:
            options["mosaic"] = 0.0 if batch.epoch >= 7 else options["mosaic"] * 0.9
