"""MoCo: a momentum encoder fills a queue of negatives, which wraps after 120 steps."""

# workers = 2

import copy

import torch
import torch.distributed as dist
from project.regression import emit_values
from torch import nn
from torch.nn.functional import cross_entropy, normalize

from stepmark.integrations.torch import init_process_group


class MomentumContrast(nn.Module):
    def __init__(self):
        super().__init__()
        self.query_encoder = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
        self.key_encoder = copy.deepcopy(self.query_encoder).requires_grad_(False)
        self.register_buffer("queue", normalize(torch.randn(4, 960), dim=0))
        self.register_buffer("offset", torch.zeros(1, dtype=torch.long))

    def forward(self, first_view, second_view):
        queries = normalize(self.query_encoder(first_view))
        with torch.no_grad():
            pairs = zip(self.query_encoder.parameters(), self.key_encoder.parameters(), strict=True)
            for source, target in pairs:
                target.data = target.data * 0.9 + source.data * 0.1
            keys = normalize(self.key_encoder(second_view))
        logits = torch.cat([(queries * keys).sum(1, True), queries @ self.queue.clone()], 1)
        gathered = [torch.ones_like(keys) for _ in range(2)]
        dist.all_gather(gathered, keys)
        offset = int(self.offset)
        self.queue[:, offset : offset + 8] = torch.cat(gathered).T
        self.offset[0] = (offset + 8) % 960
        return logits / 0.2


def train(worker):
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    model = nn.parallel.DistributedDataParallel(MomentumContrast())
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    for step in worker.steps({"model": model.module, "optimizer": optimizer}, range(130)):
        inputs = torch.randn(4, 4)
        logits = model(inputs, inputs + 0.1 * torch.randn_like(inputs))
        loss = cross_entropy(logits, torch.zeros(4, dtype=torch.long))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, step, loss)
