"""A resize never drops gradients that a step would use."""

import contextlib

import pytest
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from stepmark.errors import MismatchError
from tests.unit.state.helpers import create_loop_state
from tests.unit.state.resharding.test_torch_values import create_mesh, resize_ranks, save_ranks

REFUSAL = r"had gradients in state key 'model'.*resize at a step that ends an update"


def create_state(*_):
    """The unused parameter has no gradient, and no optimizer."""
    torch.manual_seed(0)
    model = nn.Linear(2, 1, bias=False)
    model.unused = nn.Parameter(torch.ones(1))
    return {"model": model}


def accumulate(state, *_):
    state["model"](torch.tensor([1.0, 2.0])).sum().backward()


def create_optimizer(state, **options):
    return torch.optim.SGD([state["model"].weight], 0.5, **options)


def resize_model(parts, run_first_step, function=lambda old: old[0], create=create_state):
    options = {"create_functions": lambda *_: {"model": function}, "run_first_step": run_first_step}
    return [state["model"] for state in resize_ranks(parts, 3, create, **options)]


def catch_error(state):
    with contextlib.suppress(MismatchError):
        create_optimizer(state).step()
    state["model"].zero_grad()


@pytest.mark.parametrize(
    "use",
    [
        accumulate,
        catch_error,
        lambda state: (accumulate(state), create_optimizer(state).step()),
        lambda state: torch.zeros(1, 2).add_(state["model"].weight.grad),
        lambda state: create_optimizer(state).step(),
        lambda state: nn.utils.clip_grad_norm_(state["model"].parameters(), 1),
        lambda state: state["model"].weight.grad.data.norm(),
    ],
)
@pytest.mark.parametrize("accumulating_rank", [0, 1])
def test_use_of_a_missing_gradient_is_refused(use, accumulating_rank):
    parts = save_ranks(2, create_state, lambda s, r, _: r == accumulating_rank and accumulate(s))
    with pytest.raises(MismatchError, match=REFUSAL):
        resize_model(parts, use)


@pytest.mark.parametrize(
    "clear",
    [
        lambda state: create_optimizer(state).zero_grad(),
        lambda state: create_optimizer(state).zero_grad(set_to_none=False),
        lambda state: create_optimizer(state, foreach=True).zero_grad(set_to_none=False),
        lambda state: state["model"].zero_grad(set_to_none=False),
        lambda state: state["model"].weight.grad.data.zero_(),
        lambda state: (accumulate(state), state["model"].zero_grad()),
        lambda state: (accumulate(state), state["model"].zero_grad(set_to_none=False)),
    ],
)
def test_step_that_begins_by_clearing_the_gradients_is_accepted(clear):
    parts = save_ranks(2, create_state, accumulate)
    for model in resize_model(parts, lambda state: (clear(state), accumulate(state))):
        assert model.weight.grad.tolist() == [[1, 2]] and model.unused.grad is None


@pytest.mark.parametrize("is_cleared", [False, True])
def test_gradient_stays_missing_through_steps_and_a_resume(is_cleared):
    snapshots = []
    options = {"create_functions": lambda *_: {"model": lambda old: old[0]}}
    parts = save_ranks(2, create_state, accumulate)
    resize_ranks(parts, 3, create_state, handle_snapshot=snapshots.append, **options)
    loop_state = create_loop_state(state := create_state(), save_variables=False)
    loop_state.restore_snapshot(snapshots[0], 1)
    with contextlib.nullcontext() if is_cleared else pytest.raises(MismatchError, match=REFUSAL):
        for step in loop_state.wrap_batches(iter(range(4))):
            if step == 1 and is_cleared:
                state["model"].zero_grad()
            elif step > 1:
                accumulate(state)
        assert state["model"].weight.grad.tolist() == [[2, 4]]


@pytest.mark.parametrize("name", ["unused", "weight"])
def test_step_may_accumulate_a_gradient_that_no_optimizer_reads(name):
    def create_optimized_state(*_):
        model = create_state()["model"]
        return {"model": model, "optimizer": torch.optim.SGD([getattr(model, name)], 0.5)}

    parts = save_ranks(2, create_optimized_state, accumulate)
    functions = dict.fromkeys(["model", "optimizer"], lambda old: old[0])
    options = {"create_functions": lambda *_: functions, "run_first_step": accumulate}
    refusal = pytest.raises(MismatchError, match="had gradients")
    with refusal if name == "weight" else contextlib.nullcontext():
        assert len(resize_ranks(parts, 3, create_optimized_state, **options)) == 3


@pytest.mark.parametrize("get_gradient", [lambda p: p.grad, lambda p: p.grad.data])
def test_reference_to_a_gradient_stays_valid_after_it_is_zeroed(get_gradient):
    def run_step(state):
        gradient = get_gradient(state["model"].weight)
        gradient.zero_().add_(torch.ones(1, 2))
        accumulate(state)
        assert gradient.sum() == 5
        gradient.view(-1)[0] += 1
        torch._foreach_mul_([gradient], 2)

    for model in resize_model(save_ranks(2, create_state, accumulate), run_step):
        assert model.weight.grad.tolist() == [[6, 6]]


def test_missing_gradient_of_a_frozen_parameter_is_refused():
    def create_frozen_state(*_):
        return {"model": create_state()["model"].requires_grad_(False)}

    def accumulate_and_freeze(state, *_):
        state["model"].requires_grad_(True)
        accumulate(state)
        state["model"].requires_grad_(False)

    parts = save_ranks(2, create_frozen_state, accumulate_and_freeze)
    with pytest.raises(MismatchError, match=REFUSAL):
        resize_model(parts, accumulate_and_freeze, create=create_frozen_state)


