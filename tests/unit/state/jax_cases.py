"""Tests of JAX arrays and pytrees, which test_jax.py runs."""

import dataclasses

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest
import safetensors
from jax.example_libraries import optimizers

from stepmark.errors import UsageError
from stepmark.exchange import arrays
from stepmark.exchange.values import decode_value, encode_value
from stepmark.state import compute_state_digests, encode_safetensors, read_state
from tests.unit.exchange.harness import LocalRanks
from tests.unit.state.helpers import (
    LocalWorker,
    capture_state,
    check_job,
    list_lost_names,
    restore_copy,
    take_snapshot,
)


def test_round_trip():
    state = {
        "half": jnp.arange(6, dtype=jnp.bfloat16).reshape(2, 3),
        "quarter": jnp.ones(2, jnp.float8_e4m3fn),
        "weak": jnp.full(3, 0.5),
        "empty": jnp.zeros((0, 2), bool),
        "committed": jax.device_put(jnp.int32(3), jax.devices()[0]),
        "keys": jax.random.split(jax.random.key(1, impl="rbg")),
        "host": np.ones(2, jnp.bfloat16),
    }
    restored = restore_copy(state)
    assert repr(restored) == repr(state)
    assert restored["committed"].committed and not restored["half"].committed
    assert (restored["weak"] * restored["half"]).dtype == jnp.bfloat16
    assert compute_state_digests(restored) == compute_state_digests(state)
    assert list(compute_state_digests(state)) == list(state)
    strong = state["weak"].astype(jnp.float32)
    assert compute_state_digests([strong]) != compute_state_digests([state["weak"]])


def test_export():
    params = {"w": jnp.arange(3, dtype=jnp.bfloat16)}
    state = {"params": params, "moments": optax.adam(0.1).init(params), "key": jax.random.key(7)}
    loaded = read_state(take_snapshot(state))
    assert loaded["key"].tolist() == [0, 7]
    exported = dict(safetensors.deserialize(encode_safetensors(loaded)))
    assert exported["moments[0]/mu/w"]["dtype"] == "BF16"
    assert exported["params/w"]["data"] == params["w"].tobytes()


def test_resume():
    @jax.tree_util.register_dataclass
    @dataclasses.dataclass(frozen=True, slots=True)
    class Model:
        params: dict
        moments: tuple
        optimizer: tuple = dataclasses.field(metadata={"static": True})

    def run_step(model, key):
        gradients = {"w": jax.random.normal(key, (1 << 15,))}
        updates, moments = model.optimizer.update(gradients, model.moments)
        return Model(optax.apply_updates(model.params, updates), moments, model.optimizer)

    def train(worker):
        params, key = {"w": jnp.ones(1 << 15)}, jax.random.key(0)
        state = [Model(params, optimizer.init(params), optimizer), key]
        for step in worker.steps(state, process_local=["params"]):  # Donation deletes them.
            state[1], previous = jax.random.fold_in(state[1], step), state[0].params["w"]
            state[0] = run_compiled(state[0], state[1])
            assert previous.is_deleted(), "a snapshot must not prevent the donation"
        return state[0].params["w"].tobytes()

    optimizer, run_compiled = optax.adam(0.1), jax.jit(run_step, donate_argnums=0)
    check_job(train, step_count=3)


def test_initial_tree_definition_is_kept():
    def train(worker):
        initialize_optimizer, update_optimizer, get_params = optimizers.momentum(0.1, mass=0.9)
        for step in worker.steps(state := [initialize_optimizer({"w": jnp.ones(2)})]):
            state[0] = update_optimizer(step, get_params(state[0]), state[0])
        return get_params(state[0])["w"].tobytes()

    check_job(train, step_count=3)


def test_new_tree_definition_is_refused():
    def train(worker):
        for step in worker.steps(state := {"tree": jax.tree.structure([])}):
            state["tree"] = jax.tree.structure([step])

    with pytest.raises(UsageError, match=r"'tree' holds a .*PyTreeDef"):
        LocalWorker(2, [1]).run_job(train)


def test_deleted_array():
    (array := jnp.ones(2)).delete()
    with pytest.raises(UsageError, match=r"state\['w'\].*donated"):
        capture_state({"w": array})


def test_exchange():
    value = jnp.asarray([1.5, 257], jnp.bfloat16)
    assert repr(decode_value(memoryview(encode_value({"w": value})))) == repr({"w": value})
    array_type, elements = arrays.view_as_array(value)
    arrays.add_elements(array_type, elements, elements, total := np.empty_like(elements))
    assert repr(arrays.restore_value(array_type, total)) == repr(value + value)
    with pytest.raises(UsageError, match="JAX array"):
        encode_value(jax.random.key(0))


def test_sum_of_gradients_has_the_bits_of_separate_calls():
    def compute_loss(parameters, rank):
        return sum(jnp.sin(leaf * (rank + 1)).sum() for leaf in jax.tree.leaves(parameters))

    def compare_sums(group):
        total, _ = group.all_reduce(terms[group.rank], 0, 0)
        expected = jax.tree.map(lambda leaf: group.all_reduce(leaf, 0, 0)[0], terms[group.rank])
        assert all(isinstance(leaf, jax.Array) for leaf in jax.tree.leaves(total))
        assert encode_value(total) == encode_value(expected)

    weights = jax.random.normal(jax.random.key(0), (5, 7))
    layers = [(w, w[0], w[0, 0]) for w in (weights, weights.astype(jnp.bfloat16))]
    parameters = {"layers": layers, "frozen": None}
    terms = [jax.value_and_grad(compute_loss)(parameters, rank) for rank in range(3)]
    with LocalRanks(3) as ranks:
        ranks.connect_all().run_all(compare_sums)


def test_initial_jax_value_that_a_step_donates_is_not_named():
    def train(worker):
        parameters = {"weights": jax.numpy.ones(64), "key": jax.random.key(0)}
        update = jax.jit(lambda p: p | {"weights": p["weights"] * 2}, donate_argnums=0)
        for _ in worker.steps(state := {"parameters": parameters}):
            state["parameters"] = update(state["parameters"])
        return state["parameters"]["weights"].tolist()

    check_job(train, step_count=3)


def test_initial_state_of_a_packed_jax_optimizer_is_not_named():
    def train(worker):
        initialize, update, get_parameters = optimizers.adam(0.1)
        initial_state = initialize(parameters := [jax.numpy.arange(4.0)])
        for step in worker.steps(state := {"optimizer": initial_state}):
            state["optimizer"] = update(step, parameters, state["optimizer"])
        return get_parameters(state["optimizer"])[0].tolist()

    check_job(train, step_count=3)


def test_rebound_jax_array_is_named():
    def train(worker):
        weights = jax.numpy.arange(4.0)
        for _ in worker.steps(state := {"weights": weights}):
            state["weights"] = weights = weights + 1

    assert list_lost_names(train) == ["weights"]


def test_schedule_and_array_that_the_loop_only_reads_are_not_named():
    def train(worker):
        schedule, table = optax.cosine_decay_schedule(0.1, 30), jax.numpy.arange(4.0)
        for step in worker.steps(state := []):
            state.append([table, schedule(step)])
        return repr(state)

    check_job(train, step_count=3)
