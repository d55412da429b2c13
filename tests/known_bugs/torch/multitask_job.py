"""Multi-task training. Each step is a microbatch of one task, and each fourth step updates."""

import contextlib

from fault_injection import kill_if_requested
from stepmark.integrations.torch import init_process_group
from torch.distributed.fsdp import fully_shard

import torch

TASK_COUNT = 4


class MultitaskModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.backbone = torch.nn.Linear(8, 8)
        self.heads = torch.nn.ModuleList(torch.nn.Linear(8, 1) for _ in range(TASK_COUNT))

    def forward(self, inputs, task_index):
        return self.heads[task_index](self.backbone(inputs).tanh())


def run_loop(worker, model, create_sync_context):
    torch.manual_seed(1 + worker.rank)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(24)):
        kill_if_requested(worker, step)
        task_index = step % TASK_COUNT
        is_update = task_index == TASK_COUNT - 1
        with create_sync_context(is_update):
            loss = model(torch.randn(4, 8), task_index).square().mean()
            loss.backward()
        if is_update:
            optimizer.step()
            optimizer.zero_grad()
        worker.emit(f"step {step} loss {loss.item()}\n".encode())


def train_fsdp(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    model = MultitaskModel()
    if "--shard-root-only" not in worker.args:
        for head in model.heads:
            fully_shard(head)
    fully_shard(model)

    def create_sync_context(is_update):
        model.set_requires_gradient_sync(is_update)
        return contextlib.nullcontext()

    run_loop(worker, model, create_sync_context)


def train_ddp(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    module = MultitaskModel()
    if "--freeze-before-wrapping" in worker.args:
        module.backbone.requires_grad_(False)
    model = torch.nn.parallel.DistributedDataParallel(module, find_unused_parameters=True)
    # A backbone that is to be unfrozen later must be frozen after the wrapping.
    module.backbone.requires_grad_(False)
    run_loop(worker, model, lambda sync: contextlib.nullcontext() if sync else model.no_sync())
