"""Stochastic weight averaging starts at step 8, and its statistics are computed after the loop."""

# changed_names = ["averaged_model"]

import torch
from project.classifier import create_dataset, create_model, run_step
from project.regression import create_loader, emit_values
from safetensors.torch import save_file
from torch import nn
from torch.optim import swa_utils


def train(worker):
    model = nn.Sequential(create_model(), nn.BatchNorm1d(2))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    averaged_model = swa_utils.AveragedModel(model)
    cosine = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 32)
    constant = swa_utils.SWALR(optimizer, swa_lr=0.05)
    state = {"model": model, "optimizer": optimizer, "schedulers": [cosine, constant]}
    for batch in worker.steps(state, create_loader()):
        emit_values(worker, batch.step, run_step(model, optimizer, batch.records))
        if batch.step >= 8:
            averaged_model.update_parameters(model)
        (constant if batch.step >= 8 else cosine).step()
    swa_utils.update_bn(create_dataset().tensors[0].split(16), averaged_model)
    save_file(averaged_model.state_dict(), "result.safetensors")
