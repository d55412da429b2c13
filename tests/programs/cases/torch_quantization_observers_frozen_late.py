"""Quantization-aware training resizes observer buffers, and freezes them at step 125."""

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch.ao import quantization


def train(worker):
    model = quantization.QuantWrapper(create_model())
    model.qconfig = quantization.get_default_qat_qconfig("x86")
    quantization.fuse_modules_qat(model.module, [["0", "1"]], inplace=True)
    quantization.prepare_qat(model, inplace=True)
    optimizer = torch.optim.RMSprop(model.parameters(), 0.01, centered=True)
    for batch in worker.steps({"model": model, "optimizer": optimizer}, create_loader(epochs=9)):
        if batch.step == 125:
            model.apply(quantization.disable_observer)
        emit_values(worker, batch.step, run_step(model, optimizer, batch.records))
