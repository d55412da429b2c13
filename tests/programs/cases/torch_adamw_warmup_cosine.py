"""AdamW, batch normalization, dropout, a warmup with cosine decay, and periodic evaluation."""

import torch
from project.classifier import compute_loss, create_dataset, create_model, run_step
from project.regression import create_loader, emit_values
from torch import nn
from torch.optim import lr_scheduler
from torch.utils.data import DataLoader


def train(worker):
    model = nn.Sequential(nn.BatchNorm1d(4), create_model())
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    phases = [
        lr_scheduler.LinearLR(optimizer, 0.1, total_iters=8),
        lr_scheduler.CosineAnnealingLR(optimizer, 24),
    ]
    scheduler = lr_scheduler.SequentialLR(optimizer, phases, milestones=[8])
    validation_loader = DataLoader(create_dataset(16), batch_size=8)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for batch in worker.steps(state, create_loader()):
        model.train()
        run_step(model, optimizer, batch.records)
        scheduler.step()
        if batch.step % 5 == 4:
            model.eval()
            with torch.inference_mode():
                loss = sum(compute_loss(model, records) for records in validation_loader)
            emit_values(worker, batch.step, loss)
