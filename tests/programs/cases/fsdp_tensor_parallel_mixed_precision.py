"""FSDP2 over tensor parallelism, which uses functional collectives, in bfloat16."""

# workers = 4

import torch
from project.classifier import create_model, run_step
from project.regression import emit_values
from project.sharded import draw_records
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from stepmark.integrations.torch import init_process_group


def train(worker):
    init_process_group(worker)
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "tensor"))
    plan = {"0": ColwiseParallel(), "3": RowwiseParallel()}
    model = parallelize_module(create_model(), mesh["tensor"], plan)
    policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    fully_shard(model, mesh=mesh["data"], mp_policy=policy)
    torch.manual_seed(mesh.get_local_rank("data"))
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(32)):
        emit_values(worker, step, run_step(model, optimizer, draw_records()))
