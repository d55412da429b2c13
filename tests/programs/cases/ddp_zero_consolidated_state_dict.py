"""Each step consolidates the state of a ZeroRedundancyOptimizer, which broadcasts pickles."""

# workers = 2

import torch
from project.classifier import create_model, run_step
from project.regression import emit_values
from project.sharded import draw_records
from torch.distributed.optim import ZeroRedundancyOptimizer

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    model = torch.nn.parallel.DistributedDataParallel(create_model(seed=worker.rank))
    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam, lr=0.01)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(32)):
        emit_values(worker, step, run_step(model, optimizer, draw_records()))
        optimizer.consolidate_state_dict()
        if worker.rank == 0:
            entries = optimizer.state_dict()["state"].values()
            emit_values(worker, step, sum(entry["exp_avg"].sum().item() for entry in entries))
