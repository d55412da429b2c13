"""Jobs that start processes. The first argument is a directory for their pids."""

import multiprocessing
import os
import signal
import subprocess
import sys
import time
from multiprocessing import shared_memory
from pathlib import Path

fork_errors = []


def wait_for_file(directory):
    Path(directory, "ready").write_text(str(os.getpid()))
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


def check_descendants(depth):
    mask = Path("/proc/self/status").read_text().partition("SigBlk:")[2].split()[0]
    assert not int(mask, 16) & 1 << signal.SIGTERM - 1
    assert not fork_errors, fork_errors
    if depth:
        context = multiprocessing.get_context("fork")
        (child := context.Process(target=check_descendants, args=[depth - 1])).start()
        child.join()
        assert child.exitcode == 0


def train_with_descendants(worker):
    worker_pid = os.getpid()
    sys.unraisablehook = lambda error: os.getpid() == worker_pid or fork_errors.append(error)
    for _ in worker.steps({}, range(1)):
        check_descendants(2)


def train_with_pool(worker):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        for step in worker.steps({}, range(10**6), process_local=["pool"]):
            if step == 3:
                pool.apply(wait_for_file, sys.argv[1:])


def train_with_shared_memory(worker):
    segment = shared_memory.SharedMemory(sys.argv[2], create=True, size=4096)
    for _ in worker.steps({}, range(1)):
        wait_for_file(sys.argv[1])
    segment.unlink()


def train_with_exit_handler(worker):
    """The arguments say where the job waits for SIGTERM, and how its handler ends the function."""
    directory, location, reaction = sys.argv[1:]
    received = []

    def handle_sigterm(*_):
        received.append(True)
        if reaction == "exit":
            sys.exit(0)

    signal.signal(signal.SIGTERM, handle_sigterm)
    assert signal.getsignal(signal.SIGTERM) is handle_sigterm
    state = {"total": 0}
    for step in worker.steps(state, range(5), process_local=["received"]):
        state["total"] += step
        if location == "loop":
            wait_for_file(directory)
    wait_for_file(directory)
    if not received:
        Path(directory, "result").write_text(str(state["total"]))
