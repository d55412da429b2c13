"""torch.nn.utils.prune reparametrizes a layer at step 8."""

# changed_names = ["state/model/0<hooks>"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch.nn.utils import prune


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader()):
        if batch.step == 8:
            prune.l1_unstructured(model[0], "weight", amount=0.5)
        loss = run_step(model, optimizer, batch.records)
        emit_values(worker, batch.step, loss)
