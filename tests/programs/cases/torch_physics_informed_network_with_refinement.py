"""A physics-informed network adds the collocation point with the largest residual every 4 steps."""

# changed_names = ["points"]

import torch
from project.regression import emit_values
from torch import nn


def train(worker):
    torch.manual_seed(0)
    model = nn.Sequential(nn.utils.weight_norm(nn.Linear(1, 8)), nn.Tanh(), nn.Linear(8, 1))
    optimizer = torch.optim.Adam(model.parameters())
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.05, total_steps=40)
    points = torch.linspace(0, 1, 8).view(-1, 1).requires_grad_()
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for step in worker.steps(state, range(40)):
        values = model(points)
        (derivative,) = torch.autograd.grad(values.sum(), points, create_graph=True)
        residual = (derivative + values) ** 2
        loss = residual.mean() + (values[0, 0] - 1) ** 2
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        scheduler.step()
        if step % 4 == 3:
            points = (
                torch.cat([points, points[residual.argmax()][None] + 0.01])
                .detach()
                .requires_grad_()
            )
        emit_values(worker, loss.item())
