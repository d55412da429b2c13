"""A packed mix of JSON lines, compressed JSON lines and Parquet files."""

import numpy as np
from common import compute_digest, delay_step

import stepmark


def tokenize_record(record):
    return list(record["text"].encode())


def train(worker):
    sources = [
        stepmark.JsonlDataset("../data/*.jsonl"),
        stepmark.JsonlDataset("../data/*.jsonl.gz"),
        stepmark.ParquetDataset("../data/*.parquet"),
    ]
    mix = stepmark.MixedDataset(sources, weights=[3, 1, 2])
    packed = stepmark.PackedDataset(mix, 32, tokenize_record, separator_token=0)
    loader = stepmark.Loader(packed, global_batch_size=8, epochs=None, max_steps=200, seed=5)
    state = {"table": np.random.default_rng(worker.rank).normal(size=150_000)}
    for batch in worker.steps(state, loader):
        delay_step()
        tokens = np.array(batch.records)
        state["table"] = np.sin(state["table"] * 3 + worker.all_reduce(int(tokens.sum())))
        worker.emit(f"{batch.step} {compute_digest([tokens, state['table']])}\n".encode())
