"""A dict of averaged weights outside the state is evaluated after the loop."""

# changed_names = ["shadow"]

from pathlib import Path

import torch
from project.classifier import compute_loss, create_dataset, create_model, run_step
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    shadow = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, create_loader()):
        loss = run_step(model, optimizer, batch.records)
        for name, tensor in model.state_dict().items():
            shadow[name].lerp_(tensor, 0.05)
        emit_values(worker, batch.step, loss)
    model.load_state_dict(shadow)
    Path("result.txt").write_text(str(compute_loss(model.eval(), create_dataset().tensors).item()))
