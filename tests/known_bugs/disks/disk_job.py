"""A deterministic job with a large state. The environment selects its size and timing."""

import json
import os
import time

import numpy as np
import stepmark

MODULUS = 1_000_003


def train(worker):
    directory, step_count = os.environ["CONTROL_DIRECTORY"], int(worker.args[0])
    word_count = int(float(os.environ.get("STATE_MB", 4)) * (1 << 17))
    step_seconds, padding = float(os.environ.get("STEP_SECONDS", 0.1)), int(os.environ.get("OUTPUT_PADDING", 0))
    initial = np.random.default_rng(worker.rank).integers(0, 1 << 62, word_count)
    state = {"total": np.zeros(1, np.int64), "weights": initial.copy()}
    source = range(step_count)
    if os.environ.get("DATASET"):
        source = stepmark.Loader(stepmark.JsonlDataset(f"{directory}/shard-*.jsonl"), batch_size=1, epochs=100)
    for batch in worker.steps(state, source):
        step = getattr(batch, "step", batch)
        if not os.path.exists(f"{directory}/seen-{worker.generation}-{worker.rank}"):
            is_exact = bool((state["weights"][::509] == initial[::509] + step).all())
            with open(f"{directory}/seen-{worker.generation}-{worker.rank}", "w") as file:
                json.dump({"time": time.time(), "step": step, "is_exact": is_exact}, file)
        for rank in range(worker.world_size if os.environ.get("ALTERNATE") else 1):
            if (rank == worker.rank or not os.environ.get("ALTERNATE")) and not os.path.exists(f"{directory}/fast"):
                time.sleep(step_seconds)
            worker.all_reduce(1)
        state["weights"][::509] += 1
        contribution = np.array([(int(state["total"][0]) * 31 + step + worker.rank) % MODULUS], np.int64)
        state["total"][0] = worker.all_reduce(contribution)[0] % MODULUS
        worker.emit(f"{worker.rank} {step} {state['total'][0]}{' ' * padding}\n".encode())
        if os.environ.get("PRINT_BYTES"):
            print(f"step {step}".ljust(int(os.environ["PRINT_BYTES"]), "."), flush=True)


def compute_output(worker_count, step_count, padding=0):
    totals = [0]
    for step in range(step_count):
        totals.append(sum((totals[-1] * 31 + step + rank) % MODULUS for rank in range(worker_count)) % MODULUS)
    return "".join(
        f"{rank} {step} {totals[step + 1]}{' ' * padding}\n"
        for rank in range(worker_count)
        for step in range(step_count)
    )
