"""The seed is set at import, and random_split draws from it inside the function."""

# workers = 2

import torch
from project.classifier import create_dataset, run_step
from project.regression import emit_values
from torch import nn
from torch.utils.data import DistributedSampler, random_split
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group

torch.manual_seed(0)


def train(worker):
    init_process_group(worker)
    training_set, _ = random_split(create_dataset(200), [160, 40])
    model = nn.parallel.DistributedDataParallel(nn.Linear(4, 2))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    loader = StatefulDataLoader(
        training_set, batch_size=5, sampler=DistributedSampler(training_set)
    )
    for batch in worker.steps({"model": model, "optimizer": optimizer}, TorchLoader(loader, 2)):
        loss = run_step(model, optimizer, batch.records)
        if batch.step % 10 == 9:
            emit_values(worker, batch.step, loss)
