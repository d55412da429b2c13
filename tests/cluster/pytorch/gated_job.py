"""Runs another job unchanged, but checkpoints and blocks at chosen steps, for a test's faults.

GATED_JOB is JSON with `target`, `directory`, `gates` and `max_steps`. For a gate [step, rank], a
checkpoint of that step is taken. The rank then blocks GATE_DELAY steps later, the first time only.
"""

import atexit
import functools
import gc
import json
import os
import runpy
import time
from pathlib import Path

import stepmark
from stepmark.worker.worker import get_session

# By default, collections take a third of the import time of PyTorch, and as much again at exit.
DEFAULT_GC_THRESHOLDS = gc.get_threshold()
gc.set_threshold(1_000_000)
atexit.register(gc.freeze)

GATE_DELAY = 2
SETTINGS = json.loads(os.environ["GATED_JOB"])
DIRECTORY = Path(SETTINGS["directory"])
GATES = dict(SETTINGS["gates"])
if SETTINGS["max_steps"]:
    stepmark.Loader = functools.partial(stepmark.Loader, max_steps=SETTINGS["max_steps"])
LOCATION, _, NAME = SETTINGS["target"].rpartition(":")
FUNCTION = runpy.run_path(LOCATION)[NAME]


def iterate_with_gates(worker, batches):
    gc.set_threshold(*DEFAULT_GC_THRESHOLDS)
    session = get_session(worker)
    for batch in batches:
        if batch.step + 1 in GATES:
            session.wait_until(session.machine.has_unused_permit)
            worker.request_checkpoint()
        marker = DIRECTORY / f"gate-{batch.step - GATE_DELAY}"
        if GATES.get(batch.step - GATE_DELAY) == worker.rank and not marker.exists():
            marker.touch()
            while not (DIRECTORY / "open").exists():
                time.sleep(0.1)
        yield batch


def train(worker):
    with (DIRECTORY / f"pids-{worker.rank}").open("a") as pids:
        print(os.getpid(), file=pids)
    steps = worker.steps

    def start_gated_steps(state, loader, process_local=(), **options):
        batches = steps(state, loader, process_local=[*process_local, "generator"], **options)
        return iterate_with_gates(worker, batches)

    worker.steps = start_gated_steps
    FUNCTION(worker)
