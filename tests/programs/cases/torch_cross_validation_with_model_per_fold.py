"""Each fold creates a model, an optimizer and a scheduler, and stores them in the state."""

import numpy as np
import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional


def create_fold():
    model = nn.Sequential(nn.Linear(4, 6), nn.ReLU(), nn.Linear(6, 1))
    optimizer = torch.optim.Adam(model.parameters(), 0.05)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 9)
    return {"model": model, "optimizer": optimizer, "scheduler": scheduler}


def train(worker):
    torch.manual_seed(0)
    inputs = torch.randn(32, 4)
    state = {**create_fold(), "predictions": np.zeros((32, 1))}
    for step in worker.steps(state, range(36)):
        fold, epoch = divmod(step, 9)
        if fold and epoch == 0:
            state.update(create_fold())
        mask = torch.arange(32) % 4 == fold
        loss = functional.mse_loss(state["model"](inputs[~mask]), inputs[~mask, :1])
        state["optimizer"].zero_grad()
        loss.backward()
        state["optimizer"].step()
        state["scheduler"].step()
        state["predictions"][mask.numpy()] = state["model"](inputs[mask]).detach().numpy()
        emit_values(worker, loss.item())
    np.save("result.npy", state["predictions"])
