"""Word2vec with sparse gradients. The dataset advances an offset into its table of negatives."""

import numpy as np
import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class SkipGramDataset(torch.utils.data.Dataset):
    def __init__(self):
        self.tokens = np.load("data/shard-0.npy").ravel()
        self.negatives = np.random.default_rng(0).integers(32, size=(101, 3))
        self.negative_offset = 0

    def __len__(self):
        return 120

    def __getitem__(self, index):
        self.negative_offset = (self.negative_offset + 1) % len(self.negatives)
        return self.tokens[index], self.tokens[index + 1], self.negatives[self.negative_offset]


def train(worker):
    torch.manual_seed(0)
    model = nn.Embedding(32, 4, sparse=True)
    optimizer = torch.optim.SparseAdam(model.parameters())
    loader = StatefulDataLoader(SkipGramDataset(), batch_size=8, shuffle=True)
    for batch in worker.steps({"model": model, "optimizer": optimizer}, TorchLoader(loader, 3)):
        center, context, negatives = map(model, batch.records)
        loss = -functional.logsigmoid((center * context).sum(1)).mean()
        loss -= functional.logsigmoid(-negatives @ center[:, :, None]).mean()
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, loss.item())
