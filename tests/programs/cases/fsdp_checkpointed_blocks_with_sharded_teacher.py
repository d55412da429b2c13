"""DINO under FSDP2: activation checkpointing, a sharded teacher and an output center."""

# workers = 2

import torch
import torch.distributed as dist
from project.classifier import create_model
from project.regression import emit_values
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import fully_shard

from stepmark.integrations.torch import init_process_group


def create_network():
    block = fully_shard(checkpoint_wrapper(create_model()))
    return fully_shard(
        torch.nn.Sequential(block, torch.nn.Linear(2, 6)), reshard_after_forward=True
    )


def train(worker):
    init_process_group(worker)
    student, teacher = create_network(), create_network().requires_grad_(False).eval()
    torch.manual_seed(worker.rank)
    optimizer = torch.optim.AdamW(student.parameters(), fused=True)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.05, total_steps=33)
    sources, targets = list(student.parameters()), list(teacher.parameters())
    state = {"models": [student, teacher], "optimizer": optimizer, "scheduler": scheduler}
    state["center"] = torch.zeros(6)
    for step in worker.steps(state, range(32)):
        inputs = torch.randn(4, 4)
        with torch.no_grad():
            logits = teacher(inputs)
        probabilities = ((logits - state["center"]) / 0.1).softmax(1)
        loss = torch.nn.functional.cross_entropy(student(inputs), probabilities)
        optimizer.zero_grad(set_to_none=False)
        loss.backward()
        optimizer.step()
        scheduler.step()
        with torch.no_grad():
            torch._foreach_lerp_(targets, sources, 0.1)
        mean = logits.mean(0)
        dist.all_reduce(mean, dist.ReduceOp.AVG)
        state["center"] = 0.9 * state["center"] + 0.1 * mean
        emit_values(worker, step, loss)
