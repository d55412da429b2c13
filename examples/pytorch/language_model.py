"""A small Transformer language model, with gradients summed by worker.all_reduce.

stepmark run examples/pytorch/language_model.py:train --workers 3 --dir runs/model -- --steps 300
"""

import argparse

import numpy as np
import torch
from torch import nn
from torch.nn.utils import parameters_to_vector

import stepmark

VOCABULARY_SIZE = 64
SEQUENCE_LENGTH = 16
WIDTH = 32


class LanguageModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, WIDTH)
        nn.init.normal_(self.embedding.weight, std=0.1)
        self.positions = nn.Parameter(torch.zeros(SEQUENCE_LENGTH, WIDTH, dtype=torch.bfloat16))
        self.layer = nn.TransformerEncoderLayer(WIDTH, 2, 2 * WIDTH, dropout=0.1, batch_first=True)
        self.projection = nn.Linear(WIDTH, WIDTH, dtype=torch.bfloat16)
        self.head = nn.Linear(WIDTH, VOCABULARY_SIZE, bias=False)
        self.head.weight = self.embedding.weight
        mask = nn.Transformer.generate_square_subsequent_mask(SEQUENCE_LENGTH)
        self.register_buffer("mask", mask, persistent=False)

    def forward(self, tokens):
        hidden = self.layer(self.embedding(tokens) + self.positions, self.mask, is_causal=True)
        return self.head(self.projection(hidden.bfloat16()).float())


def generate_sequences(ids):
    """Each record counts upwards with its own start and stride."""
    starts, strides = ids[:, None], 1 + ids[:, None] % 5
    return (starts + strides * np.arange(SEQUENCE_LENGTH + 1)) % VOCABULARY_SIZE


def sum_gradients(worker, parameters):
    """One all-reduce in float32 for all parameters."""
    total = worker.all_reduce(parameters_to_vector(p.grad.float() for p in parameters))
    gradients = total.split([parameter.numel() for parameter in parameters])
    for parameter, gradient in zip(parameters, gradients, strict=True):
        parameter.grad.copy_(gradient.view_as(parameter))


def train(worker: stepmark.Worker) -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--steps", type=int, default=300)
    step_count = parser.parse_args(worker.args).steps

    torch.manual_seed(0)  # The same initial weights on every rank.
    model = LanguageModel()
    torch.manual_seed(1 + worker.rank)  # Different dropout masks.
    optimizer = torch.optim.Adam(model.parameters(), lr=3e-3)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, step_count)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    dataset = stepmark.GeneratedDataset(generate_sequences, record_count=10**7, shard_count=100)
    loader = stepmark.Loader(dataset, global_batch_size=24, seed=7, max_steps=step_count)

    for batch in worker.steps(state, loader, replicated_keys=list(state)):
        tokens = torch.tensor(batch.records)
        logits = model(tokens[:, :-1])
        loss = nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())
        optimizer.zero_grad()
        (loss / worker.world_size).backward()
        sum_gradients(worker, list(model.parameters()))
        optimizer.step()
        scheduler.step()
        worker.emit(f"step {batch.step} loss {loss.item()}\n".encode())
