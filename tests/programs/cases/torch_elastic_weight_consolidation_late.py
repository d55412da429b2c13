"""Squared gradients, in a dict keyed by parameter, first affect the loss in the second task."""

# changed_names = ["anchors", "importance"]

import collections

import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional


def train(worker):
    torch.manual_seed(0)
    model = nn.Linear(4, 1)
    optimizer = torch.optim.RMSprop(model.parameters())
    importance, anchors = collections.defaultdict(float), {}
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(140)):
        inputs, task = torch.randn(8, 4), step // 130
        loss = functional.mse_loss(model(inputs)[:, 0], inputs[:, task])
        if task:
            loss = loss + sum((importance[p] * (p - anchors[p]) ** 2).sum() for p in anchors)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        if not task:
            for parameter in model.parameters():
                importance[parameter] += parameter.grad**2 / 130
                anchors[parameter] = parameter.detach().clone()
        emit_values(worker, loss.item())
