"""A changed argument replaces a saved value, at any size, only with an option that names it."""

import collections
import enum
import pathlib
import shlex
import types
from functools import partial

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from stepmark.errors import MismatchError
from stepmark.state.torch.gradient_flags import GradientFlags
from tests.unit.state.helpers import LocalWorker, create_loop_state, track_state, write_snapshot
from tests.unit.state.test_packing import VALUES

torch = pytest.importorskip("torch")
schedulers = torch.optim.lr_scheduler


def follow_refusals(resume, is_refused=True):
    """Call `resume` with the options that its refusals print, until it succeeds."""
    accepted_changes = []
    while True:
        try:
            result = resume(accepted_changes)
        except MismatchError as error:
            options = shlex.split(str(error).partition("To replace the saved value, add")[2])[1::2]
            if set(options) <= set(accepted_changes):
                raise
            accepted_changes += options
        else:
            assert is_refused in (None, bool(accepted_changes))
            return result


def restore_changed_state(state, snapshot, is_refused=True):
    def resume(accepted_changes):
        options = {"save_variables": False, "accepted_changes": [*accepted_changes, "state"]}
        create_loop_state(state, "new", **options).restore_snapshot(snapshot, 1)

    follow_refusals(resume, is_refused)


def run_with_change(train, old, new, kill_steps=(1, 2), step_count=3, is_refused=True, accepted=()):
    """Run `train` with the argument `old`, and resume it with `new` after each of `kill_steps`."""

    def run_generation(worker):
        worker.program = "old" if worker.generation == 1 else "new"
        return train(worker, old if worker.generation == 1 else new)

    def resume(accepted_changes):
        worker = LocalWorker(step_count, kill_steps, "", [*accepted, *accepted_changes])
        return worker.run_job(run_generation)

    return follow_refusals(resume, is_refused)


@pytest.mark.parametrize("item_count", [10, 997, 2000])
def test_new_rate_in_a_large_dict_is_applied(item_count):
    def train(worker, rate):
        config = {f"ü{index}": index for index in range(item_count)}
        config |= {"lr": rate, "groups": [({"lr": rate, "count": 0},)], "count": 0}
        for step in worker.steps({"config": config}):
            config["count"] += 1
            config["groups"][0][0]["count"] += 1
            config[step] = step
        return config

    assert run_with_change(train, 0.1, 0.5) == LocalWorker(3).run_job(train, 0.5)


def test_new_rate_beside_65536_other_scalars_is_applied():
    def train(worker, rate):
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], rate)
        state = {"table": [[0] * 1000 for _ in range(70)], "optimizer": optimizer}
        for _ in worker.steps(state):
            state["table"][-1][-1] += 1
        return optimizer.param_groups[0]["lr"], state["table"][-1][-1]

    assert run_with_change(train, 0.1, 0.5, accepted=["state"]) == (0.5, 3)


Mode = enum.Enum("Mode", ["FAST", "EXACT"])


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (lambda: [10, 20], lambda: [10, 30, 50]),
        (lambda: collections.Counter([10, 20]), lambda: collections.Counter([10, 30])),
        (lambda: {"a", "b"}, lambda: {"b", "c"}),
        (lambda: None, lambda: (0.9, 0.99)),
        (lambda: pathlib.Path("old"), lambda: pathlib.Path("new")),
        (lambda: Mode.FAST, lambda: Mode.EXACT),
        (lambda: torch.float32, lambda: torch.bfloat16),
    ],
)
def test_new_value_of_another_type_or_length_is_applied(old, new):
    def train(worker, create_value):
        state = {"value": create_value(), "total": np.zeros(1)}
        for _ in worker.steps(state):
            state["total"] += 1
        return state["value"], state["total"][0]

    assert run_with_change(train, old, new) == (new(), 3)


@settings(max_examples=150, derandomize=True, deadline=None, database=None)
@given(VALUES, VALUES, st.sampled_from([0, 1100]))
@example([None, []], {1: [None]}, 0)
def test_any_plain_value_that_no_step_changed_is_replaced(old, new, padding_count):
    def describe_value(value):
        if type(value) is dict:
            return {repr(key): describe_value(item) for key, item in value.items()}
        is_sequence = type(value) in (list, tuple)
        return type(value)(map(describe_value, value)) if is_sequence else repr(value)

    state, expected = [0, old, *range(padding_count)], describe_value([1, new])
    loop_state = track_state(state, "old")
    state[0] += 1
    snapshot, resumed = write_snapshot(loop_state), [0, new, *range(padding_count)]
    restore_changed_state(resumed, snapshot, None)
    assert describe_value(resumed[:2]) == expected


