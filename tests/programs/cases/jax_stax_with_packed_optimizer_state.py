"""A stax network with the optimizer of jax.example_libraries and a counter of updates."""

# changed_names = ["counter"]

import itertools

import jax
import jax.numpy as jnp
from jax.example_libraries import optimizers, stax
from project.regression import create_loader, emit_values

initialize_network, apply_network = stax.serial(stax.Dense(8), stax.Relu, stax.Dense(1))
initialize_optimizer, update_optimizer, get_params = optimizers.momentum(0.01, mass=0.9)


def compute_loss(params, rows):
    return jnp.mean((apply_network(params, rows[:, :4]) - rows[:, 4:]) ** 2)


@jax.jit
def run_step(index, optimizer_state, rows):
    loss, gradients = jax.value_and_grad(compute_loss)(get_params(optimizer_state), rows)
    return update_optimizer(index, gradients, optimizer_state), loss


def train(worker):
    _, params = initialize_network(jax.random.PRNGKey(0), (-1, 4))
    state = {"optimizer": initialize_optimizer(params)}
    counter = itertools.count()
    for batch in worker.steps(state, create_loader()):
        state["optimizer"], loss = run_step(next(counter), state["optimizer"], batch.records)
        emit_values(worker, batch.step, loss)
