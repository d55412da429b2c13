"""FSDP2 with clipping, a forward pass that ends a step, and averaged DTensors in a variable."""

# workers = 3
# changed_names = ["averages"]

import torch
from project.classifier import compute_loss
from project.regression import emit_values
from project.sharded import create_sharded_model, draw_records

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    model = create_sharded_model(worker)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 7, 0.5)
    averages = [parameter.detach().clone() for parameter in model.parameters()]
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for step in worker.steps(state, range(32)):
        optimizer.zero_grad()
        compute_loss(model, draw_records()).backward()
        norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        optimizer.step()
        scheduler.step()
        with torch.no_grad():
            for average, parameter in zip(averages, model.parameters(), strict=True):
                average.lerp_(parameter, 0.1)
            emit_values(worker, step, norm.full_tensor(), compute_loss(model, draw_records()))
        if step == 31:
            emit_values(worker, *(average.full_tensor().sum() for average in averages))
