"""A StepLR outside the state first lowers the learning rate at step 130."""

# changed_names = ["scheduler"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch.optim import lr_scheduler


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    scheduler = lr_scheduler.StepLR(optimizer, step_size=130)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader(epochs=10)):
        loss = run_step(model, optimizer, batch.records)
        scheduler.step()
        emit_values(worker, batch.step, loss)
