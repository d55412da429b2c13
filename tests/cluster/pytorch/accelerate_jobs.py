"""Jobs for test_accelerate.py."""

import os

import torch
from accelerate import Accelerator, DataLoaderConfiguration, PartialState
from torch.utils.data import DataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group


def train_on_prepared_batches(worker):
    init_process_group(worker)
    configuration = DataLoaderConfiguration(use_stateful_dataloader=True)
    accelerator = Accelerator(cpu=bool(worker.rank), dataloader_config=configuration)
    torch.manual_seed(worker.rank)
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    loader = DataLoader(torch.arange(40.0).unsqueeze(1), batch_size=2, shuffle=True, num_workers=1)
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    state = {"model": model, "optimizer": optimizer, "records": [], "ranks": set()}
    for batch in worker.steps(state, TorchLoader(loader, epochs=2)):
        optimizer.zero_grad()
        accelerator.backward(model(batch.records).sum())
        optimizer.step()
        state["records"] += batch.records.flatten().tolist()
        state["ranks"] |= {accelerator.process_index, int(os.environ["RANK"])}


def omit_process_group(worker):
    Accelerator()


def create_single_process_state(worker):
    init_process_group(worker)
    PartialState()
    for _ in worker.steps({}, range(3)):
        pass