def test_key_with_the_prefix_of_a_replaced_key_is_restored():
    state, resumed = {"best": [1], "best_scores": [0]}, {"best": None, "best_scores": [0]}
    loop_state = track_state(state, "old")
    state["best_scores"][0] = 1
    state["best"] = state["best_scores"]
    restore_changed_state(resumed, write_snapshot(loop_state))
    assert resumed == {"best": None, "best_scores": [1]}


def test_key_that_changed_code_adds_keeps_its_initial_value():
    def train(worker, keys):
        state = {key: np.zeros(1) for key in keys}
        for _ in worker.steps(state):
            for total in state.values():
                total += 1
        return {key: total[0] for key, total in state.items()}

    assert run_with_change(train, "a", "ab", is_refused=False) == {"a": 3, "b": 2}


@pytest.mark.parametrize("item_count", [3, 2000])
def test_new_length_of_a_list_that_steps_consume_is_refused(item_count):
    def train(worker, count):
        state = {"pending": list(range(count))}
        for _ in worker.steps(state):
            state["pending"].pop()

    with pytest.raises(MismatchError, match="start state key 'pending' at"):
        run_with_change(train, item_count, item_count + 1)


def test_new_value_of_an_attribute_that_steps_changed_is_refused_and_the_advice_works():
    def train(worker, arguments):
        initial, assigned = arguments
        model = torch.nn.Identity()
        model.options = types.SimpleNamespace(scale=initial)
        for step in worker.steps({"model": model}):
            if assigned and step == 1:
                model.options.scale = assigned
            model.options.scale /= 2
        return model.options.scale

    with pytest.raises(
        MismatchError, match=r"'model<attributes>/options/scale' at 8.*inside the loop"
    ):
        run_with_change(train, (1, None), (8, None))
    assert run_with_change(train, (1, None), (1, 8), is_refused=False) == 2


def create_sequential_schedule(optimizer):
    warmup = schedulers.LambdaLR(optimizer, lambda step: step / 4)
    cosine = schedulers.CosineAnnealingLR(optimizer, 8, eta_min=0.01)
    return schedulers.SequentialLR(optimizer, [warmup, cosine], [4])


def create_linear_and_cosine_schedule(optimizer):
    parts = [schedulers.LinearLR(optimizer, 0.1, 1, 4), schedulers.CosineAnnealingLR(optimizer, 8)]
    return schedulers.SequentialLR(optimizer, parts, [4])


def create_lambda_schedule(optimizer):
    return schedulers.LambdaLR(optimizer, lambda step: min((step + 1) / 4, np.cos(step / 9).item()))


def create_transformers_schedule(optimizer):
    return pytest.importorskip("transformers").get_cosine_schedule_with_warmup(optimizer, 4, 12)


def list_rates(worker, create_scheduler, rate, scale=1, halves_rate=False):
    optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], rate)
    state = {"optimizer": optimizer, "scheduler": create_scheduler(optimizer), "rates": []}
    for _ in worker.steps(state):
        (group,) = optimizer.param_groups
        scheduled_rate = group["lr"]
        group["lr"] *= scale
        state["rates"].append(group["lr"])
        optimizer.step()
        group["lr"] = scheduled_rate
        state["scheduler"].step()
        group["lr"] /= 1 + halves_rate
    return state["rates"]


