"""The optimizer is missing from the state."""

# changed_names = ["optimizer"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    for batch in worker.steps({"model": model}, create_loader()):
        loss = run_step(model, optimizer, batch.records)
        emit_values(worker, batch.step, loss)
