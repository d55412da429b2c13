"""A frozen dataclass with static functions in state, and a key and an average in locals."""

# changed_names = ["average", "key"]

import dataclasses
from collections.abc import Callable

import jax
import jax.numpy as jnp
import optax
from project.regression import create_loader, emit_values


@jax.tree_util.register_dataclass
@dataclasses.dataclass(frozen=True)
class TrainState:
    step: int
    params: jax.Array
    moments: optax.OptState
    predict: Callable = dataclasses.field(metadata={"static": True})
    optimizer: optax.MultiSteps = dataclasses.field(metadata={"static": True})


@jax.jit
def run_step(current, rows):
    def compute_loss(params):
        return jnp.mean((current.predict(params, rows[:, :4]) - rows[:, 4]) ** 2)

    gradients = jax.grad(compute_loss)(current.params)
    updates, moments = current.optimizer.update(gradients, current.moments, current.params)
    params = optax.apply_updates(current.params, updates)
    return dataclasses.replace(current, step=current.step + 1, params=params, moments=moments)


def train(worker):
    optimizer, params = optax.MultiSteps(optax.adam(0.05), 3), jnp.zeros(4)
    state = {"train": TrainState(0, params, optimizer.init(params), lambda w, x: x @ w, optimizer)}
    key, average = jax.random.PRNGKey(0), params
    for batch in worker.steps(state, create_loader()):
        key, subkey = jax.random.split(key)
        state["train"] = run_step(state["train"], batch.records + jax.random.uniform(subkey) / 99)
        average = 0.9 * average + 0.1 * state["train"].params
        if batch.step % 10 == 9:
            emit_values(worker, state["train"].step, average)
