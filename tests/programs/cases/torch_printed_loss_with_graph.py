"""A sum of losses keeps its autograd graph, and is only printed."""

# changed_names = ["enumerate", "total_loss"]

import torch
from project.classifier import compute_loss, create_model
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    total_loss = 0
    state = {"model": model, "optimizer": optimizer}
    for index, batch in enumerate(worker.steps(state, create_loader())):
        loss = compute_loss(model, batch.records)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad(set_to_none=False)
        total_loss += loss
        print(f"mean loss {total_loss / (index + 1):.3f}")
        emit_values(worker, batch.step, loss)
