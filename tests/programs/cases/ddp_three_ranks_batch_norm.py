"""Three ranks, whose sums depend on the order of addition, with broadcast buffers."""

# workers = 3

import torch
import torch.distributed as dist
from project.classifier import create_dataset, create_model, run_step
from project.regression import emit_values
from torch import nn
from torch.utils.data import DistributedSampler
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group


def train(worker):
    init_process_group(worker)
    model = nn.Sequential(nn.BatchNorm1d(4), create_model())
    model = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    dataset = create_dataset(190)
    loader = StatefulDataLoader(dataset, batch_size=4, sampler=DistributedSampler(dataset))
    for batch in worker.steps({"model": model, "optimizer": optimizer}, TorchLoader(loader, 2)):
        loss = torch.tensor(run_step(model, optimizer, batch.records))
        dist.all_reduce(loss)
        emit_values(worker, batch.step, loss)
