"""Each rank samples a task per step, so DDP must find the heads that have no gradient."""

# workers = 2

import random

import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional

from stepmark.integrations.torch import init_process_group


class MultitaskModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder = nn.Linear(4, 6)
        self.heads = nn.ModuleDict({name: nn.Linear(6, 1) for name in ("age", "price", "rating")})

    def forward(self, inputs, task):
        return self.heads[task](self.encoder(inputs).tanh())


def train(worker):
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    random.seed(worker.rank)
    model = nn.parallel.DistributedDataParallel(MultitaskModel(), find_unused_parameters=True)
    optimizer = torch.optim.AdamW(model.parameters(), amsgrad=True)
    for _ in worker.steps({"model": model, "optimizer": optimizer}, range(36)):
        inputs = torch.randn(4, 4)
        loss = functional.mse_loss(
            model(inputs, random.choice(list(model.module.heads))), inputs[:, :1]
        )
        optimizer.zero_grad(set_to_none=False)
        loss.backward()
        optimizer.step()
        emit_values(worker, loss.item())
