"""ZeroRedundancyOptimizer with two parameter groups, bucket views and a scheduler."""

# workers = 3

import torch
from project.classifier import create_model, run_step
from project.regression import emit_values
from project.sharded import draw_records
from torch.distributed.optim import ZeroRedundancyOptimizer

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    model = torch.nn.parallel.DistributedDataParallel(create_model(seed=worker.rank))
    first, last = (list(model.module[index].parameters()) for index in (0, 3))
    groups = [{"params": first}, {"params": last, "weight_decay": 0.1}]
    optimizer = ZeroRedundancyOptimizer(
        groups, torch.optim.AdamW, parameters_as_bucket_view=True, lr=0.01
    )
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 32)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for step in worker.steps(state, range(32)):
        emit_values(worker, step, run_step(model, optimizer, draw_records()))
        scheduler.step()
