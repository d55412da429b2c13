"""SIGTERM needs almost three steps if a step's collective comes first, and two are documented.

Steps take 10 s, and SIGTERM arrives 1 s into step 1. --control puts the collective last.
"""

import signal
import time

from common import IS_CONTROL, run_script, wait_until

STEP_SECONDS = 10
UPLOAD_SECONDS = 4
"""A generous allowance for the upload of a few bytes."""
JOB = f"""
import sys, time

def train(worker):
    state = {{"total": 0}}
    for step in worker.steps(state, range(100)):
        if sys.argv[1] == "first":
            state["total"] += worker.all_reduce(step)
        open(f"step-{{step}}", "w").close()
        time.sleep({STEP_SECONDS})
        if sys.argv[1] == "last":
            state["total"] += worker.all_reduce(step)
"""


def check(workspace):
    (workspace.directory / "job.py").write_text(JOB)
    launcher = workspace.start_command(
        *("run", "job.py:train", "--workers", 2, "--dir", "run", "--checkpoint-steps", 50),
        *("--", "last" if IS_CONTROL else "first"),
    )
    wait_until((workspace.directory / "step-1").exists, 90, "step 1")
    time.sleep(1)
    signal_time = time.time()
    launcher.send_signal(signal.SIGTERM)
    commit = wait_until(lambda: workspace.read_events("commit"), 90, "the commit")[0]
    seconds = commit["time"] - signal_time
    return seconds > 2 * STEP_SECONDS + UPLOAD_SECONDS, (
        f"step {commit['step']} committed {seconds:.0f} s after SIGTERM, with steps of {STEP_SECONDS} s"
    )


run_script(check)
