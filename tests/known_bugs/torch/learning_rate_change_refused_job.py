"""Emits the size of each update, which equals its learning rate."""

import argparse

from accelerate import Accelerator
from stepmark.integrations.torch import init_process_group
from torch.distributed.optim import ZeroRedundancyOptimizer

import torch


def train(worker):
    parser = argparse.ArgumentParser()
    parser.add_argument("wrapper", choices=["none", "zero", "accelerate"])
    parser.add_argument("--lr", type=float)
    parser.add_argument("--steps", type=int)
    args = parser.parse_args()
    init_process_group(worker)
    model = torch.nn.Linear(1, 1, bias=False).double()
    weight = torch.nn.init.zeros_(model.weight)
    if args.wrapper == "zero":
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, lr=args.lr)
    else:
        optimizer = torch.optim.SGD(model.parameters(), lr=args.lr)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 10)
    if args.wrapper == "accelerate":
        model, optimizer, scheduler = Accelerator().prepare(model, optimizer, scheduler)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for _ in worker.steps(state, range(args.steps)):
        previous_value = weight.item()
        weight.grad = -torch.ones_like(weight)
        optimizer.step()
        scheduler.step()
        worker.emit(f"{weight.item() - previous_value:.4f}\n".encode())
