"""A job that logs when its state is restored, and when its own code gets that state."""

import os
import time
from pathlib import Path


def log_phase(directory, phase):
    with Path(directory, phase).open("a") as log:
        log.write(f"{os.getpid()}\n")


class Total:
    def __init__(self, directory):
        self.directory, self.value = directory, 0

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, saved):
        self.value = saved["value"]
        log_phase(self.directory, "restored")


def train(worker):
    total = Total(worker.args[0])
    steps = worker.steps({"total": total}, range(1_000_000))
    log_phase(worker.args[0], "resumed")
    for step in steps:
        time.sleep(0.02)
        total.value += worker.all_reduce(step)
        worker.emit(b"%d\n" % total.value)
