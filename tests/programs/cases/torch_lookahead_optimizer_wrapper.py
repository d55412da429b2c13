"""A Lookahead optimizer shares its parameter groups with Adam, and keys its state by parameter."""

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


class Lookahead(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.01, "step_count": 0})
        self.base_optimizer = torch.optim.Adam(self.param_groups)
        self.param_groups = self.base_optimizer.param_groups
        self.slow_weights = {}

    @torch.no_grad()
    def step(self):
        self.base_optimizer.step()
        for group in self.param_groups:
            group["step_count"] += 1
            if group["step_count"] % 7 == 0:
                for parameter in group["params"]:
                    slow = self.slow_weights.setdefault(parameter, parameter.clone())
                    parameter.copy_(slow.lerp_(parameter, 0.5))


def train(worker):
    model = create_model()
    optimizer = Lookahead(model.parameters())
    group = optimizer.param_groups[0]
    for batch in worker.steps({"model": model, "optimizer": optimizer}, create_loader()):
        group["lr"] *= 0.99
        emit_values(worker, batch.step, run_step(model, optimizer, batch.records))
