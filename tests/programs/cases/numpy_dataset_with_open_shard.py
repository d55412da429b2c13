"""A dataset keeps its current shard open, and is read by the prefetch thread."""

# changed_names = ["dataset.file"]

import json
from pathlib import Path

import numpy as np
from project.regression import compute_gradient, emit_values

import stepmark


class Shards:
    def __init__(self):
        self.shard_index = 0
        self.file = Path("data/shard-0.jsonl").open()  # noqa: SIM115

    def get_shard_sizes(self):
        return [32] * 4

    def get_fingerprint(self):
        return "shards 1"

    def read_record(self, record_id):
        if record_id // 32 != self.shard_index:
            self.shard_index = record_id // 32
            self.file = Path(f"data/shard-{self.shard_index}.jsonl").open()  # noqa: SIM115
        self.file.seek(0)
        record = json.loads(self.file.readlines()[record_id % 32])
        return [*record["features"], record["label"]]

    def read_records(self, ids):
        return np.array([self.read_record(record_id) for record_id in ids.tolist()])


def train(worker):
    state = {"weights": np.zeros(4)}
    dataset = Shards()
    for batch in worker.steps(state, stepmark.Loader(dataset, 2, shuffle=False)):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        emit_values(worker, batch.step, loss)
