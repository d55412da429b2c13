"""A library setting follows the epoch, and a local avoids applying it in every step."""

# changed_names = ["applied_epoch"]

import torch
from project.regression import create_loader, emit_values


def train(worker):
    state = {"total": 0.0}
    applied_epoch = None
    for batch in worker.steps(state, create_loader()):
        if batch.epoch != applied_epoch:
            torch.set_default_dtype([torch.float32, torch.float64][batch.epoch])
            applied_epoch = batch.epoch
        state["total"] += torch.tensor(batch.records.tolist()).exp().sum().item()
        emit_values(worker, batch.step, state["total"])
