"""Checkpoints fall between updates, with scaled gradients from bfloat16 autocast."""

import torch
from project.classifier import compute_loss, create_model
from project.regression import create_loader, emit_values
from torch import nn


def train(worker):
    model = create_model()
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scaler = torch.amp.GradScaler("cpu", growth_interval=3)
    state = {"model": model, "optimizer": optimizer, "scaler": scaler}
    for batch in worker.steps(state, create_loader()):
        with torch.autocast("cpu", torch.bfloat16):
            loss = compute_loss(model, batch.records)
        scaler.scale(loss / 4).backward()
        if batch.step % 4 == 3:
            scaler.unscale_(optimizer)
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()
        emit_values(worker, batch.step, loss, scaler.get_scale())