@pytest.mark.parametrize("change_step", [2, 6])
@pytest.mark.parametrize(
    ("create_scheduler", "halves_rate"),
    [
        (create_sequential_schedule, False),
        (create_linear_and_cosine_schedule, False),
        (create_lambda_schedule, True),
        (create_lambda_schedule, False),
        (create_transformers_schedule, False),
    ],
)
def test_new_rate_under_a_schedule_is_refused_and_the_advice_works(
    create_scheduler, halves_rate, change_step
):
    def train(worker, arguments):
        return list_rates(worker, create_scheduler, *arguments, halves_rate)

    kill_steps = [change_step, change_step + 1, 9]
    with pytest.raises(
        MismatchError, match=r"scheduler setting 'optimizer/param_groups.*inside the loop"
    ):
        run_with_change(train, (0.1, 1), (0.5, 1), kill_steps, 12)
    old = LocalWorker(12).run_job(train, (0.1, 1))
    expected = old[:change_step] + [5 * rate for rate in old[change_step:]]
    assert run_with_change(train, (0.1, 1), (0.1, 5), kill_steps, 12, False) == expected


def test_loop_can_assign_the_first_rate_of_an_extended_lambda_schedule():
    def train(worker):
        worker.program, step_count = str(worker.generation), 2 * worker.generation
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], 1.0)
        scheduler = schedulers.LambdaLR(optimizer, lambda step: 1 - step / step_count)
        for _ in worker.steps(state := {"optimizer": optimizer, "scheduler": scheduler}):
            if scheduler.last_epoch == 2:
                optimizer.param_groups[0]["lr"] = 1 - scheduler.last_epoch / step_count
            state["rate"] = optimizer.param_groups[0]["lr"]
            optimizer.step()
            scheduler.step()
        return state["rate"]

    assert LocalWorker(3, [2], "", ["state"]).run_job(train) == 0.5


def test_unrelated_change_keeps_the_rate_of_a_schedule_that_reads_the_state():
    def train(worker, _argument):
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], 1.0)
        state = {"optimizer": optimizer, "token_count": 0}
        state["scheduler"] = schedulers.LambdaLR(optimizer, lambda _: state["token_count"] / 8)
        for _ in worker.steps(state):
            state["rate"] = optimizer.param_groups[0]["lr"]
            optimizer.step()
            state["scheduler"].step()
            state["token_count"] += 1
        return state["rate"]

    assert run_with_change(train, 1, 2, [1], 2, False, ["state"]) == LocalWorker(2).run_job(
        train, 1
    )


@pytest.mark.parametrize("wrapper", ["accelerate", "zero"])
def test_new_rate_of_a_wrapped_optimizer_is_refused_and_the_advice_works(wrapper, request):
    if wrapper == "zero":
        torch.distributed.init_process_group(
            "gloo", store=torch.distributed.HashStore(), rank=0, world_size=1
        )
        request.addfinalizer(torch.distributed.destroy_process_group)

    def train(worker, rates):
        rate, later_rate = rates
        weight = torch.nn.Parameter(torch.zeros((), dtype=torch.float64))
        if wrapper == "zero":
            zero_class = pytest.importorskip("torch.distributed.optim").ZeroRedundancyOptimizer
            optimizer = zero_class([weight], torch.optim.SGD, lr=rate)
        else:
            optimizer = torch.optim.SGD([weight], rate)
        scheduler = schedulers.LambdaLR(optimizer, lambda step: 1 - step / 8)
        inner = scheduler
        if wrapper == "accelerate":
            accelerator = pytest.importorskip("accelerate").Accelerator(cpu=True)
            request.addfinalizer(partial(accelerator.state._reset_state, True))
            optimizer, scheduler = accelerator.prepare(optimizer, scheduler)
        state = {"weight": weight, "optimizer": optimizer, "scheduler": scheduler, "updates": []}
        for step in worker.steps(state, save_variables=False):
            if step == 3:
                inner.base_lrs = [later_rate]
                optimizer.param_groups[0]["lr"] = later_rate * inner.lr_lambdas[0](inner.last_epoch)
            weight.grad = -torch.ones_like(weight.detach().zero_())
            optimizer.step()
            scheduler.step()
            state["updates"].append(weight.item())
        return state["updates"]

    expected = [rate * (1 - step / 8) for step, rate in enumerate([1, 1, 1, 4, 4, 4])]
    with pytest.raises(MismatchError, match="scheduler setting"):
        run_with_change(train, (1.0, 1.0), (4.0, 4.0), [3, 4], 6)
    assert run_with_change(train, (1.0, 1.0), (1.0, 4.0), [3, 4], 6, False) == expected


