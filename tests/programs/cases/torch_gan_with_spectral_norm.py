"""Two models and two optimizers alternate, and one layer has a spectral norm."""

import torch
from project.classifier import split_records
from project.regression import create_loader, emit_values
from torch import nn
from torch.nn.functional import softplus
from torch.nn.utils.parametrizations import spectral_norm


def train(worker):
    torch.manual_seed(0)
    generator, critic = nn.Linear(2, 4), spectral_norm(nn.Linear(4, 2))
    optimizers = [torch.optim.Adam(model.parameters(), lr=0.01) for model in (critic, generator)]
    state = {"models": (generator, critic), "optimizers": optimizers}
    for batch in worker.steps(state, create_loader()):
        real, generated = split_records(batch.records)[0], generator(torch.randn(4, 2))
        loss = softplus(-critic(real)).mean() + softplus(critic(generated)).mean()
        optimizer = optimizers[batch.step % 2]
        optimizer.zero_grad()
        (-loss if batch.step % 2 else loss).backward()
        optimizer.step()
        emit_values(worker, batch.step, loss)
