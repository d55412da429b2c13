"""Jobs for test_prestart.py. Arguments: a directory for markers, and the set-up's variant."""

import ctypes
import multiprocessing
import os
import socket
import subprocess
import time
from pathlib import Path

import numpy as np

import stepmark

STEP_COUNT = 12
HELD_STEP = 6
"""The loop waits in this step while the file `hold` exists."""


def log_phase(worker, phase):
    with Path(worker.args[0], "phases").open("a") as log:
        log.write(f"{os.getpid()} {phase}\n")


def hold_step(worker, step):
    if step == HELD_STEP:
        log_phase(worker, "held")
        while os.path.exists(f"{worker.args[0]}/hold"):
            time.sleep(0.02)


def read_native_offset(path):
    """Python's audit hooks see no open."""
    buffer, libc = ctypes.create_string_buffer(16), ctypes.CDLL(None)
    descriptor = libc.open(bytes(path), os.O_RDONLY)
    libc.read(descriptor, buffer, 15)
    libc.close(descriptor)
    return int(buffer.value)


def train(worker):
    directory, variant = Path(worker.args[0]), worker.args[1]
    log_phase(worker, "called")
    (directory / "table").read_text()
    offset = read_native_offset(directory / "offset") if variant == "native" else 0
    log_phase(worker, "independent")
    if variant == "dataset":
        assert stepmark.JsonlDataset(str(directory / "table")).get_shard_sizes() == [1]
    if variant == "fork":
        with multiprocessing.get_context("fork").Pool(1) as pool:
            assert pool.apply(os.getenv, ["RANK"]) == str(worker.rank)
    if variant == "environment":
        rank = int(os.environ.get("RANK", 0))
    elif variant == "program":
        rank = int(subprocess.check_output(["printenv", "RANK"]))
    else:
        rank = worker.rank
    if variant in ("exclusive", "crashing"):
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind("\0" + f"{directory}/{rank}"[-100:])
        except OSError:
            if variant == "crashing":
                os._exit(3)
            raise
    log_phase(worker, "ranked")
    state = {"sum": np.zeros(4)}
    for step in worker.steps(state, range(STEP_COUNT)):
        hold_step(worker, step)
        state["sum"] = state["sum"] / 3 + worker.all_reduce(np.arange(4.0) * (rank + 1) + step)
        worker.emit(f"{rank} {state['sum'].tobytes().hex()}\n".encode())
        if offset:
            log_phase(worker, f"offset={offset}")
