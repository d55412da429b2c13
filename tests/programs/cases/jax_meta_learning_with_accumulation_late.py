"""MAML with MultiSteps, an injected learning rate that the loop edits, and an average used late."""

# changed_names = ["average_state", "losses", "moments", "weights"]

import jax
import jax.numpy as jnp
import optax
from project.regression import create_loader, emit_values


def compute_loss(weights, rows):
    return jnp.mean((rows[:, :4] @ weights - rows[:, 4]) ** 2)


def compute_adapted_loss(weights, rows):
    return compute_loss(weights - 0.1 * jax.grad(compute_loss)(weights, rows[:2]), rows[2:])


def train(worker):
    optimizer = optax.MultiSteps(optax.inject_hyperparams(optax.adam)(learning_rate=0.1), 3)
    average = optax.ema(0.99)

    @jax.jit
    def run_step(weights, moments, average_state, rows):
        loss, gradients = jax.value_and_grad(compute_adapted_loss)(weights, rows)
        updates, moments = optimizer.update(gradients, moments, weights)
        weights = optax.apply_updates(weights, updates)
        return weights, moments, average.update(weights, average_state)[1], loss

    weights = jnp.zeros(4)
    moments, average_state, losses = optimizer.init(weights), average.init(weights), []
    state = {"weights": weights, "moments": moments}
    for batch in worker.steps(state, create_loader(epochs=9)):
        weights, moments, average_state, loss = run_step(
            weights, moments, average_state, batch.records
        )
        losses.append(loss)
        if batch.step % 10 == 9:
            moments.inner_opt_state.hyperparams["learning_rate"] *= 0.8
        if batch.step == 130:
            weights = average_state.ema
        state.update(weights=weights, moments=moments)
        emit_values(worker, batch.step, loss)
    jnp.save("result.npy", jnp.stack(losses))
