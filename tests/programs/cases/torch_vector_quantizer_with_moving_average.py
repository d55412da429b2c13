"""A VQ-VAE's quantizer wraps its averaged codebook in a new Parameter in each forward pass."""

import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional


class Quantizer(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(6, 2)
        self.sums = nn.Parameter(torch.randn(6, 2))
        self.register_buffer("sizes", torch.ones(6))

    def forward(self, inputs):
        codes = functional.one_hot(torch.cdist(inputs, self.embedding.weight).argmin(1), 6).float()
        quantized = codes @ self.embedding.weight
        self.sizes = 0.9 * self.sizes + 0.1 * codes.sum(0)
        self.sums = nn.Parameter(0.9 * self.sums + 0.1 * codes.t() @ inputs)
        self.embedding.weight = nn.Parameter(self.sums / self.sizes[:, None])
        return inputs + (quantized - inputs).detach()


def train(worker):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 2), Quantizer(), nn.Linear(2, 4))
    optimizer = torch.optim.Adam(model.parameters())
    for _ in worker.steps({"model": model, "optimizer": optimizer}, range(36)):
        inputs = torch.randn(8, 4)
        optimizer.zero_grad()
        loss = functional.mse_loss(model(inputs), inputs)
        loss.backward()
        optimizer.step()
        emit_values(worker, loss.item())
