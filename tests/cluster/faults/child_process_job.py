"""Jobs that start processes. The first argument is a directory for their pids."""

import multiprocessing
import os
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path


def train_with_pools(worker):
    with ExitStack() as resources:
        contexts = list(map(multiprocessing.get_context, ("fork", "spawn", "forkserver")))
        pools = [resources.enter_context(contexts[0].Pool(1))]
        pools += [resources.enter_context(ProcessPoolExecutor(1, c)) for c in contexts]
        for step in worker.steps({}, range(10**6), process_local=["pools", "resources"]):
            worker.emit(b"%d\n" % sum(sum(pool.map(abs, [-step])) for pool in pools))
            Path(sys.argv[1], "ready").touch()
            time.sleep(0.02)


def train_with_program(worker):
    script = 'touch "$0/ready"; while [ ! -e "$0/go" ]; do sleep 0.05; done'
    for _ in worker.steps({}, range(10**6)):
        with Path(sys.argv[1], "exit-codes").open("a") as file:
            print(subprocess.call(["sh", "-c", script, sys.argv[1]]), file=file)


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
