"""The step after the first held snapshot lasts until the file `waiting` is deleted."""

import os
import time
from pathlib import Path

import stepmark
from stepmark.worker.worker import get_session


def wait_once(directory):
    if not (directory / "waited").exists():
        (directory / "waited").touch()
        (directory / "waiting").touch()
    while (directory / "waiting").exists():
        time.sleep(0.01)


def train(worker):
    state = {"count": 0}
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=1_000_000)
    for _ in worker.steps(state, stepmark.Loader(dataset, batch_size=1, seed=1)):
        if (pending := get_session(worker).machine.pending) and pending.held:
            wait_once(Path(os.environ["CONTROL_DIRECTORY"]))
        time.sleep(0.02)
        state["count"] += 1
