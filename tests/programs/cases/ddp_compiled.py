"""torch.compile around DDP, whose first iteration in each process compiles."""

# workers = 2

import torch
from project.classifier import create_model, run_step
from project.regression import emit_values
from project.sharded import draw_records

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    model = torch.nn.parallel.DistributedDataParallel(create_model(seed=worker.rank))
    model = torch.compile(model, backend="aot_eager")  # The default backend needs a C++ compiler.
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(32)):
        emit_values(worker, step, run_step(model, optimizer, draw_records()))
