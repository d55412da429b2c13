"""A job that shows how much an upload delays a step, with the worker's core protected or not.

    taskset -c 0 stepmark node journal/experiments/core_isolation.py:train ... -- STEPS [MODE...]

Modes: `pin` moves the worker to core 1, `nice` gives it nice -20, `realtime` gives it SCHED_RR.
The last two need root. Use taskset only with `pin`. Each rank prints one JSON line for each step.
"""

import hashlib
import json
import os
import time
from pathlib import Path

import numpy as np

import stepmark

HASH_BLOCK = bytes(256 << 10)
HASH_ROUNDS = 3500


def read_clocks():
    run_queue_seconds = int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    return np.array([time.time(), time.thread_time(), run_queue_seconds])


def train(worker):
    step_count, *modes = worker.args
    if "pin" in modes:
        os.sched_setaffinity(0, {1})
    if "nice" in modes:
        os.setpriority(os.PRIO_PROCESS, 0, -20)
    if "realtime" in modes:
        os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(1))
    state = {"words": np.random.default_rng(worker.rank).bit_generator.random_raw(50_000_000)}
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=10**7)
    gradient = np.ones(250_000, np.float32)
    for batch in worker.steps(state, stepmark.Loader(dataset, 8, max_steps=int(step_count))):
        start, hasher = read_clocks(), hashlib.md5()
        for _ in range(HASH_ROUNDS):
            hasher.update(HASH_BLOCK)
        state["words"] ^= np.uint64(batch.step + 1)
        durations = dict(zip(("wall", "cpu", "run_queue"), read_clocks() - start, strict=True))
        worker.all_reduce(gradient)
        print(json.dumps({"step": batch.step, "start": start[0], "end": time.time(), **durations}))
