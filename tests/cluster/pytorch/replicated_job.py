"""DDP jobs whose state has rank-specific values before the model. Arguments: kind, step count."""

import numpy as np
import torch
from torch import nn

from stepmark.integrations.torch import init_process_group
from tests.cluster.permits import wait_for_permit

VOCABULARY_SIZE = 2000


def create_model(kind):
    if kind == "small_tensors":
        layers = (nn.Linear(100, 100) for _ in range(100))
        return nn.Sequential(nn.Embedding(VOCABULARY_SIZE, 4), nn.Linear(4, 100), *layers)
    from transformers import GPT2Config, GPT2LMHeadModel

    if kind == "distilgpt2":
        return GPT2LMHeadModel.from_pretrained("distilbert/distilgpt2").train()
    width = 384 if kind == "frozen" else 192
    config = GPT2Config(vocab_size=VOCABULARY_SIZE, n_positions=16, n_embd=width, n_layer=2)
    model = GPT2LMHeadModel(config)
    if kind == "frozen":
        model.requires_grad_(False).transformer.h[0].attn.c_proj.requires_grad_(True)
    return model


def train(worker):
    kind, step_count = worker.args[0], int(worker.args[1])
    init_process_group(worker)
    torch.manual_seed(worker.rank)
    model = nn.parallel.DistributedDataParallel(create_model(kind))
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    generator = torch.Generator().manual_seed(worker.rank)
    state = {
        "generator": generator,
        "counts": np.full(1000 + 77 * worker.rank, worker.rank),
        "losses": [],
        "model": model,
        "optimizer": optimizer,
    }
    total_loss = state["total_loss"] = torch.zeros(())
    for _ in worker.steps(state, range(step_count)):
        wait_for_permit(worker)
        optimizer.zero_grad()  # The gradients are still there at the next snapshot.
        output = model(torch.randint(VOCABULARY_SIZE, (1, 4), generator=generator))
        loss = getattr(output, "logits", output).square().mean()
        loss.backward()
        optimizer.step()
        total_loss += loss.detach()
        state["losses"].append(loss.item())
        worker.emit(f"{total_loss.item().hex()}\n".encode())
