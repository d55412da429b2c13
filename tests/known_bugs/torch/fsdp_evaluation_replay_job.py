"""An FSDP2 model whose children are all sharded, with an evaluation after every tenth step."""

from fault_injection import kill_if_requested
from stepmark.integrations.torch import init_process_group
from torch.distributed.fsdp import fully_shard

import torch


@torch.no_grad()
def evaluate_model(model):
    return model(torch.arange(16).view(2, 8)).square().mean().item()


def train(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Embedding(32, 16), torch.nn.Linear(16, 16), torch.nn.Linear(16, 32))
    for layer in model:
        fully_shard(layer)
    fully_shard(model)
    torch.manual_seed(1 + worker.rank)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    if "--evaluate-before-loop" in worker.args:
        print(f"initial validation {evaluate_model(model)}")
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(20)):
        kill_if_requested(worker, step)
        tokens = torch.randint(32, (2, 8))
        loss = torch.nn.functional.cross_entropy(model(tokens).flatten(0, 1), tokens.flatten())
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        worker.emit(f"step {step} loss {loss.item()}\n".encode())
        if "--evaluate-in-loop" in worker.args and (step + 1) % 10 == 0:
            worker.emit(f"validation {evaluate_model(model)}\n".encode())
