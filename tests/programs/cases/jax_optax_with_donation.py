"""AdamW with a schedule, bfloat16 moments and donated buffers on two ranks."""

# workers = 2

import functools

import jax
import jax.numpy as jnp
import optax
from project.regression import create_loader, emit_values

optimizer = optax.chain(
    optax.clip_by_global_norm(1.0),
    optax.adamw(optax.cosine_decay_schedule(0.1, 32), mu_dtype=jnp.bfloat16),
)


@jax.jit
@jax.value_and_grad
def compute_gradients(params, key, rows):
    features = rows[:, :4] + 0.01 * jax.random.normal(key, rows[:, :4].shape)
    return jnp.mean((features @ params["weights"] + params["bias"] - rows[:, 4]) ** 2)


@functools.partial(jax.jit, donate_argnums=(0, 1))
def apply_gradients(params, moments, gradients):
    updates, moments = optimizer.update(gradients, moments, params)
    return optax.apply_updates(params, updates), moments


def train(worker):
    params = {"weights": jnp.zeros(4), "bias": jnp.asarray(0.0)}
    state = {
        "params": params,
        "moments": optimizer.init(params),
        "key": jax.random.key(worker.rank),
    }
    for batch in worker.steps(state, create_loader(batch_size=2)):
        state["key"], key = jax.random.split(state["key"])
        loss, gradients = compute_gradients(state["params"], key, batch.records)
        gradients = jax.tree.map(worker.all_reduce, gradients)
        state["params"], state["moments"] = apply_gradients(
            state["params"], state["moments"], gradients
        )
        emit_values(worker, batch.step, loss)
