"""Predicts the next byte of compressed text under DDP. It has no code for faults or retries.

stepmark run train.py:train --workers 12 --dir RUN -- 's3://BUCKET/data/*.jsonl.zst' --steps 2000
"""

import argparse

import numpy as np
import torch
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import stepmark
from stepmark.integrations.torch import init_process_group

CONTEXT_BYTES = 8
EXAMPLES_PER_RECORD = 16
EMBEDDING_WIDTH = 32
HIDDEN_WIDTH = 384


def sample_examples(record, rng):
    text = np.frombuffer(record["text"].encode(), np.uint8)
    starts = rng.integers(len(text) - CONTEXT_BYTES, size=(EXAMPLES_PER_RECORD, 1))
    return text[starts + np.arange(CONTEXT_BYTES + 1)].astype(np.int64)


def create_model():
    return nn.Sequential(
        nn.Embedding(128, EMBEDDING_WIDTH),
        nn.Flatten(),
        nn.Linear(CONTEXT_BYTES * EMBEDDING_WIDTH, HIDDEN_WIDTH),
        nn.LayerNorm(HIDDEN_WIDTH),
        nn.ReLU(),
        nn.Dropout(0.1),
        nn.Linear(HIDDEN_WIDTH, 128),
    )


def train(worker):
    parser = argparse.ArgumentParser()
    parser.add_argument("pattern")
    parser.add_argument("--steps", type=int, required=True)
    options = parser.parse_args()
    init_process_group(worker)
    torch.manual_seed(0)
    model = DistributedDataParallel(create_model())
    torch.manual_seed(1 + worker.rank)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, options.steps)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    dataset = stepmark.JsonlDataset(options.pattern)
    loader = stepmark.Loader(
        dataset, 64, seed=7, epochs=None, max_steps=options.steps, transform=sample_examples
    )

    for batch in worker.steps(state, loader):
        examples = torch.tensor(np.array(batch.records, np.int64)).reshape(-1, CONTEXT_BYTES + 1)
        logits = model(examples[:, :-1])
        loss = nn.functional.cross_entropy(logits, examples[:, -1], reduction="sum")
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        scheduler.step()
        mean_loss = loss.item() / max(1, len(examples))
        worker.emit(f"step {batch.step} loss {mean_loss} ids {batch.ids.tolist()}\n".encode())
