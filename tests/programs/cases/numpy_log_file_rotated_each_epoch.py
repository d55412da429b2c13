"""The log file is closed, and the next one opened, when the epoch changes."""

# changed_names = ["log_epoch"]

from pathlib import Path

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values


def open_log(epoch):
    return Path(f"epoch-{epoch}.log").open("a")


def train(worker):
    state = {"weights": np.zeros(4)}
    log_epoch, log_file = 0, open_log(0)
    for batch in worker.steps(state, create_loader()):
        if batch.epoch != log_epoch:
            log_file.close()
            log_epoch, log_file = batch.epoch, open_log(batch.epoch)
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        print(batch.step, loss, file=log_file)
        emit_values(worker, batch.step, loss, log_file.name)
    log_file.close()
