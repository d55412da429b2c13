"""A ReLU is replaced by a SiLU at step 8."""

# refusal_names = ["SiLU", "ReLU"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch import nn


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader()):
        if batch.step == 8:
            model[1] = nn.SiLU()
        loss = run_step(model, optimizer, batch.records)
        if batch.step % 10 == 9:
            emit_values(worker, batch.step, loss)
