"""A resizable job that emits its record ids, logs a metric and prints a label."""

import argparse
import json
import os
import time

import numpy as np
import stepmark


def generate_records(ids):
    return ids * 7 + 1


def parse_arguments():
    parser = argparse.ArgumentParser()
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--step-seconds", type=float, default=0.02)
    parser.add_argument("--factor", type=int, default=31)
    parser.add_argument("--label", default="job")
    parser.add_argument("--print-steps", type=int, default=20)
    return parser.parse_args()


def train(worker):
    options = parse_arguments()
    dataset = stepmark.GeneratedDataset(generate_records, record_count=1003, shard_count=7, version="1")
    loader = stepmark.Loader(dataset, global_batch_size=24, epochs=None, max_steps=options.steps)
    state = {"total": 0, "weights": np.arange(1000)}
    for batch in worker.steps(state, loader, replicated_keys=["total", "weights"]):
        if path := os.environ.get("TRACE_FILE"):
            with open(path, "a") as trace:
                trace.write(f"{time.time()} {worker.generation} {worker.rank} {batch.step} {os.getpid()}\n")
        time.sleep(options.step_seconds)
        batch_sum = worker.all_reduce(int(batch.records.sum()))
        state["total"] = (state["total"] * options.factor + batch_sum) % 2**40
        state["weights"] ^= state["total"]
        line = {"step": batch.step, "rank": worker.rank, "ids": batch.ids.tolist()}
        line |= {"total": state["total"], "factor": options.factor}
        worker.emit(json.dumps(line).encode() + b"\n")
        worker.log({"total": state["total"], "generation": worker.generation})
        if batch.step % options.print_steps == 0:
            print(f"{options.label}: step {batch.step}")
