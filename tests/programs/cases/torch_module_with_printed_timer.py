"""A module measures its forward pass in an attribute that is only printed."""

import time

import torch
from project.classifier import compute_loss
from project.regression import create_loader, emit_values
from torch import nn


class TimedClassifier(nn.Linear):
    forward_seconds = 0.0

    def forward(self, inputs):
        start_time = time.perf_counter()
        outputs = super().forward(inputs)
        self.forward_seconds = time.perf_counter() - start_time
        return outputs


def train(worker):
    torch.manual_seed(0)
    model = TimedClassifier(4, 2)
    for batch in worker.steps({"model": model}, create_loader()):
        loss = compute_loss(model, batch.records)
        model.weight.data -= 0.1 * torch.autograd.grad(loss, model.weight)[0]
        print(f"forward pass: {model.forward_seconds:.6f} s")
        emit_values(worker, batch.step, loss)
