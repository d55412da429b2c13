"""Jobs for test_accelerate.py."""

import os

import torch
from accelerate import Accelerator, PartialState
from torch.utils.data import DataLoader

from stepmark.integrations.torch import init_process_group


def train_on_prepared_batches(worker):
    init_process_group(worker)
    accelerator = Accelerator(cpu=bool(worker.rank))
    torch.manual_seed(worker.rank)
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    loader = DataLoader(torch.arange(40.0).unsqueeze(1), batch_size=2)
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    batches = list(loader)
    state = {"model": model, "records": [], "ranks": set()}
    for step in worker.steps(state, range(len(batches))):
        optimizer.zero_grad()
        accelerator.backward(model(batches[step]).sum())
        optimizer.step()
        state["records"] += batches[step].flatten().tolist()
        state["ranks"] |= {accelerator.process_index, int(os.environ["RANK"])}


def omit_process_group(worker):
    Accelerator()


def create_single_process_state(worker):
    init_process_group(worker)
    PartialState()
    for _ in worker.steps({}, range(3)):
        pass
