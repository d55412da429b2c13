"""Three ranks pack two epochs of a WebDataset, and run out of documents in different steps."""

# workers = 3

import numpy as np

import stepmark


def count_tokens(record_id):
    return 200 if record_id == 7 else 1 + record_id % 5


def tokenize(record):
    return [int(record["cls"])] * count_tokens(int(record["cls"]))


def train(worker):
    packed = stepmark.PackedDataset(stepmark.TarDataset("data/*.tar"), 7, tokenize, pad_token=128)
    state = {"counts": np.zeros(129, int)}
    for batch in worker.steps(state, stepmark.Loader(packed, 2, epochs=2)):
        state["counts"] += worker.all_reduce(np.bincount(batch.records.ravel(), minlength=129))
        worker.emit(f"{batch.epoch} {batch.records.tolist()}\n".encode())
    assert state["counts"][:128].tolist() == [2 * count_tokens(index) for index in range(128)]
