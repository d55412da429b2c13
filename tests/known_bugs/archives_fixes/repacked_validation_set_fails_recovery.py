"""An agent is killed in a job that packs its validation set before the loop."""

import subprocess
from pathlib import Path

import psutil
from harness import (
    IS_CONTROL,
    STEPMARK,
    create_run_arguments,
    get_last_line,
    read_json,
    run_scenario,
    start_process,
    wait_until,
)


def has_committed():
    return Path("run/created").exists() and read_json("status", "--dir", "run")["step"] >= 60


def scenario():
    job_arguments = ["--fixed-time"] if IS_CONTROL else []
    arguments = create_run_arguments(
        "run", ("--checkpoint-steps", 10), job_arguments, target="tar_validation_job.py:train"
    )
    launcher = start_process([STEPMARK, *arguments], stderr=subprocess.PIPE, text=True)
    wait_until(has_committed, "step 60")
    nodes = read_json("status", "--dir", "run")["nodes"]
    psutil.Process(next(node["pid"] for node in nodes if node["role"] == "agent")).kill()
    _, stderr = launcher.communicate(timeout=60)
    return launcher.returncode != 0, f"exit {launcher.returncode}: {get_last_line(stderr)}"


run_scenario(scenario, ("tar_validation_job.py",))
