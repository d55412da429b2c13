"""A bigram model reads an endless, packed mix of compressed corpora, and evaluates periodically."""

# workers = 2

import numpy as np

import stepmark


def tokenize(record):
    return record["text"].encode()


def train(worker):
    corpora = [stepmark.JsonlDataset(f"data/{name}") for name in ("*.zst", "shard-0.jsonl.gz")]
    packed = stepmark.PackedDataset(
        stepmark.MixedDataset(corpora, [3, 1]), 50, tokenize, separator_token=0
    )
    held_out = stepmark.PackedDataset(
        stepmark.ArrowDataset("data/*.arrow"), 50, tokenize, drop_remainder=True
    )
    validation = stepmark.Loader(held_out, 8)
    state = {"counts": np.ones((128, 128))}
    for batch in worker.steps(state, stepmark.Loader(packed, 2, epochs=None, max_steps=40)):
        counts = np.zeros((128, 128))
        np.add.at(counts, (batch.records[:, :-1], batch.records[:, 1:]), 1)
        state["counts"] += worker.all_reduce(counts)
        if batch.step % 3 == 0:
            score = sum(
                float(state["counts"][part.records[:, :-1], part.records[:, 1:]].sum())
                for part in validation.iterate_share(worker)
            )
            worker.emit(f"{batch.step} {batch.epoch} {worker.all_reduce(score)}\n".encode())
