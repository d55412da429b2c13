"""Jobs for the commands `records` and `audit`. Each emits what it has applied."""

import json
import os
import signal
from pathlib import Path

import stepmark


def emit_records(worker):
    pattern, seed, max_steps = worker.args[0], int(os.environ["SEED"]), int(os.environ["STEPS"])
    dataset = stepmark.JsonlDataset(pattern)
    loader = stepmark.Loader(
        dataset, global_batch_size=12, seed=seed, epochs=3, max_steps=max_steps
    )
    marker = Path(pattern).with_name("killed")
    for batch in worker.steps({}, loader):
        for record_id, record in zip(batch.ids.tolist(), batch.records, strict=True):
            row = {"step": batch.step, "rank": worker.rank, "id": record_id, "epoch": batch.epoch}
            worker.emit(f"{json.dumps(row | record)}\n".encode())
        if (batch.step, worker.rank) == (7, 1) and not marker.exists():
            marker.touch()
            os.kill(os.getpid(), signal.SIGKILL)


def emit_tokens(worker):
    documents = stepmark.GeneratedDataset(list, record_count=100)
    packed = stepmark.PackedDataset(documents, 6, lambda number: [int(number)] * 4)
    loader = stepmark.Loader(packed, global_batch_size=4, epochs=None, max_steps=12)
    for batch in worker.steps({}, loader):
        worker.emit(f"{json.dumps([batch.step, batch.records.ravel().tolist()])}\n".encode())


def count_steps(worker):
    for _ in worker.steps({}, range(2)):
        pass
