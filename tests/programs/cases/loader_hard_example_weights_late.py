"""The loop updates the weights of a WeightedRandomSampler, which the next epoch uses."""

# refusal_names = ["sampler"]

import torch
from project.regression import emit_values
from torch.utils.data import WeightedRandomSampler
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def train(worker):
    state = {"total": 0}
    generator = torch.Generator().manual_seed(0)
    sampler = WeightedRandomSampler([1.0] * 64, 240, generator=generator)
    loader = StatefulDataLoader(range(64), batch_size=2, sampler=sampler)
    for batch in worker.steps(state, TorchLoader(loader, epochs=2)):
        sampler.weights[batch.records] += batch.records % 3
        state["total"] += batch.records.sum().item()
        emit_values(worker, batch.step, batch.records)
