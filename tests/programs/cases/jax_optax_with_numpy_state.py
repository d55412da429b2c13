"""JAX and Optax update parameters, which the state holds as NumPy arrays in Optax's namedtuples."""

import jax
import numpy as np
import optax
from project.regression import create_loader, emit_values


def compute_error(weights, rows):
    return ((rows[:, :4] @ weights - rows[:, 4]) ** 2).mean()


def train(worker):
    optimizer, weights = optax.adam(0.05), np.zeros(4, "f4")
    state = jax.device_get({"weights": weights, "optimizer": optimizer.init(weights)})
    differentiate_error = jax.jit(jax.value_and_grad(compute_error))
    for batch in worker.steps(state, create_loader()):
        loss, gradient = differentiate_error(state["weights"], batch.records)
        updates, optimizer_state = optimizer.update(gradient, state["optimizer"])
        state["weights"] = jax.device_get(optax.apply_updates(state["weights"], updates))
        state["optimizer"] = jax.device_get(optimizer_state)
        emit_values(worker, batch.step, loss)
