"""HSDP on a 2-D mesh in the state. Checkpoints fall between the microbatches of an update."""

# workers = 4
# fault_steps = [5, 11, 18, 24]

import torch
from project.classifier import compute_loss
from project.regression import emit_values
from project.sharded import create_sharded_model, draw_records
from torch.distributed.device_mesh import init_device_mesh

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    model = create_sharded_model(worker, mesh=mesh)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    for step in worker.steps({"model": model, "optimizer": optimizer, "mesh": mesh}, range(32)):
        model.set_requires_gradient_sync(step % 4 >= 2)
        model.set_requires_all_reduce(step % 4 == 3)
        loss = compute_loss(model, draw_records())
        loss.backward()
        if step % 4 == 3:
            optimizer.step()
            optimizer.zero_grad()
        emit_values(worker, step, loss)
