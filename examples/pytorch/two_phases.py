"""Pretraining with early stopping, then annealing on other data with a new optimizer.

stepmark run examples/pytorch/two_phases.py:train --workers 2 --dir runs/phases
"""

import math

import torch
from torch import nn
from torch.utils.data import DistributedSampler, TensorDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group

ACCUMULATION_STEPS = 2


def create_dataset(record_count, seed):
    inputs = torch.randn(record_count, 8, generator=torch.Generator().manual_seed(seed))
    return TensorDataset(inputs, inputs.sin().sum(1, keepdim=True))


def create_loader(record_count, seed):
    dataset = create_dataset(record_count, seed)
    return StatefulDataLoader(dataset, batch_size=4, sampler=DistributedSampler(dataset))


@torch.no_grad()
def evaluate_model(model, inputs, targets):
    model.eval()
    loss = nn.functional.mse_loss(model.module(inputs), targets).item()
    model.train()
    return loss


def train(worker):
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    layers = nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Dropout(0.1), nn.Linear(32, 1))
    model = nn.parallel.DistributedDataParallel(layers)
    validation = create_dataset(32, seed=9).tensors
    progress = {"update_count": 0}  # It is in the state of both phases.
    for phase, loader, epochs, rate in [
        ("pretrain", create_loader(256, seed=1), 12, 1e-2),
        ("anneal", create_loader(128, seed=2), 3, 3e-3),
    ]:
        optimizer = torch.optim.AdamW(model.parameters(), lr=rate)
        update_count = epochs * len(loader) // ACCUMULATION_STEPS
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, update_count)
        progress.update(best_loss=math.inf, stale_count=0)
        state = {
            "model": model,
            "optimizer": optimizer,
            "scheduler": scheduler,
            "progress": progress,
        }
        for batch in worker.steps(state, TorchLoader(loader, epochs), last_phase=phase == "anneal"):
            inputs, targets = batch.records
            (nn.functional.mse_loss(model(inputs), targets) / ACCUMULATION_STEPS).backward()
            if (batch.step + 1) % ACCUMULATION_STEPS:
                continue
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
            progress["update_count"] += 1
            if progress["update_count"] % 5 == 0:
                loss = evaluate_model(model, *validation)
                worker.log({f"{phase}/validation_loss": loss})
                is_better = loss < progress["best_loss"] - 0.05
                progress["stale_count"] = 0 if is_better else progress["stale_count"] + 1
                progress["best_loss"] = min(progress["best_loss"], loss)
                if progress["stale_count"] == 2:
                    worker.finish()  # It ends this phase.
        if worker.rank == 0:
            print(f"{phase} ended at update {progress['update_count']}")
