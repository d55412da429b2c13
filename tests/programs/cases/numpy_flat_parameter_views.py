"""Local variables are views of one flat parameter vector."""

import numpy as np
from project.regression import create_loader, emit_values


def train(worker):
    parameters = np.random.default_rng(0).normal(size=15)
    first_layer, second_layer = parameters[:12].reshape(4, 3), parameters[12:]
    for batch in worker.steps([parameters], create_loader()):
        inputs, targets = batch.records[:, :4], batch.records[:, 4]
        hidden = np.tanh(inputs @ first_layer)
        errors = hidden @ second_layer - targets
        first_layer -= 0.01 * inputs.T @ (np.outer(errors, second_layer) * (1 - hidden**2))
        second_layer -= 0.01 * errors @ hidden
        parameters *= 0.999
        emit_values(worker, batch.step, errors @ errors)
