"""Logs a known value and a clock reading in each step, and emits a line between the two calls."""

import os
import signal
import time
from pathlib import Path

import numpy as np

import stepmark
from stepmark.worker.worker import get_session

KILL_STEP = 14


def train(worker):
    marker = Path(os.environ.get("KILL_MARKER", "/"))
    dataset = stepmark.GeneratedDataset(np.copy, record_count=160, version="1")
    loader = stepmark.Loader(dataset, global_batch_size=4, shuffle=False)
    for batch in worker.steps({}, loader):
        worker.log({"loss": np.float32(batch.step / 4), "records": len(batch.ids)})
        worker.emit(b"%d\n" % batch.step)
        worker.log({"clock": time.time_ns() % (1 + os.getpid())})
        if (batch.step, worker.rank) == (KILL_STEP, 1) and not marker.exists():
            session = get_session(worker)
            session.wait_until(session.machine.is_resolved)
            marker.touch()
            os.kill(os.getpid(), signal.SIGKILL)
