"""A language model fetches its next batch at the end of each step, and evaluates periodically."""

# changed_names = ["autocast", "best_validation_loss", "inputs", "iteration", "mean_duration", "targets"]  # noqa: E501

import math
import time

import numpy as np
import torch
from project.regression import emit_values
from torch import nn

iteration, best_validation_loss = 0, 1e9


def get_batch(shard_index):
    tokens = np.memmap(f"data/shard-{shard_index}.bin", dtype=np.uint16, mode="r")
    offsets = torch.randint(len(tokens) - 9, (4,))
    windows = torch.stack([torch.from_numpy(tokens[i : i + 9].astype(np.int64)) for i in offsets])
    return windows[:, :-1], windows[:, 1:]


def compute_token_loss(model, inputs, targets):
    return nn.functional.cross_entropy(model(inputs).flatten(0, 1), targets.flatten())


def train(worker):
    global iteration, best_validation_loss
    torch.manual_seed(1337)
    model = nn.Sequential(nn.Embedding(32, 8), nn.Dropout(0.1), nn.Linear(8, 32, bias=False))
    model[0].weight = model[2].weight
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)
    autocast = torch.autocast("cpu", dtype=torch.bfloat16)
    inputs, targets = get_batch(0)
    start_time, mean_duration = time.time(), 0.0
    for _ in worker.steps({"model": model, "optimizer": optimizer}, range(32)):
        optimizer.param_groups[0]["lr"] = 0.01 * (1 + math.cos(math.pi * iteration / 32))
        if iteration % 10 == 0:
            with torch.inference_mode():
                validation_loss = compute_token_loss(model.eval(), *get_batch(1))
            best_validation_loss = min(best_validation_loss, validation_loss)
        with autocast:
            loss = compute_token_loss(model.train(), inputs, targets)
        inputs, targets = get_batch(0)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        mean_duration = 0.9 * mean_duration + 0.1 * (time.time() - start_time)
        start_time = time.time()
        iteration += 1
        print(mean_duration)
        emit_values(worker, iteration, loss, best_validation_loss)
