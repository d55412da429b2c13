"""An ImageNet-style loop validates through the DDP wrapper. The state has the inner module."""

# workers = 2
# fault_steps = [6, 12, 18, 24]

import torch
import torch.distributed as dist
from project.classifier import compute_loss, create_dataset, create_model, run_step
from project.regression import emit_values, generate_rows
from torch import nn

import stepmark
from stepmark.integrations.torch import init_process_group


@torch.no_grad()
def compute_validation_loss(model):
    model.eval()
    loss = compute_loss(model, create_dataset(16).tensors)
    dist.all_reduce(loss)
    return loss


def train(worker):
    init_process_group(worker)
    model = nn.parallel.DistributedDataParallel(nn.Sequential(nn.BatchNorm1d(4), create_model()))
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9, nesterov=True)
    scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
    state = {"model": model.module, "optimizer": optimizer, "scheduler": scheduler}
    dataset = stepmark.GeneratedDataset(generate_rows, record_count=288, shard_count=2)
    loader = stepmark.Loader(dataset, batch_size=4)
    for batch in worker.steps(state, loader):
        model.train()
        emit_values(worker, batch.step, run_step(model, optimizer, batch.records))
        if (batch.step + 1) % 6 == 0:
            validation_loss = compute_validation_loss(model)
            scheduler.step(validation_loss)
            emit_values(worker, validation_loss)
