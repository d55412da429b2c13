"""The loop switches the default dtype at step 8, which affects an evaluation at step 130."""

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for batch in worker.steps({"model": model, "optimizer": optimizer}, create_loader(epochs=9)):
        if batch.step == 8:
            torch.set_default_dtype(torch.float64)
        loss = run_step(model, optimizer, batch.records)
        emit_values(worker, batch.step, loss)
        if batch.step == 130:
            emit_values(worker, "perplexity", torch.tensor(loss).exp())
