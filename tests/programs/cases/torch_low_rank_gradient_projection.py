"""A GaLore-style optimizer keeps a projector object in its per-parameter state."""

import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional


class Projector:
    def __init__(self):
        self.basis, self.call_count = None, 0

    def project_gradient(self, gradient):
        if self.call_count % 10 == 0:
            self.basis = torch.linalg.svd(gradient).U[:, :2]
        self.call_count += 1
        return self.basis.t() @ gradient


class ProjectedMomentum(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                state = self.state[parameter]
                projector = state.setdefault("projector", Projector())
                state["momentum"] = 0.9 * state.get("momentum", 0) + projector.project_gradient(
                    parameter.grad
                )
                parameter -= group["lr"] * projector.basis @ state["momentum"]


def train(worker):
    torch.manual_seed(0)
    model = nn.Linear(6, 6, bias=False)
    optimizer = ProjectedMomentum(model.parameters(), {"lr": 0.05})
    for _ in worker.steps({"model": model, "optimizer": optimizer}, range(36)):
        inputs = torch.randn(8, 6)
        loss = functional.mse_loss(model(inputs), inputs)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, loss.item())
