"""Accelerate prepares the model, optimizer, scheduler and loader, and accumulates gradients."""

# workers = 2

import torch
from accelerate import Accelerator, DataLoaderConfiguration
from torch.utils.data import DataLoader, TensorDataset

from stepmark.integrations.torch import TorchLoader, init_process_group


def train(worker):
    init_process_group(worker)
    accelerator = Accelerator(
        gradient_accumulation_steps=3,
        dataloader_config=DataLoaderConfiguration(use_stateful_dataloader=True),
    )
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, step_size=4, gamma=0.8)
    loader = DataLoader(TensorDataset(torch.randn(128, 4), torch.randn(128, 1)), 4, shuffle=True)
    model, optimizer, scheduler, loader = accelerator.prepare(model, optimizer, scheduler, loader)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for batch in worker.steps(state, TorchLoader(loader, epochs=2), process_local=["accelerator"]):
        inputs, labels = batch.records
        accelerator.step = batch.step
        with accelerator.accumulate(model):
            loss = torch.nn.functional.mse_loss(model(inputs), labels)
            accelerator.backward(loss)
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        worker.emit(f"{accelerator.sync_gradients} {accelerator.gather(loss).tolist()}\n".encode())
