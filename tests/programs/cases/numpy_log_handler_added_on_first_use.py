"""A log handler is attached once in each process, and a global flag records that."""

# changed_names = ["is_configured"]

import logging

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values

is_configured = False


def get_handler():
    global is_configured
    logger = logging.getLogger("training")
    if not is_configured:
        logger.addHandler(logging.FileHandler("training.log"))
        logger.setLevel(logging.INFO)
        is_configured = True
    return logger.handlers[0]


def train(worker):
    state = {"weights": np.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        loss, gradient = compute_gradient(state["weights"], batch.records)
        state["weights"] -= 0.05 * gradient
        handler = get_handler()
        logging.getLogger("training").info("loss %f", loss)
        handler.flush()
        emit_values(worker, batch.step, loss)
