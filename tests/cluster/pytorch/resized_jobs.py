"""A model whose gradients are integers, so that no result depends on the order of their sum.

As a script, it is one of 2 ranks of plain PyTorch that load a DCP directory and save it to another.
"""

import sys
from collections import Counter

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


def train_reference(step_count):
    """Run the steps in one process of plain PyTorch."""
    state = create_training_state()
    for step in range(step_count):
        run_step(state, step)
    return state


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
    """It finishes after every third step. Release 0.4.0 has run it with the argument `fixed`."""
    from stepmark.integrations.torch import init_process_group

    init_process_group(worker)
    rank, world_size = worker.rank, worker.world_size
    state = create_training_state(fully_shard)
    state["ddp"] = create_training_state(DistributedDataParallel)
    state["token_counts"] = token_counts = Counter()
    state["record_count"] = 0

    def select_token_counts(old):
        return {t: count for part in old for t, count in part.items() if t % world_size == rank}

    reshard = {
        "token_counts": select_token_counts,
        "record_count": lambda old: sum(old) * (rank == 0),
    }
    for step in worker.steps(state, range(9), **{} if worker.args else {"reshard": reshard}):
        for training_state in (state, state["ddp"]):
            run_step(training_state, step, rank, world_size)
        token_counts.update(t for t in get_tokens(step).tolist() if t % world_size == rank)
        state["record_count"] += GLOBAL_BATCH_SIZE // world_size
        if step % 3 == 2:
            worker.finish()


if __name__ == "__main__":
    rank, store_path, source, destination = sys.argv[1:]
    dist.init_process_group("gloo", f"file://{store_path}", world_size=2, rank=int(rank))
    sharded_state = create_training_state(fully_shard)
    load_dcp(sharded_state, source)
    dcp.save(get_dcp_state(sharded_state), checkpoint_id=destination)
    assert "stepmark" not in sys.modules
    dist.destroy_process_group()
