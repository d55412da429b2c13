"""A hook that decays the learning rate is added to the optimizer at step 8."""

# refusal_names = ["hook", "hooks"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


def decay_rate(optimizer, args, kwargs):
    optimizer.param_groups[0]["lr"] *= 0.9


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader()):
        if batch.step == 8:
            optimizer.register_step_post_hook(decay_rate)
        loss = run_step(model, optimizer, batch.records)
        emit_values(worker, batch.step, loss)
