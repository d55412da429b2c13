"""A hook that clips a parameter's gradient is added at step 8."""

# refusal_names = ["hook", "hooks"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader()):
        if batch.step == 8:
            model[0].weight.register_hook(lambda gradient: gradient.clamp(-0.01, 0.01))
        loss = run_step(model, optimizer, batch.records)
        emit_values(worker, batch.step, loss)
