"""A NumPy job that any divisor of 12 workers can continue. The environment controls its faults."""

import os
import signal
from pathlib import Path

import numpy as np

import stepmark

RECORD_COUNT, BATCH_SIZE, EPOCHS, ROW_COUNT = 240, 12, 2, 120_000


class Numbers:
    def get_shard_sizes(self):
        return [200, 0, RECORD_COUNT - 200]

    def get_fingerprint(self):
        return "numbers"

    def read_records(self, ids):
        return ids.tolist()


def create_loader():
    return stepmark.Loader(Numbers(), global_batch_size=BATCH_SIZE, seed=3, epochs=EPOCHS)


def create_state(rank, world_size):
    rows = np.arange(ROW_COUNT * 8, dtype=np.int64).reshape(ROW_COUNT, 8) * 2_654_435_761
    return {
        "total": np.zeros(RECORD_COUNT, np.int64),
        "weights": np.random.default_rng(0).random(200_000, np.float32),
        "table": np.split(rows, world_size)[rank].copy(),
    }


def compute_gradients(state, step, ids):
    """The sum of the first is exact, and that of the second depends on the worker count."""
    counts = np.bincount(ids, minlength=RECORD_COUNT) * (step + 1)
    return [counts, np.sin(state["weights"][:64] * np.float32(sum(ids)))]


def apply_gradients(state, counts, gradient):
    state["total"] += counts
    state["weights"][:64] -= np.float32(0.01) * gradient
    state["table"] *= 3
    state["table"] += counts @ np.arange(RECORD_COUNT)


def kill_once(name):
    """Kill this worker if the test has created the file."""
    path = Path(os.environ["CONTROL_DIRECTORY"]) / name
    if path.exists():
        path.unlink()
        os.kill(os.getpid(), signal.SIGKILL)


def train(worker):
    def read_table(old):
        kill_once(f"kill-resharding-{worker.rank}")
        size, old_size = ROW_COUNT // worker.world_size, ROW_COUNT // len(old)
        start, end = worker.rank * size, (worker.rank + 1) * size
        return np.concatenate(
            [
                old.read_rows(rank, max(0, start - rank * old_size), end - rank * old_size)
                for rank in range(start // old_size, -(-end // old_size))
            ]
        )

    state = create_state(worker.rank, worker.world_size)
    replicated_keys = os.environ.get("REPLICATED_KEYS", "total,weights").split(",")
    for batch in worker.steps(
        state, create_loader(), replicated_keys=replicated_keys, reshard={"table": read_table}
    ):
        kill_once(f"kill-step-{batch.step}-{worker.rank}")
        ids = batch.ids.tolist()
        counts, gradient = compute_gradients(state, batch.step, ids)
        apply_gradients(state, worker.all_reduce(counts), sum(worker.all_gather(gradient)))
        worker.emit(f"{batch.step} {worker.rank} {' '.join(map(str, ids))}\n".encode())
        if str(batch.step + 1) in os.environ.get("FINAL_STEPS", "").split(","):
            worker.finish()
