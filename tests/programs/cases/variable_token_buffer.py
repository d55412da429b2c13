"""Tokens that do not fill a sequence stay in a local list for the next step."""

# changed_names = ["token_buffer"]

import numpy as np
from project.regression import emit_values

import stepmark


def train(worker):
    state = {"sums": np.zeros(64, np.int64)}
    token_buffer = []
    for batch in worker.steps(state, stepmark.Loader(stepmark.JsonlDataset("data/*.jsonl"), 4)):
        for record in batch.records:
            token_buffer.extend(record["text"].encode())
        while len(token_buffer) >= 64:
            sequence, token_buffer = token_buffer[:64], token_buffer[64:]
            state["sums"] += sequence
        emit_values(worker, batch.step, batch.ids)
