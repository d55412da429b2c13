"""The audited job. It logs what it restores and applies, and reads the recorder's control files."""

import ctypes
import json
import os
import random
import secrets
import socket
import time
from collections import deque
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import numpy as np

from stepmark import DataError
from tests.audit import computation, inputs
from tests.audit.history import LOG_NAMES, EventLog
from tests.audit.probes import DIRECTORY_VARIABLE
from tests.audit.scenario import read_scenario

THROTTLE_SECONDS = 12.0
"""Divided by the remaining steps, the delay of each step past the recorder's step limit."""
SLOW_RANK_FACTOR = 1.6
SLOW_MACHINE_SECONDS = 1.5
PROCESS_ID = secrets.token_hex(4)
DRY_RUN_STEPS = 6
"""No early write occurs in a process's first steps, so that the background copy is enabled."""
RECENT_ID_COUNT = 20
RARE_READ_STEPS = 17


def create_job_directory(scenario, directory, step_limit):
    """Write the dataset, the settings, the control files and the empty logs."""
    directory.mkdir(parents=True, exist_ok=True)
    inputs.write_dataset(scenario.workload, directory / "data")
    (directory / "scenario.json").write_bytes(msgspec.json.encode(scenario))
    controls = {"step_limit": str(step_limit), "generation_offset": "0", "failing_step": "null"}
    for name, text in (dict.fromkeys(LOG_NAMES, "") | controls).items():
        (directory / name).write_text(text)


def describe_state(state):
    return {
        "step": state["step"],
        "digest": computation.compute_state_digest(state),
        "generations": state["generations"][: state["step"]].tolist(),
    }


def prepare_without_network(worker, workload, directory, state):
    return inputs.create_job_loader(workload, directory), lambda _: b""


def train(worker, prepare=prepare_without_network):
    """prepare returns the loader, and a function that trains on records and returns output."""
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    workload = read_scenario(directory / "scenario.json").workload
    # The offset keeps the generations of a job from an archive apart from those of its source.
    generation = worker.generation + int((directory / "generation_offset").read_text())
    log = EventLog(directory / "workers.jsonl", generation=generation, rank=worker.rank)
    log.append(
        "enter",
        process=PROCESS_ID,
        pid=os.getpid(),
        agent=_get_agent_name(),
        string_hash=hash("stepmark"),
    )
    while (directory / "block-setup").exists():
        time.sleep(0.05)
    state = computation.create_state(workload, worker.rank)
    # The generation that computed each step. It affects neither the digest nor the output.
    state["generations"] = np.zeros(workload.step_count, np.int64)
    loader, train_network = prepare(worker, workload, directory, state)
    totals = {"index": 0, "id_sum": 0, "record_count": 0}
    recent_ids, rng = deque(maxlen=RECENT_ID_COUNT), random.Random(worker.rank)
    parity_counts = np.zeros(2, np.int64)
    odd_id_count = parity_counts[1:]
    # The loop uses these through its own variables, so they must be restored in place.
    state["variables"] = [totals, recent_ids, rng, parity_counts]
    local_step_count = 0
    batches = worker.steps(
        state,
        loader,
        unverified_keys=["generations", "variables"],
        process_local=[] if (directory / "undeclared").exists() else ["local_step_count"],
    )
    log.append("restore", **describe_state(state))
    for batch in batches:
        with _write_early(workload, worker.rank, generation, batch.step, state):
            _delay_step(directory, workload, worker.rank, batch.step)
        if json.loads((directory / "failing_step").read_text()) == [worker.rank, batch.step]:
            log.append("exception")
            raise RuntimeError("an exception that the audit injects at each attempt")
        _fail_on_bad_machine(directory / f"bad-{_get_agent_name()}", log)
        local_step_count += 1  # noqa: SIM113 (the fault lose_variable needs a variable)
        records = inputs.list_records(workload, batch)
        gradient = computation.compute_gradient(state, records)
        _run_requested_fault(directory / f"request-{worker.rank}", log)
        worker.emit(train_network(records))
        total = worker.all_reduce(gradient)
        worker.emit(computation.apply_total(workload, worker.rank, state, total))
        state["generations"][batch.step] = generation
        digest = computation.compute_state_digest(state)
        ids = [record["id"] for record in records]
        totals["id_sum"] += sum(ids)
        recent_ids.extend(ids)
        np.add.at(parity_counts, np.array(ids, np.int64) % 2, 1)
        totals["record_count"] += len(ids)
        variables = {
            **totals,
            "draw": rng.random(),
            "recent_ids": list(recent_ids),
            "odd_id_count": None if batch.step % RARE_READ_STEPS else odd_id_count.item(),
        }
        totals["index"] += 1
        log.append(
            "apply", step=batch.step, epoch=batch.epoch, ids=ids, digest=digest, variables=variables
        )
    log.append("return", **describe_state(state))


def _get_agent_name():
    return f"{socket.gethostname()}:{os.getppid()}"


@contextmanager
def _write_early(workload, rank, generation, index, state):
    """Negate values during the wait only, so that a snapshot with them differs from the model."""
    rng = random.Random(f"early {workload.seed} {generation} {index}")
    is_largest = workload.state_bytes[rank] == max(workload.state_bytes)
    is_early = (
        is_largest and index >= DRY_RUN_STEPS and rng.random() < workload.early_write_probability
    )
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
    time.sleep(SLOW_MACHINE_SECONDS * (directory / f"slow-{_get_agent_name()}").exists())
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
        log.append("exception")
        raise RuntimeError("an exception that the audit injected")
    if kind == "hold_gil":
        ctypes.PyDLL(None).sleep(round(seconds))
    else:
        time.sleep(seconds)


def _fail_on_bad_machine(path, log):
    with suppress(FileNotFoundError):
        mode = path.read_text()
        log.append("exception")
        if mode == "crash":
            os._exit(1)
        raise (DataError if mode == "input" else RuntimeError)("the audit broke this machine")
