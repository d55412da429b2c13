"""Jobs for test_phases.py. The argument is JSON with the settings."""

import json
import os
import random
import signal
import sys
from pathlib import Path

import numpy as np

import stepmark
from stepmark.worker.worker import get_session


def kill_once(worker, name, committed_step):
    """Kill rank 1 once that checkpoint has committed, and record where its process had started."""
    settings = json.loads(sys.argv[1])
    marker = Path(settings["directory"]) / f"killed-{name}"
    if name not in settings.get("kills", ()) or worker.rank == 0 or marker.exists():
        return
    session = get_session(worker)
    for snapshot in (session.machine.pending, session.machine.uploading):
        if snapshot and snapshot.step == committed_step:
            session.wait_until(lambda d, attempt=snapshot.attempt: d.committed_attempt == attempt)
    marker.write_text(str(session.assignment.start_step))
    os.kill(os.getpid(), signal.SIGKILL)


def train(worker):
    """Phase 0 stops early after 6 steps, phase 1 has 4, and phase 2 has `last_steps`."""
    settings = json.loads(sys.argv[1])
    random.seed(worker.rank)
    weights = np.zeros(3)
    first = {"weights": weights, "count": 0}
    for step in worker.steps(first, range(settings.get("first_steps", 99)), last_phase=False):
        kill_once(worker, f"first-{step}", 3)
        noise = worker.all_reduce(random.random())
        weights += noise * step
        first["count"] += 1
        worker.emit(b"first %d\n" % step)
        if step == 5:
            worker.finish()
    kill_once(worker, "between", 3)
    scale = worker.all_reduce(float(weights.sum()) * random.random()) / first["count"]
    weights *= 0.5
    second = {"momentum": np.zeros(3), "weights": weights}
    for step in worker.steps(second, range(10, 14), last_phase=False):
        kill_once(worker, f"second-{step}", 6)
        noise = worker.all_reduce(random.random())
        second["momentum"] = second["momentum"] * 0.5 + noise * step
        weights += scale * second["momentum"]
        worker.emit(b"second %d\n" % step)
    third = {"total": float(second["momentum"][0])}
    for step in worker.steps(third, range(settings.get("last_steps", 5))):
        kill_once(worker, f"third-{step}", 12)
        third["total"] += float(weights[0]) * worker.all_reduce(random.random())
        worker.emit(b"third %d\n" % step)


def misuse_phases(worker):
    case = json.loads(sys.argv[1])["case"]
    total = 0
    for step in worker.steps({}, range(2), last_phase=False):
        loss = step / 2
        total += case == "changed variable"
    if case == "step local":
        print(f"{loss:.2f}")
    if case == "no last phase":
        return
    rate = os.getpid()  # noqa: F841
    for _ in worker.steps({}, range(0 if case == "empty last phase" else 2)):
        pass


def pack_in_phases(worker):
    settings = json.loads(sys.argv[1])
    documents = stepmark.GeneratedDataset(lambda ids: [[1]] * len(ids), record_count=4, version="1")
    packed = stepmark.PackedDataset(documents, 1, pad_token=0)
    loader = stepmark.Loader(packed, global_batch_size=2, epochs=settings["epochs"])
    for batch in worker.steps({}, loader, last_phase=settings["is_last"]):
        assert len(batch.records)
    if not settings["is_last"]:
        for _ in worker.steps({}, range(2)):
            pass


def pack_uneven_documents(worker):
    """The second stream ends after one step of each epoch, and the first after eight."""
    documents = stepmark.GeneratedDataset(
        lambda ids: [[1] * (8 - 7 * index) for index in ids.tolist()], record_count=2, version="1"
    )
    packed, epochs = (
        stepmark.PackedDataset(documents, 1, pad_token=0),
        json.loads(sys.argv[1])["epochs"],
    )
    loader = stepmark.Loader(packed, global_batch_size=2, shuffle=False, epochs=epochs)
    for batch in worker.steps({}, loader):
        worker.emit(b"%d" % len(batch.records))
