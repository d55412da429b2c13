"""A lockstep job whose output depends on every record and on every state element of every rank.

After each step, repeated ones too, rank 0 appends "STEP UNIX_TIME PROCESS_ID" to $STEP_LOG.
With $IMPORT_TORCH, the import takes as long as that of a PyTorch job.
"""

import argparse
import hashlib
import os
import time

import numpy as np

import stepmark

if os.environ.get("IMPORT_TORCH"):
    import torch  # noqa: F401

COLUMN_COUNT = 8192
ROWS_PER_MEGABYTE = 16
BATCH_SIZE = 8
MULTIPLIER = 6364136223846793005


def generate_records(ids):
    return ids * ids * MULTIPLIER + ids


def train(worker):
    parser = argparse.ArgumentParser()
    parser.add_argument("--steps", type=int, required=True)
    parser.add_argument("--state-mb", type=int, default=16)
    parser.add_argument("--sleep-seconds", type=float, default=0.0, help="in each step")
    parser.add_argument("--sleep-deadline", type=float, default=float("inf"), help="Unix time")
    parser.add_argument("--hash-mb", type=int, default=0, help="CPU work of each step")
    parser.add_argument("--setup-seconds", type=float, default=0.0)
    options = parser.parse_args(worker.args)
    time.sleep(options.setup_seconds)
    size = options.state_mb * ROWS_PER_MEGABYTE * COLUMN_COUNT
    values = np.random.PCG64(worker.rank).random_raw(size).view(np.int64)
    state = {"values": values.reshape(-1, COLUMN_COUNT)}
    record_count = worker.world_size * BATCH_SIZE * options.steps
    dataset = stepmark.GeneratedDataset(generate_records, record_count=record_count)
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=BATCH_SIZE, seed=7)):
        time.sleep(options.sleep_seconds * (time.time() < options.sleep_deadline))
        for _ in range(options.hash_mb):
            hashlib.sha256(state["values"][:ROWS_PER_MEGABYTE])
        state["values"] += (batch.records * (2 * worker.rank + 1)).sum(keepdims=True)
        total = worker.all_reduce(state["values"].sum(axis=0))
        state["values"] *= MULTIPLIER
        state["values"] += total >> 17
        if worker.rank == 0:
            worker.emit(f"{batch.step} {hashlib.sha256(total).hexdigest()[:16]}\n".encode())
            with open(os.environ.get("STEP_LOG", os.devnull), "a") as file:
                file.write(f"{batch.step} {time.time():.4f} {os.getpid()}\n")
