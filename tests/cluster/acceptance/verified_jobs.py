"""Jobs that a resume must verify. The first argument selects what depends on the process."""

import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
from jobs import CONTROL, append_line, pass_gate

import stepmark
from stepmark.worker.worker import get_session


def depend_on_process(worker):
    [defect] = worker.args
    state = {"model": {"weights": np.zeros(4), "bias": 0}, "count": 0}
    # The function names no value that differs, so only the replay check can notice its records.
    dataset = stepmark.GeneratedDataset(
        lambda ids: ids + os.getpid() * (worker.args == ["batch"]), version="1", record_count=24
    )
    keys = ["model/bias"] if defect == "excluded" else []
    for batch in worker.steps(state, stepmark.Loader(dataset, 1), unverified_keys=keys):
        pass_gate(worker, f"step-{batch.step}")
        state["count"] += 1
        if defect in ("state", "excluded") and worker.rank == 1:
            state["model"]["bias"] = os.getpid()
        if defect == "late" and batch.step == 6:
            worker.all_reduce(os.getpid() * worker.rank)
        with worker.unverified():
            worker.all_reduce(time.time())
        worker.emit(b"%d\n" % (os.getpid() if defect == "output" else batch.step))


def count_steps(worker):
    """With "process", the state depends on the process in the steps that the test names."""
    state = {"total": 0}
    pass_gate(worker, f"generation-{worker.generation}")
    try:
        for step in worker.steps(state, range(int(os.environ.get("STEP_COUNT", 10**6)))):
            append_line("executed", worker.generation, worker.rank, step)
            is_defect = "process" in worker.args and (CONTROL / f"defect-{step}").exists()
            state["total"] += os.getpid() if is_defect else step
            worker.emit(b"%d\n" % step)
            if "finish" in worker.args and step in (4, 7):
                worker.finish()
            time.sleep(0.05 * (CONTROL / "slow").exists())
    except stepmark.Rollback:
        append_line("rollbacks", worker.rank)
        raise


def differ_after_crash(worker):
    for step in worker.steps({}, range(10**6)):
        append_line("executed", worker.generation, worker.rank, step)
        if worker.generation == 1 and (CONTROL / "crash").exists():
            os._exit(1)
        if worker.generation > 1 and (CONTROL / f"defect-{step}").exists():
            worker.emit(b"difference")
            worker.finish()
        time.sleep(0.02)


def fail_after_held_snapshot(worker):
    for step in worker.steps({}, range(10**6)):
        append_line("executed", worker.generation, worker.rank, step)
        time.sleep(0.02)
        if worker.generation > 1:
            worker.finish()
        elif worker.rank == 1 and get_session(worker).machine.pending:
            raise RuntimeError("injected error")


def leave_descendants(worker):
    command = [sys.executable, "-c", "import os, time; os.fork(); time.sleep(600)"]
    append_line("children", subprocess.Popen(command).pid)
    for step in worker.steps({}, range(8)):
        pass_gate(worker, f"step-{step}")


def crash_at_once(worker):
    if worker.args == ["timer"]:
        threading.Timer(0.05, os._exit, [3]).start()
        for _ in worker.steps({}, range(10**9)):
            pass
    os.kill(os.getpid(), signal.SIGSEGV)


def fill_digest_log(worker):
    stepmark.worker.replay.LOG_CHECKPOINT_STEPS = 5
    for step in worker.steps({}, range(8)):
        pass_gate(worker, f"step-{step}")
