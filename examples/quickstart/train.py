import numpy as np

import stepmark


def train(worker: stepmark.Worker) -> None:
    state = {"weights": np.zeros(16)}
    dataset = stepmark.JsonlDataset("data/*.jsonl")
    loader = stepmark.Loader(dataset, global_batch_size=240, seed=7, epochs=50)

    # restores `state` before the first batch
    for batch in worker.steps(state, loader, replicated_keys=["weights"]):
        features = np.array([record["x"] for record in batch.records]).reshape(-1, 16)
        labels = np.array([record["y"] for record in batch.records])
        errors = 1 / (1 + np.exp(-features @ state["weights"])) - labels
        state["weights"] -= 1e-5 * worker.all_reduce(errors @ features)

        if batch.step % 1000 == 0:
            squared_error = worker.all_reduce(errors @ errors) / worker.all_reduce(len(errors))
            if worker.rank == 0:  # output appears exactly once, whatever fails
                worker.emit(f"step {batch.step}: squared error {squared_error}\n".encode())