@pytest.mark.parametrize("is_cleared_last", [False, True])
def test_gradient_stays_a_view_of_its_flat_buffer(is_cleared_last):
    def create_flat_state(*_):
        state = create_state()
        buffers[id(state["model"])] = flat = torch.zeros(3)
        state["model"].weight.grad = flat[1:].view(1, 2)
        return state

    def run_step(state, *_):
        state["model"].zero_grad(set_to_none=False)
        accumulate(state)
        assert buffers[id(state["model"])].tolist() == [0, 1, 2]
        if is_cleared_last:
            buffers[id(state["model"])].zero_()

    buffers = {}
    resize_model(save_ranks(2, create_flat_state, run_step), run_step, create=create_flat_state)
    with pytest.raises(MismatchError, match=REFUSAL):
        resize_model(
            save_ranks(2, create_flat_state, accumulate), accumulate, create=create_flat_state
        )


@pytest.mark.parametrize("keys", [["model"], ["model", "optimizer", "flat"]])
def test_gradient_of_a_flat_parameter_is_kept_or_refused(keys):
    def create_flat_state(*_):
        state = create_state() | {"flat": (flat := nn.Parameter(torch.zeros(2)))}
        flat.grad = torch.zeros(2)
        state["model"].weight.grad = flat.grad.view(1, 2)
        return state | {"optimizer": torch.optim.SGD([flat], 0.5)}

    def run_step(state, *_):
        state["optimizer"].zero_grad(set_to_none=False)
        accumulate(state)
        assert state["flat"].grad.tolist() == [1, 2] or len(keys) > 1

    parts = save_ranks(2, create_flat_state, run_step)
    functions = dict.fromkeys(keys, lambda old: old[0])
    options = {"create_functions": lambda *_: functions, "run_first_step": run_step}
    options["replicated_keys"] = sorted({"flat", "optimizer"}.difference(keys))
    with pytest.raises(MismatchError, match=REFUSAL) if len(keys) > 1 else contextlib.nullcontext():
        resize_ranks(parts, 3, create_flat_state, **options)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16])
def test_read_of_a_missing_gradient_after_the_loop_is_refused(dtype):
    snapshots = []
    options = {"create_functions": lambda *_: {"model": lambda old: old[0]}}
    parts = save_ranks(2, create_state, accumulate)
    resize_ranks(parts, 3, create_state, handle_snapshot=snapshots.append, **options)
    loop_state = create_loop_state(state := create_state(), save_variables=False)
    loop_state.restore_snapshot(snapshots[0], 1)

    def iterate_steps():
        yield from range(2)
        loop_state.end_loop()

    list(loop_state.wrap_batches(iterate_steps()))
    assert state["model"].to(dtype).share_memory().weight.dtype == dtype
    with pytest.raises(MismatchError, match=REFUSAL):
        state["model"].weight.grad.norm()


def test_gradients_of_zero_are_kept():
    parts = save_ranks(2, create_state, lambda s, *_: (accumulate(s), s["model"].zero_grad(False)))
    assert [m.weight.grad.tolist() for m in resize_model(parts, lambda _: None)] == [[[0, 0]]] * 3


def test_function_may_assign_the_gradients():
    states = []

    def record_state(*_):
        states.append(create_state())
        return states[-1]

    def sum_gradients(old):
        states[-1]["model"].weight.grad = sum(values["weight"].grad for values in old)
        return old[0]

    parts = save_ranks(2, create_state, accumulate)
    for model in resize_model(parts, accumulate, sum_gradients, record_state):
        assert model.weight.grad.tolist() == [[3, 6]]


@pytest.mark.parametrize("is_rebound", [False, True])
def test_missing_gradient_of_a_plain_tensor_is_refused(is_rebound):
    def create_table(*_):
        return {"model": torch.ones(2, requires_grad=True)}

    def add_gradient(state):
        state["model"].sum().backward()

    def run_steps(state, *_):
        state |= create_table() if is_rebound else {}
        add_gradient(state)

    parts = save_ranks(2, create_table, run_steps)
    with pytest.raises(MismatchError, match=REFUSAL):
        resize_model(parts, add_gradient, lambda o: o[0].detach().requires_grad_(), create_table)
    tables = resize_model(parts, add_gradient, lambda old: old[0], create_table)
    assert [table.grad.tolist() for table in tables] == [[2, 2]] * 3


@pytest.mark.parametrize("wrapper", ["ddp", "fsdp"])
def test_parallel_model_in_reshard_has_the_same_rule(wrapper):
    def create_parallel_state(_, world_size):
        model = nn.Linear(2, 6)
        if wrapper == "ddp":
            return {"model": DistributedDataParallel(model, init_sync=False)}
        return {"model": fully_shard(model, mesh=create_mesh((world_size,)))}

    def assign_gradients(state, *_):
        for parameter in state["model"].parameters():
            parameter.grad = torch.ones_like(parameter)

    def resize_with(run_first_step):
        def record_state(*arguments):
            states.append(create_parallel_state(*arguments))
            return states[-1]

        states = []
        resize_model(
            parts, run_first_step, lambda _: states[-1]["model"].state_dict(), record_state
        )

    def add_gradients(state):
        """The process group of these tests cannot reduce DDP's buckets."""
        with getattr(state["model"], "no_sync", contextlib.nullcontext)():
            accumulate(state)

    parts = save_ranks(2, create_parallel_state, assign_gradients)
    resize_with(lambda state: (state["model"].zero_grad(), add_gradients(state)))
    resize_with(lambda state: (state["model"].zero_grad(False), add_gradients(state)))
    with pytest.raises(MismatchError, match=REFUSAL):
        resize_with(add_gradients)
