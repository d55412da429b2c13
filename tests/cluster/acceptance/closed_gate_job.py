"""Rank 1 never opens its gate, so the checkpoint of step 3 is still uploading in step 5."""

import os
import signal
from functools import partial

import numpy as np
import xxhash
from jobs import CONTROL, append_line, create_counting_loader

from stepmark.protocol.worker import ProgressMessage
from stepmark.worker import waits
from stepmark.worker.worker import get_session

LONG_STEP_SECONDS = 1e7


def wait_for_test(worker):
    session = get_session(worker)
    append_line("arrivals", "step-5", worker.rank, worker.generation, os.getpid())
    while (CONTROL / "gate-step-5").exists():
        assert session.gate.get_open_seconds() < 0
        session.wait_until(lambda _: False, 0.01)
    if (CONTROL / "pause").exists():
        waits.LEASE_SECONDS = 1.0
        waits.close_gate(session.gate, session.timer)
        os.kill(os.getpid(), signal.SIGSTOP)
    if (CONTROL / "stop").exists():
        session.wait_until(lambda directive: directive.permit and directive.permit.hold)


def end_long_step(timer, *arguments):
    del timer.end_step
    seconds = timer.end_step(*arguments)
    timer.last_step_seconds = LONG_STEP_SECONDS
    return seconds


def control_step(worker, step):
    session = get_session(worker)
    if step == 0 and worker.rank == 1:
        waits.SILENCE_MILLISECONDS = waits.LEASE_SECONDS = 10**6
        session.timer.end_step = partial(end_long_step, session.timer)
    if step == 1 and worker.rank == 1:  # The lease already covers the duration of step 0.
        assert session.gate.get_open_seconds() < -LONG_STEP_SECONDS
    if step == 2:
        session.wait_until(session.machine.has_unused_permit)
        session.link.send(ProgressMessage())  # The agent then samples the step times.
        worker.request_checkpoint()
    if step == 5 and worker.rank == 1:
        wait_for_test(worker)


def train(worker):
    state = {"table": np.random.default_rng(worker.rank).integers(0, 1 << 40, 1 << 20)}
    is_controlled = (CONTROL / "gate-step-5").exists() and not (CONTROL / "arrivals").exists()
    for batch in worker.steps(state, create_counting_loader(worker, 12)):
        if is_controlled:
            control_step(worker, batch.step)
        state["table"] += worker.all_reduce(int(state["table"][batch.step])) % 1009
        worker.emit(xxhash.xxh3_64_hexdigest(state["table"]).encode() + b"\n")
