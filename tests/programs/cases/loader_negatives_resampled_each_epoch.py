"""Collaborative filtering with sparse embeddings calls a dataset method to resample negatives."""

# refusal_names = ["negatives"]

import numpy as np
import torch
from project.regression import emit_values
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class Interactions(torch.utils.data.Dataset):
    def __init__(self):
        self.positives = [(index % 8, 8 + index * 5 % 24) for index in range(64)]

    def sample_negatives(self):
        self.negatives = [np.random.randint(8, 32) for _ in self.positives]

    def __len__(self):
        return len(self.positives)

    def __getitem__(self, index):
        return *self.positives[index], self.negatives[index]


def train(worker):
    np.random.seed(0)
    torch.manual_seed(0)
    model = torch.nn.Embedding(32, 4, sparse=True)
    optimizer = torch.optim.SparseAdam(model.parameters(), 0.05)
    loader = StatefulDataLoader(Interactions(), batch_size=4, shuffle=True)
    loader.dataset.sample_negatives()
    for batch in worker.steps({"model": model, "optimizer": optimizer}, TorchLoader(loader, 3)):
        users, positives, negatives = map(model, batch.records)
        loss = -(users * (positives - negatives)).sum(1).sigmoid().log().mean()
        model.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, batch.step, loss)
        if (batch.step + 1) % len(loader) == 0:
            loader.dataset.sample_negatives()
