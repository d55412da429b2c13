"""A prototypical network trains on episodes from a batch sampler that uses the global generator."""

import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class EpisodeSampler:
    def __init__(self, labels):
        self.indices = [torch.where(labels == label)[0] for label in labels.unique()]

    def __len__(self):
        return 36

    def __iter__(self):
        for _ in range(len(self)):
            classes = torch.randperm(len(self.indices))[:3]
            yield (
                torch.stack([self.indices[c][torch.randperm(10)[:2]] for c in classes])
                .t()
                .reshape(-1)
            )


def train(worker):
    torch.manual_seed(0)
    labels = torch.arange(60) % 6
    dataset = torch.utils.data.TensorDataset(torch.randn(60, 4) + labels[:, None])
    loader = StatefulDataLoader(dataset, batch_sampler=EpisodeSampler(labels), num_workers=2)
    model = nn.Sequential(nn.Linear(4, 8), nn.Dropout(0.1))
    optimizer = torch.optim.NAdam(model.parameters())
    for batch in worker.steps({"model": model, "optimizer": optimizer}, TorchLoader(loader, 2)):
        support, query = model(batch.records[0]).chunk(2)
        loss = functional.cross_entropy(-torch.cdist(query, support), torch.arange(3))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, loss.item())
