"""One layer is unfrozen into a new parameter group, and another is frozen later."""

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    model[0].requires_grad_(False)
    optimizer = torch.optim.Adam(model[3].parameters(), lr=0.01)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader()):
        if batch.step == 8:
            model[0].requires_grad_(True)
            optimizer.add_param_group({"params": model[0].parameters(), "lr": 0.001})
        if batch.step == 14:
            model[3].requires_grad_(False)
            model[2].p = 0.3
        loss = run_step(model, optimizer, batch.records)
        emit_values(worker, batch.step, loss)
