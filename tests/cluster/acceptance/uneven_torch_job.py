"""DDP or FSDP2 with a fixed amount of CPU work in each layer. The ranks take turns to be slowest.

Each step appends its rank, its seconds and its observations of the gate to `steps`.
"""

import json
import os
import time
from collections import Counter
from pathlib import Path

import numpy as np
import torch
import xxhash
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import stepmark
from stepmark.integrations.torch import init_process_group
from stepmark.worker.worker import get_session

CONTROL = Path(os.environ["CONTROL_DIRECTORY"])
SETTINGS = json.loads((CONTROL / "settings.json").read_text())
WIDTH = 256
LAYER_COUNT = 3
MATRIX = torch.ones(WIDTH, WIDTH)
if "lease_seconds" in SETTINGS:
    from stepmark.worker import waits

    waits.LEASE_SECONDS = SETTINGS["lease_seconds"]


class Layer(torch.nn.Linear):
    def forward(self, inputs, run_work):
        run_work()
        outputs = super().forward(inputs).tanh()
        outputs.register_hook(lambda _: run_work())
        return outputs + 0  # FSDP2's hook then gathers the parameters before that work.


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = torch.nn.ModuleList(Layer(WIDTH, WIDTH) for _ in range(LAYER_COUNT))

    def forward(self, inputs, run_work):
        for layer in self.layers:
            inputs = layer(inputs, run_work)
        return inputs.square().mean()


def create_model():
    torch.manual_seed(0)
    model = Model()
    if SETTINGS["kind"] == "ddp":
        return DistributedDataParallel(model, bucket_cap_mb=0.2)  # One bucket for each layer.
    for layer in model.layers:
        fully_shard(layer)
    return fully_shard(model)


def run_step(worker, state, step):
    session, counts, start_time = get_session(worker), Counter(), time.perf_counter()
    product_counts = SETTINGS["product_counts"]

    def run_work():
        for _ in range(product_counts[(worker.rank + step) % len(product_counts)]):
            MATRIX @ MATRIX
            if SETTINGS.get("observes_gate"):
                counts["open" if session.gate.get_open_seconds() > 0 else "closed"] += 1

    generator = torch.Generator().manual_seed(step * worker.world_size + worker.rank)
    loss = state["model"](torch.randn(4, WIDTH, generator=generator), run_work)
    loss.backward()
    state["optimizer"].step()
    state["optimizer"].zero_grad()
    state["table"] += np.uint64(xxhash.xxh3_64_intdigest(loss.item().hex().encode()))
    worker.emit(xxhash.xxh3_64_hexdigest(state["table"]).encode() + b"\n")
    if SETTINGS.get("observes_gate"):
        counts["idle_seconds"] = session.timer.totals.idle_seconds
    with (CONTROL / "steps").open("a") as file:
        file.write(json.dumps([worker.rank, time.perf_counter() - start_time, counts]) + "\n")


def control_checkpoint(worker, step):
    """However slow the upload is, the end of the job must not precede its first bytes."""
    session = get_session(worker)
    if step == 2:
        session.wait_until(session.machine.has_unused_permit)
        worker.request_checkpoint()
    while step == 6 and not (CONTROL / "has-gated-bytes").exists():
        time.sleep(0.01)


def train(worker):
    torch.set_num_threads(SETTINGS.get("thread_count", 1))
    init_process_group(worker)
    model = create_model()
    table = np.random.default_rng(worker.rank).bytes(SETTINGS["table_bytes"])
    state = {
        "model": model,
        "optimizer": torch.optim.SGD(model.parameters(), lr=0.1),
        "table": np.frombuffer(table, np.uint64).copy(),
    }
    del table
    record_count = worker.world_size * SETTINGS["step_count"]
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=record_count)
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1)):
        run_step(worker, state, batch.step)
        if SETTINGS.get("requests_checkpoint") and worker.rank == 0:
            control_checkpoint(worker, batch.step)
