"""Post-local SGD: a communication hook counts 125 steps, then the ranks average periodically."""

# workers = 2

import torch
import torch.distributed as dist
from project.classifier import create_model, run_step
from project.regression import create_loader, emit_values
from torch.distributed.algorithms.ddp_comm_hooks import post_localSGD_hook as local_sgd
from torch.distributed.algorithms.model_averaging.averagers import PeriodicModelAverager
from torch.distributed.optim import PostLocalSGDOptimizer

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    model = torch.nn.parallel.DistributedDataParallel(create_model())
    subgroup, _ = dist.new_subgroups(group_size=1)
    hook_state = local_sgd.PostLocalSGDState(None, subgroup, start_localSGD_iter=125)
    model.register_comm_hook(hook_state, local_sgd.post_localSGD_hook)
    optimizer = PostLocalSGDOptimizer(
        torch.optim.SGD(model.parameters(), 0.05), PeriodicModelAverager(4, warmup_steps=125)
    )
    for batch in worker.steps({"model": model, "optimizer": optimizer}, create_loader(epochs=17)):
        emit_values(worker, batch.step, run_step(model, optimizer, batch.records))
