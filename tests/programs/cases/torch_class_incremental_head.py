"""Continual learning widens the output layer for each task, and registers anchor buffers."""

import torch
from project.regression import emit_values
from torch import nn


def train(worker):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 2))
    state = {"model": model, "optimizer": torch.optim.Adam(model.parameters(), 0.01)}
    for step in worker.steps(state, range(32)):
        if step and step % 10 == 0:
            head = nn.Linear(8, model[2].out_features + 2)
            head.weight.data[:-2] = model[2].weight.data
            model[2] = head
            model.register_buffer(f"anchor_{step}", model[0].weight.detach().clone())
            state["optimizer"] = torch.optim.Adam(model.parameters(), 0.01)
        labels = torch.randint(model[2].out_features, (6,))
        loss = nn.functional.cross_entropy(model(torch.randn(6, 4) + labels[:, None]), labels)
        loss += sum((model[0].weight - anchor).square().sum() for anchor in model.buffers())
        state["optimizer"].zero_grad()
        loss.backward()
        state["optimizer"].step()
        emit_values(worker, step, loss)
