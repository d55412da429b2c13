"""NumPy with a generated dataset, a generator and replicated weights."""

import numpy as np
from common import compute_digest, delay_step

import stepmark


def generate_records(ids):
    return np.sin(ids)


def train(worker):
    dataset = stepmark.GeneratedDataset(
        generate_records, record_count=1003, shard_count=7, version="1"
    )
    loader = stepmark.Loader(dataset, global_batch_size=24, epochs=None, max_steps=200, seed=3)
    state = {"weights": np.zeros(64), "particles": np.zeros(150_000), "losses": []}
    state["generator"] = np.random.default_rng(worker.rank)
    for batch in worker.steps(state, loader, replicated_keys=["weights"]):
        delay_step()
        state["particles"] += state["generator"].normal(size=150_000) * batch.records.sum()
        state["weights"] += worker.all_reduce(state["particles"][:64])
        state["losses"].append(float(state["weights"] @ state["weights"]))
        worker.log({"loss": state["losses"][-1]})
        digest = compute_digest([state["weights"], state["particles"]])
        worker.emit(f"{batch.step} {batch.ids.tolist()} {digest}\n".encode())
