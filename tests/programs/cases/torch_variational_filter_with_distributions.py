"""Streaming variational inference makes the posterior the next prior every 8 steps."""

# changed_names = ["prior"]

import torch
from project.regression import emit_values
from torch.distributions import Independent, Normal, kl_divergence


def train(worker):
    torch.manual_seed(0)
    mean, log_scale = torch.zeros(2, requires_grad=True), torch.zeros(2, requires_grad=True)
    optimizer = torch.optim.NAdam([mean, log_scale], 0.05)
    prior = Independent(Normal(torch.zeros(2), 1.0), 1)
    for step in worker.steps({"parameters": [mean, log_scale], "optimizer": optimizer}, range(32)):
        posterior = Independent(Normal(mean, log_scale.exp()), 1)
        likelihood = Normal(posterior.rsample(), 1.0).log_prob(torch.randn(4, 2) + 2).sum()
        loss = kl_divergence(posterior, prior) - likelihood
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        if step % 8 == 7:
            prior = Independent(Normal(mean.detach().clone(), log_scale.detach().exp()), 1)
        emit_values(worker, step, loss)
