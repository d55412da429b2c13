"""A module counts its calls in a plain attribute, and keeps a queue of features."""

from collections import deque

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch import nn


class AnnealedClassifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = create_model()
        self.call_count = 0
        self.queue = deque(maxlen=128)

    def forward(self, inputs):
        self.call_count += 1
        self.queue.append(inputs.mean(0))
        return self.layers(inputs - self.queue[0] if self.call_count > 130 else inputs)


def train(worker):
    model = AnnealedClassifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss = run_step(model, optimizer, batch.records)
        emit_values(worker, batch.step, loss)