@pytest.mark.parametrize("keeps_gradients", [False, True])
@pytest.mark.parametrize("is_trained", [False, True])
def test_changed_program_freezes_or_unfreezes_a_parameter(is_trained, keeps_gradients):
    def train(worker, is_trained):
        model = torch.nn.ParameterList(torch.zeros(()) for _ in range(3))
        model[0].requires_grad_(is_trained)
        optimizer = torch.optim.SGD(model.parameters(), 1)
        for step in worker.steps({"model": model, "optimizer": optimizer}):
            if step == 0:
                model[1].requires_grad_(False)
            optimizer.zero_grad(set_to_none=not keeps_gradients)
            (-sum(model)).backward()
            optimizer.step()
        return [(parameter.item(), parameter.grad is not None) for parameter in model]

    first = (2, True) if is_trained else (1, False)
    assert run_with_change(train, not is_trained, is_trained) == [first, (0, False), (3, True)]


def test_changed_program_puts_a_module_into_evaluation_mode():
    def train(worker, is_training):
        for _ in worker.steps({"model": (model := torch.nn.Dropout().train(is_training))}):
            pass
        return model.training

    assert not run_with_change(train, True, False)


def train_layers(worker, arguments):
    """`groups` has the parameters of each group by index. Only `trained` require a gradient."""
    groups, trained, added, is_optimizer_first = arguments
    model = torch.nn.ParameterList(torch.zeros(()) for _ in range(3))
    for index, parameter in enumerate(model):
        parameter.requires_grad_(index in trained)
    optimizer = torch.optim.SGD([{"params": [model[i] for i in group]} for group in groups], 1)
    items = [("model", model), ("optimizer", optimizer)]
    for step in worker.steps(dict(items[::-1] if is_optimizer_first else items)):
        if step == 0 and added:
            optimizer.add_param_group({"params": [model[i].requires_grad_() for i in added]})
        model.zero_grad()
        (-sum(model)).backward()
        optimizer.step()
    return [parameter.item() for parameter in model]


@pytest.mark.parametrize("is_optimizer_first", [False, True])
@pytest.mark.parametrize(
    ("old_groups", "new_groups", "trained"),
    [
        ([[1]], [[0, 1]], [0, 1]),
        ([[1]], [[1], [0]], [0, 1]),
        ([[0, 1]], [[0], [1]], [0, 1]),
        ([[0, 1]], [[0]], [0, 1]),
        ([[1]], [[0]], [0]),
        ([[0], [1]], [[1]], [1]),
    ],
)
def test_other_parameter_groups_are_refused(old_groups, new_groups, trained, is_optimizer_first):
    old = old_groups, old_groups[0] + old_groups[-1], [], is_optimizer_first
    with pytest.raises(MismatchError, match="optimizer"):
        run_with_change(train_layers, old, (new_groups, trained, [], is_optimizer_first))


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        (([[0, 1]], [0, 1], [], False), ([[1]], [1], [], False), [1, 3, 0]),
        (([[0]], [0], [1], False), ([[0]], [0], [1], False), [3, 3, 0]),
        (([[0]], [0], [1], True), ([[0]], [0], [1], True), [3, 3, 0]),
    ],
)
def test_groups_may_lose_frozen_parameters_and_grow_in_a_step(old, new, expected):
    assert run_with_change(train_layers, old, new, is_refused=old != new) == expected


@pytest.mark.parametrize("new", [([[0, 1]], [1]), ([[0, 1, 2]], [0, 1, 2])])
def test_snapshot_without_initial_flags_needs_a_confirmation(monkeypatch, new):
    """Release 0.3.0 did not store them, so a step may have caused the difference."""
    with monkeypatch.context() as patch:
        patch.setattr(GradientFlags, "describe_initial_values", lambda *_: None)
        (first := LocalWorker(1, [9], "old")).run_job(train_layers, ([[0, 1]], [0, 1], [], False))

    def resume(arguments, accepted_changes=()):
        worker = LocalWorker(2, (), "new", accepted_changes)
        worker.snapshot = first.snapshot
        return worker.run_job(train_layers, (*arguments, [], False))

    with pytest.raises(MismatchError, match="--allow-change state"):
        resume(new)
    assert resume(new, ["state"]) == resume(([[0, 1]], [0, 1])) == [2, 2, 0]
