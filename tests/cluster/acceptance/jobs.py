"""Jobs for the acceptance tests, written as a user would write them.

Settings that affect results are the JSON file `settings.json` in the control directory. Other
files there hold the job at named points and record what it executed; see support.Control.
"""

import json
import logging
import os
import random
import time
from pathlib import Path

import numpy as np
import xxhash

import stepmark
from stepmark.worker.machine import WorkerPhase
from stepmark.worker.worker import get_session

CONTROL = Path(os.environ["CONTROL_DIRECTORY"])
SETTINGS = json.loads((CONTROL / "settings.json").read_text())
MODEL = {"weights": np.zeros(64, np.float32)}


def append_line(name, *fields):
    with (CONTROL / name).open("a") as file:
        file.write(json.dumps(fields) + "\n")


def pass_gate(worker, name):
    gate = CONTROL / f"gate-{name}"
    if gate.exists():
        if name.startswith("step-") and not (CONTROL / "upload-is-stalled").exists():
            # With the permit at hand, the next multiple of --checkpoint-steps is never skipped.
            session = get_session(worker)
            if session.machine.phase is not WorkerPhase.REFERENCE:  # The commit waits for it.
                session.wait_until(session.machine.has_unused_permit)
        append_line("arrivals", name, worker.rank, worker.generation, os.getpid())
        if (CONTROL / "expects-stop").exists():
            get_session(worker).wait_until(lambda d: d.permit and d.permit.hold)
            append_line("stop_requests", worker.rank)
        while gate.exists():
            time.sleep(0.01)


def compute_gradient(rank, step):
    """Magnitudes differ so much that a float32 sum depends on the order of its terms."""
    rng = np.random.default_rng([rank, step])
    return (rng.standard_normal(64) * 10.0 ** rng.integers(-4, 5, 64)).astype(np.float32)


class Counter:
    """Lets a test hold a rank in the middle of a restore."""

    def __init__(self, worker):
        self.value = 0
        self._worker = worker

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, values):
        pass_gate(self._worker, "restore")
        self.value = values["value"]


def create_loader():
    if pattern := SETTINGS.get("pattern"):
        dataset = stepmark.JsonlDataset(pattern)
    else:
        sizes = SETTINGS.get("shard_sizes", [0, 1, 97, 0, 3, 17])
        dataset = stepmark.GeneratedDataset(lambda ids: 3 * ids, shard_sizes=sizes)
    return stepmark.Loader(
        dataset,
        batch_size=SETTINGS.get("batch_size", 4),
        seed=SETTINGS.get("seed", 7),
        prefetch=8,
        epochs=SETTINGS.get("epochs", 3),
    )


def train(worker):
    state = {
        "model": MODEL,
        "rng": np.random.default_rng(worker.rank),
        "counter": Counter(worker),
        "history": np.empty(0, np.int64),
    }
    random.seed(worker.rank)
    np.random.seed(worker.rank)
    loader = create_loader()
    for batch in worker.steps(state, loader):
        append_line("executed", worker.generation, worker.rank, batch.step)
        values = [r["value"] for r in batch.records] if "pattern" in SETTINGS else batch.records
        assert list(values) == list(3 * batch.ids)
        # A global draw during a read ends the prefetch until that batch's step.
        while (
            batch.step <= SETTINGS.get("wait_for_prefetch_at", -1) and loader.prefetched_count < 8
        ):
            time.sleep(0.01)
        noise = state["rng"].random() + random.random() + np.random.random()
        MODEL["weights"] *= np.float32(0.5 + noise / 8)
        pass_gate(worker, f"step-{batch.step}")
        gradient = compute_gradient(worker.rank, batch.step) * np.float32(1 + sum(values) % 7)
        MODEL["weights"] -= worker.all_reduce(gradient)
        state["history"] = np.concatenate([state["history"], batch.ids])
        state["counter"].value += 1
        if [worker.rank, batch.step] == SETTINGS.get("grow_at"):
            state["large"] = np.random.default_rng(0).bytes(16 << 20)
        if batch.step == SETTINGS.get("wait_for_prefetch_at"):
            append_line("prefetched", worker.rank, loader.prefetched_count)
        if (CONTROL / f"raise-{worker.rank}-{batch.step}").exists():
            raise ValueError("injected error")
        if (CONTROL / f"unsupported-{worker.rank}-{batch.step}").exists():
            state["model"]["handle"] = [object()]
        digest = xxhash.xxh3_64_hexdigest(MODEL["weights"].tobytes() + state["history"].tobytes())
        entry = [worker.rank, batch.step, batch.epoch, batch.ids.tolist(), digest]
        worker.emit(json.dumps([*entry, state["counter"].value]).encode() + b"\n")
        if (CONTROL / "slow").exists():
            time.sleep(0.05)
    pass_gate(worker, "end")
    print("completed", state["counter"].value)


def create_counting_loader(worker, step_count):
    dataset = stepmark.GeneratedDataset(
        lambda ids: ids, record_count=worker.world_size * step_count
    )
    return stepmark.Loader(dataset, batch_size=1)


def omit_state(worker):
    """A collective's input depends on the process's environment, which no snapshot holds."""
    state = {"large": np.random.default_rng(0).integers(0, 256, 1 << 20, np.uint8)}
    for batch in worker.steps(state, create_counting_loader(worker, 8)):
        pass_gate(worker, f"step-{batch.step}")
        logger = logging.getLogger("unsaved")  # It is neither saved nor checked.
        logger.count = getattr(logger, "count", 0) + worker.rank
        worker.all_reduce(logger.count)
        worker.emit(b"%d\n" % batch.step)


def update_sparsely(worker):
    """Each step changes one byte of 8 MB, and emits 300 kB on rank 0 and nothing on rank 1."""
    state = {"table": np.random.default_rng(worker.rank).integers(0, 256, 8 << 20, np.uint8)}
    for batch in worker.steps(state, create_counting_loader(worker, 12)):
        if worker.rank == 0:  # Rank 1 waits in the exchange.
            pass_gate(worker, f"step-{batch.step}")
        worker.all_reduce(state["table"][:4])
        state["table"][batch.step * 100_000] = batch.step
        worker.emit(np.random.default_rng(batch.step).bytes(0 if worker.rank else 300_000))


def use_interface(worker):
    state = [0]
    shared = worker.broadcast({"seed": 5} if worker.rank == 1 else None, root=1)
    for batch in worker.steps(state, create_counting_loader(worker, 100)):
        if batch.step in (2, 3) and worker.rank == 1:
            worker.request_checkpoint()
        gathered = worker.all_gather(worker.rank * 10)
        gradient = compute_gradient(worker.rank, batch.step)
        time.sleep(0.002 * ((worker.rank + batch.step) % worker.world_size))
        total = worker.all_reduce(gradient)
        state[0] += 1
        entry = [
            worker.world_size,
            worker.args,
            shared,
            gathered,
            gradient.tolist(),
            total.tolist(),
        ]
        if batch.step == 6:
            worker.finish()
            worker.finish()
        worker.emit(json.dumps(entry).encode() + b"\n")
    append_line("totals", worker.all_reduce(state[0]))
