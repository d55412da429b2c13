"""A tokenization job fills a preallocated buffer, and saves it whenever it is full."""

# changed_names = ["buffer", "token_count"]

import numpy as np
from project.regression import emit_values

import stepmark


def train(worker):
    buffer = np.empty(900, dtype=np.uint16)
    token_count = shard_index = 0
    loader = stepmark.Loader(stepmark.JsonlDataset("data/shard-0.jsonl"), batch_size=1)
    for batch in worker.steps({}, loader):
        tokens = np.frombuffer(batch.records[0]["text"].encode(), np.uint8)
        if token_count + len(tokens) > len(buffer):
            np.save(f"result-{shard_index}.npy", buffer[:token_count])
            shard_index, token_count = shard_index + 1, 0
        buffer[token_count : token_count + len(tokens)] = tokens
        token_count += len(tokens)
        emit_values(worker, len(tokens))
    np.save(f"result-{shard_index}.npy", buffer[:token_count])
