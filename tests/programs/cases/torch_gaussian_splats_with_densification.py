"""Gaussian splatting replaces its parameters by longer ones, and moves their Adam moments."""

# changed_names = ["remaining_cameras"]

import random

import torch
from project.regression import emit_values
from torch import nn


class GaussianModel:
    def __init__(self):
        self.means = nn.Parameter(torch.randn(4))
        self.opacities = nn.Parameter(torch.zeros(4))
        self.gradient_sums = torch.zeros(4)
        groups = [{"params": [getattr(self, key)], "name": key} for key in ("means", "opacities")]
        self.optimizer = torch.optim.Adam(groups, lr=0.05)

    def render_pixels(self, pixels):
        return torch.exp(-((pixels[:, None] - self.means) ** 2)) @ self.opacities.sigmoid()

    def clone_points(self):
        mask = self.gradient_sums > self.gradient_sums.median()
        for group in self.optimizer.param_groups:
            previous = group["params"][0]
            moments = self.optimizer.state.pop(previous)
            for key in ("exp_avg", "exp_avg_sq"):
                moments[key] = torch.cat([moments[key], torch.zeros_like(previous[mask])])
            group["params"][0] = nn.Parameter(torch.cat([previous, previous[mask]]))
            self.optimizer.state[group["params"][0]] = moments
            setattr(self, group["name"], group["params"][0])
        self.gradient_sums = torch.zeros(len(self.means))


def train(worker):
    torch.manual_seed(0)
    random.seed(0)
    gaussians, cameras = GaussianModel(), list(torch.randn(7, 8))
    remaining_cameras = None
    for step in worker.steps({"gaussians": gaussians}, range(32)):
        if not remaining_cameras:
            remaining_cameras = cameras.copy()
        pixels = remaining_cameras.pop(random.randrange(len(remaining_cameras)))
        loss = (gaussians.render_pixels(pixels) - pixels.cos()).abs().mean()
        loss.backward()
        with torch.no_grad():
            gaussians.gradient_sums += gaussians.means.grad.abs()
            if step % 8 == 7:
                gaussians.clone_points()
            gaussians.optimizer.step()
            gaussians.optimizer.zero_grad()
        emit_values(worker, step, loss)
