"""L-BFGS keeps a history of updates for a tensor that belongs to no module."""

import torch
from project.regression import create_loader, emit_values
from torch.nn.functional import mse_loss


def train(worker):
    weights = torch.zeros(4, dtype=torch.float64, requires_grad=True)
    optimizer = torch.optim.LBFGS([weights], lr=0.1, max_iter=2, history_size=5)

    def evaluate_loss():
        optimizer.zero_grad()
        loss = mse_loss(rows[:, :4] @ weights, rows[:, 4])
        loss.backward()
        return loss

    for batch in worker.steps({"weights": weights, "optimizer": optimizer}, create_loader()):
        rows = torch.tensor(batch.records)
        emit_values(worker, batch.step, optimizer.step(evaluate_loss))
