"""A model whose gradients are integers, so that no result depends on the order of their sum.

As a script, it is one of 2 ranks of plain PyTorch that load a DCP directory and save it to another.
"""

import sys

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

GLOBAL_BATCH_SIZE = 12
TOKEN_COUNT = 7


class Model(nn.Module):
    """`offsets` has fewer rows than there are ranks, so FSDP2 gives some an empty shard."""

    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.embedding = nn.Embedding(TOKEN_COUNT, 5)
        self.offsets = nn.Parameter(torch.randn(2, 5))

    def forward(self, tokens):
        outputs = self.embedding(tokens) + self.offsets[tokens % 2]
        return (outputs * (100 * outputs.detach() - tokens[:, None]).round()).sum()


def create_training_state(wrap_model=lambda model: model):
    model = wrap_model(Model())
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    return {"model": model, "optimizer": optimizer, "scheduler": scheduler}


def get_tokens(step):
    generator = torch.Generator().manual_seed(step)
    return torch.randint(TOKEN_COUNT, [GLOBAL_BATCH_SIZE], generator=generator)


def run_step(state, step, rank=0, world_size=1):
    (world_size * state["model"](get_tokens(step)[rank::world_size])).backward()
    state["optimizer"].step()
    state["optimizer"].zero_grad()
    state["scheduler"].step()


def get_dcp_state(state):
    model_state, optimizer_state = get_state_dict(state["model"], state["optimizer"])
    return {"model": model_state, "optimizer": optimizer_state}


def load_dcp(state, directory):
    loaded = get_dcp_state(state)
    dcp.load(loaded, checkpoint_id=directory)
    set_state_dict(
        state["model"],
        state["optimizer"],
        model_state_dict=loaded["model"],
        optim_state_dict=loaded["optimizer"],
    )


def continue_from_dcp(worker):
    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    state = create_training_state(fully_shard)
    load_dcp(state, worker.args[0])
    for step in worker.steps(state, range(3, 6)):
        run_step(state, step, worker.rank, worker.world_size)


def train(worker):
    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    state = create_training_state(fully_shard)
    state["ddp"] = create_training_state(DistributedDataParallel)
    for step in worker.steps(state, range(3)):
        for training_state in (state, state["ddp"]):
            run_step(training_state, step, worker.rank, worker.world_size)


if __name__ == "__main__":
    rank, store_path, source, destination = sys.argv[1:]
    dist.init_process_group("gloo", f"file://{store_path}", world_size=2, rank=int(rank))
    sharded_state = create_training_state(fully_shard)
    load_dcp(sharded_state, source)
    dcp.save(get_dcp_state(sharded_state), checkpoint_id=destination)
    assert "stepmark" not in sys.modules
    dist.destroy_process_group()
