"""A profiler runs from step 3 to step 19, and a flag records whether it is running."""

# changed_names = ["is_profiling", "profiler"]

import torch
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values


def train(worker):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    profiler, is_profiling = torch.profiler.profile(), False
    for batch in worker.steps({"model": model, "optimizer": optimizer}, create_loader()):
        if batch.step == 3:
            profiler.start()
            is_profiling = True
        emit_values(worker, batch.step, run_step(model, optimizer, batch.records))
        if is_profiling and batch.step == 19:
            profiler.stop()
            is_profiling = False
            print(profiler.key_averages().table(row_limit=3))
