"""The loop changes an open file, a logger and a progress bar, none of which affects results."""

import logging
import time

import numpy as np
from project.regression import compute_gradient, create_loader, emit_values
from tqdm import tqdm

logger = logging.getLogger(__name__)


def train(worker):
    logging.basicConfig(level=logging.INFO)
    state = {"weights": np.zeros(4)}
    with open("training.log", "a") as log_file, tqdm(total=32) as progress:
        for batch in worker.steps(state, create_loader()):
            loss, gradient = compute_gradient(state["weights"], batch.records)
            state["weights"] -= 0.05 * gradient
            log_file.write(f"{time.time()} {loss}\n")
            logger.info("step %d: loss %f", batch.step, loss)
            progress.update()
            emit_values(worker, batch.step, loss)
