"""The model and the optimizer are globals, and two ranks sum their gradients."""

# workers = 2

import torch
from project.classifier import compute_loss, create_model
from project.regression import create_loader, emit_values

model = create_model()
optimizer = torch.optim.RMSprop(model.parameters(), lr=0.01)


def train(worker):
    torch.manual_seed(1 + worker.rank)
    for batch in worker.steps(
        {"model": model, "optimizer": optimizer}, create_loader(batch_size=2)
    ):
        optimizer.zero_grad()
        loss = compute_loss(model, batch.records)
        loss.backward()
        for parameter in model.parameters():
            parameter.grad = worker.all_reduce(parameter.grad) / worker.world_size
        optimizer.step()
        emit_values(worker, batch.step, loss)
