"""A job whose archive is behind is rolled back, and then fails before its next commit."""

import subprocess
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    STEPMARK,
    create_run_arguments,
    kill_process_group,
    read_json,
    run_job,
    run_scenario,
    run_stepmark,
    start_process,
    wait_until,
)

OPTIONS = ("--checkpoint-steps", 10, "--archive", "archive", "--restart-limit", 1)


def get_committed_step():
    return read_json("status", "--dir", "run")["committed_step"]


def scenario():
    arguments = create_run_arguments("run", OPTIONS, ("--steps", 1000))
    launcher = start_process([STEPMARK, *arguments], stderr=subprocess.DEVNULL)
    wait_until(lambda: Path("run/created").exists() and get_committed_step() >= 100, "step 100")
    kill_process_group(launcher)
    time.sleep(1)
    step = get_committed_step()
    if not IS_CONTROL:
        step -= 10
        run_stepmark("rollback", "--dir", "run", "--step", step)
    job_arguments = ("--steps", 1000, "--fail-at", step + 5)
    run_job("run", (*OPTIONS, "--allow-change", "args"), job_arguments, expected_code=1)
    status = read_json("status", "--archive", "archive")
    message = (
        f"the job failed with step {get_committed_step()} committed; "
        f"the archive is {status['state']} at step {status['committed_step']}"
    )
    return status["committed_step"] < step, message


run_scenario(scenario)
