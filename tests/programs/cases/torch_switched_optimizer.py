"""Adam is replaced by SGD at step 8."""

# refusal_names = ["optimizer", "SGD"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    state = {"model": model, "optimizer": torch.optim.Adam(model.parameters())}
    for batch in worker.steps(state, create_loader()):
        if batch.step == 8:
            state["optimizer"] = torch.optim.SGD(model.parameters(), lr=0.1)
        emit_values(worker, batch.step, run_step(model, state["optimizer"], batch.records))
