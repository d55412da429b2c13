"""A mix of token files and a wrapped Arrow dataset repeats until finish(). Rank 0 evaluates."""

# workers = 2

import numpy as np

import stepmark


class WordLengths:
    def __init__(self, paths):
        self.rows = stepmark.ArrowDataset(paths, ["text"])

    def get_shard_sizes(self):
        return self.rows.get_shard_sizes()

    def get_fingerprint(self):
        return f"word lengths of {self.rows.get_fingerprint()}"

    def read_records(self, ids):
        return [list(map(len, row["text"].split())) for row in self.rows.read_records(ids)]


def train(worker):
    tokens = stepmark.BinaryDataset("data/*.bin", 16, dtype="u2", drop_remainder=True)
    mix = stepmark.MixedDataset([tokens, WordLengths("data/shard-0.arrow")], [1, 2])
    validation = stepmark.Loader(WordLengths("data/shard-1.arrow"), 5)
    state = {"counts": np.zeros(32, int)}
    for batch in worker.steps(state, stepmark.Loader(mix, 4, epochs=None)):
        state["counts"] += worker.all_reduce(
            np.bincount(np.concatenate(batch.records), minlength=32)
        )
        if worker.rank == 0 and batch.step % 4 == 0:
            score = sum(state["counts"][row].sum() for part in validation for row in part.records)
            worker.emit(f"{batch.ids.tolist()} {score}\n".encode())
        if batch.step == 39:
            worker.finish()
