"""A LambdaLR is replaced at step 8, by one that differs from it 120 steps later."""

# changed_names = ["state/scheduler<attributes>/lr_lambdas"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch.optim import lr_scheduler


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    state = {
        "model": model,
        "optimizer": optimizer,
        "scheduler": lr_scheduler.LambdaLR(optimizer, lambda step: 1.0),
    }
    for batch in worker.steps(state, create_loader(epochs=10)):
        if batch.step == 8:
            state["scheduler"] = lr_scheduler.LambdaLR(optimizer, lambda step: 0.1 ** (step // 120))
        loss = run_step(model, optimizer, batch.records)
        state["scheduler"].step()
        emit_values(worker, batch.step, loss)
