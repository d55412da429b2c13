"""The audited job. It logs what it restores and applies, and obeys the recorder's control files."""

import ctypes
import json
import os
import random
import secrets
import time
from contextlib import contextmanager
from pathlib import Path

import msgspec
import numpy as np

import stepmark
from tests.audit import computation
from tests.audit.history import EventLog
from tests.audit.scenario import EPOCH_COUNT, Workload

THROTTLE_SECONDS = 12.0
"""Divided by the remaining steps, the delay of each step past the recorder's step limit."""
SLOW_RANK_FACTOR = 1.6
PROCESS_ID = secrets.token_hex(4)


def create_loader(workload, directory, batch_size, allow_s3=False):
    pattern, options = str(directory / "data" / "*.jsonl"), None
    if allow_s3 and workload.uses_s3:
        pattern, options = json.loads((directory / "s3.json").read_text())
    dataset = stepmark.JsonlDataset(pattern, storage_options=options)
    return stepmark.Loader(dataset, batch_size, workload.seed, EPOCH_COUNT, shuffle_blocks=2)


def describe_state(state):
    return {
        "step": state["step"],
        "digest": computation.compute_state_digest(state),
        "generations": state["generations"][: state["step"]].tolist(),
    }


def prepare_without_network(worker, workload, directory, state):
    return create_loader(workload, directory, workload.batch_size, allow_s3=True), lambda _: b""


def train(worker, prepare=prepare_without_network):
    """prepare returns the loader, and a function that trains on records and returns output."""
    directory = Path(worker.args[0])
    workload = msgspec.json.decode((directory / "workload.json").read_bytes(), type=Workload)
    # The offset keeps the generations of a job from an archive apart from those of its source.
    generation = worker.generation + int((directory / "generation_offset").read_text())
    log = EventLog(directory / "workers.jsonl", generation=generation, rank=worker.rank)
    log.append(
        "enter",
        process=PROCESS_ID,
        pid=os.getpid(),
        agent_pid=os.getppid(),
        string_hash=hash("stepmark"),
    )
    state = computation.create_state(workload, worker.rank)
    # The generation that computed each step. It affects neither the digest nor the output.
    state["generations"] = np.zeros(workload.step_count, np.int64)
    loader, train_network = prepare(worker, workload, directory, state)
    batches = worker.steps(state, loader, unverified_keys=["generations"])
    log.append("restore", **describe_state(state))
    for batch in batches:
        with _write_early(workload, worker.rank, generation, batch.step, state):
            _delay_step(directory, workload, worker.rank, batch.step)
        if json.loads((directory / "failing_step").read_text()) == [worker.rank, batch.step]:
            raise RuntimeError("an exception that the audit injects at each attempt")
        records = batch.records or []
        gradient = computation.compute_gradient(state, records)
        _run_requested_fault(directory / f"request-{worker.rank}", log)
        worker.emit(train_network(records))
        total = worker.all_reduce(gradient)
        worker.emit(computation.apply_total(workload, worker.rank, state, total))
        state["generations"][batch.step] = generation
        digest = computation.compute_state_digest(state)
        ids = [record["id"] for record in records]
        log.append("apply", step=batch.step, epoch=batch.epoch, ids=ids, digest=digest)
    log.append("return", **describe_state(state))


@contextmanager
def _write_early(workload, rank, generation, step, state):
    """Negate values during the wait only, so that a snapshot with them differs from the model."""
    rng = random.Random(f"early {workload.seed} {generation} {step}")
    is_largest = workload.state_bytes[rank] == max(workload.state_bytes)
    is_early = is_largest and rng.random() < workload.early_write_probability
    values = state["weights"][-20_000:][: 10_000 * is_early]
    np.negative(values, out=values)
    yield
    np.negative(values, out=values)


def _delay_step(directory, workload, rank, step):
    """Past the step limit, keep the job from ending before the fault schedule does."""
    step_count = workload.step_count

    def is_past_limit():
        return step >= int((directory / "step_limit").read_text())

    seconds = min(1.0, THROTTLE_SECONDS / (step_count - step)) * is_past_limit()
    factor = SLOW_RANK_FACTOR if rank == workload.slow_rank else 1.0
    time.sleep(factor * max(seconds, workload.step_seconds))
    while step == step_count - 1 and is_past_limit():
        time.sleep(0.01)


def _run_requested_fault(path, log):
    claimed_path = path.with_name(f"claimed-{os.getpid()}")
    try:
        path.rename(claimed_path)
    except FileNotFoundError:
        return
    kind, seconds = json.loads(claimed_path.read_text())
    log.append("user_fault", mode=kind, seconds=seconds)
    if kind == "raise":
        raise RuntimeError("an exception that the audit injected")
    if kind == "hold_gil":
        ctypes.PyDLL(None).sleep(round(seconds))
    else:
        time.sleep(seconds)
