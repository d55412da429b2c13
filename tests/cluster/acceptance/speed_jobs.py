"""Jobs in which rank 1 is slow in generation 1, as if its first machine were."""

import time

import numpy as np

STEP_COUNT = 400
DECLARED_STEP_COUNT = 100_000
"""A move repays its restart in this many steps, however long PyTorch's ranks take to start."""


def wait_for_machine(worker):
    time.sleep(0.16 if (worker.rank, worker.generation) == (1, 1) else 0.005)


def train_numpy(worker):
    state = {"weights": np.zeros(4)}
    for step in worker.steps(state, range(STEP_COUNT)):
        wait_for_machine(worker)
        state["weights"] += worker.all_reduce(np.full(4, step))
        worker.emit(b"%d\n" % step)
    assert state["weights"][0] == worker.world_size * sum(range(STEP_COUNT))


def train_ddp(worker):
    import torch

    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(DECLARED_STEP_COUNT)):
        optimizer.zero_grad()
        loss = model(torch.ones(4) * worker.rank).square().sum()
        wait_for_machine(worker)
        loss.backward()
        optimizer.step()
        worker.emit(b"%d\n" % step)
        if step + 1 == STEP_COUNT:
            worker.finish()
