"""Jobs whose input the tests change between launches."""

import json
import random

from jobs import CONTROL, SETTINGS, pass_gate

import stepmark


def emit_records(worker):
    loader = stepmark.Loader(stepmark.JsonlDataset(CONTROL / "*.jsonl"), **SETTINGS)
    for batch in worker.steps({}, loader):
        pass_gate(worker, f"step-{batch.step}")
        for record in batch.records:
            worker.emit(json.dumps([batch.step, batch.epoch, record["id"]]).encode() + b"\n")


def evaluate_mix(worker):
    dataset = stepmark.GeneratedDataset(lambda ids: ids.tolist(), record_count=20)
    for _ in worker.steps({}, range(SETTINGS["first"], SETTINGS["end"])):
        [batch] = stepmark.Loader(stepmark.MixedDataset([dataset] * 2, [1, 1]), 40)
        worker.emit(json.dumps(batch.records).encode() + b"\n")


def seed_before_first_batch(worker):
    steps = worker.steps({}, range(SETTINGS["end"]))
    random.seed(5)
    for _ in steps:
        worker.emit(f"{random.random()}\n".encode())


def reset_state_before_first_batch(worker):
    steps = worker.steps(state := {"total": 0}, range(SETTINGS["end"]))
    state["total"] = 10
    for _ in steps:
        state["total"] += 1
        worker.emit(f"{state['total']}\n".encode())
