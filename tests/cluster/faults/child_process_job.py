"""Jobs that start processes. The first argument is a directory for their pids."""

import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path


def wait_for_file(directory):
    Path(directory, "ready").touch()
    while not Path(directory, "go").exists():
        time.sleep(0.02)


def train_with_child(worker):
    for _ in worker.steps({}, range(10**6)):
        child = multiprocessing.get_context("fork").Process(target=wait_for_file, args=sys.argv[1:])
        child.start()
        child.join()
        with Path(sys.argv[1], "exit-codes").open("a") as file:
            print(child.exitcode, file=file)


def train_with_helpers(worker):
    """One helper has its own session and an empty environment, and one is forked."""
    pids = [subprocess.Popen(["/bin/sleep", "600"], start_new_session=True, env={}).pid]
    pids.append(os.fork())
    if not pids[-1]:
        time.sleep(600)
        os._exit(0)
    with Path(sys.argv[1], "pids").open("a") as file:
        file.write(f"{pids[0]} {pids[1]}\n")
    for _ in worker.steps({}, range(10**6)):
        time.sleep(0.02)
