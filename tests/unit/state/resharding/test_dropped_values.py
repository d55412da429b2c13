"""What steps have changed beside the tensors that a function in `reshard` provides."""

import copy
import dataclasses
from collections import defaultdict, deque

import numpy as np
import pytest
import torch
from torch import nn

from stepmark.errors import MismatchError
from tests.unit.state.helpers import create_loop_state, write_snapshot
from tests.unit.state.resharding.resize_runs import MemoryParts
from tests.unit.state.resharding.test_module_values import (
    WRAPPERS,
    OptimizerHolder,
    copy_both,
    copy_first,
    create_partitioned_state,
    select_other_parameters,
    unwrap_model,
)
from tests.unit.state.resharding.test_torch_values import resize_ranks, save_ranks


@dataclasses.dataclass
class Slot:
    parameter: nn.Parameter
    count: int
    shared: list


class History(deque):
    pass


class Table(defaultdict):
    pass


def create_aliases(model, rank):
    shared = [rank]
    return [Slot(model[0].weight, rank, shared), shared, shared]


def add_count(table):
    table[next(iter(table))] += 1


# Each has a function that creates the attribute from a model and its rank, and one that changes it.
ATTRIBUTES = {
    "optimizer": (
        lambda model, rank: torch.optim.SGD(model.parameters(), lr=1 + rank),
        lambda optimizer: optimizer.param_groups[0].update(lr=0.5),
    ),
    "instance": (create_aliases, lambda items: setattr(items[0], "count", 9)),
    "alias": (create_aliases, lambda items: items[1].append(9)),
    "dict by parameter": (lambda model, rank: dict.fromkeys(model.parameters(), rank), add_count),
    "set": (lambda model, _: {(p, n) for n, p in model.named_parameters()}, set.pop),
    "list of parameters": (lambda model, rank: list(model.parameters())[rank:], list.pop),
    "string": (lambda m, _: {"weight": m[0].weight, "mode": "é"}, lambda d: d.update(mode="è")),
    "numpy": (lambda m, _: {"n": np.float32(1), "nan": np.nan, "weight": m[0].weight}, add_count),
    "packed": (lambda m, rank: dict.fromkeys(range(2000), rank) | {-1: m[0].weight}, add_count),
    "deque": (lambda model, _: History([model[0].weight, 1], 5), History.pop),
    "defaultdict": (lambda model, _: Table(int, count=1, weight=model[0].weight), add_count),
}


def resume_ranks(parts, create_state):
    """Return the parts of the same job after a resume."""
    snapshots = []
    for rank, snapshot in enumerate(parts.snapshots):
        loop_state = create_loop_state(create_state(rank, parts.rank_count), save_variables=False)
        loop_state.restore_snapshot(snapshot, 1)
        list(loop_state.wrap_batches(iter([0])))
        snapshots.append(write_snapshot(loop_state, rank))
    return MemoryParts(snapshots)


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("kind", ATTRIBUTES)
def test_attribute_with_parameters_is_named_only_if_steps_have_changed_it(kind, is_resumed):
    create_attribute, change_attribute = ATTRIBUTES[kind]

    def create_state(rank, _):
        model = nn.Sequential(*(nn.PReLU() for _ in range(4)))
        model.extra = create_attribute(model, rank)
        return {"model": model}

    def resize_model(changed_rank, **options):
        def run_step(state, rank, _):
            nn.init.constant_(state["model"][0].weight, 7 + rank)
            if rank == changed_rank:
                change_attribute(state["model"].extra)

        parts = save_ranks(2, create_state, run_step)
        parts = resume_ranks(parts, create_state) if is_resumed else parts
        states = resize_ranks(parts, 3, create_state, create_functions=copy_first, **options)
        assert [state["model"][0].weight.item() for state in states] == [7] * 3

    resize_model(None)
    with pytest.raises(MismatchError, match='changed "state/model<attributes>/extra"'):
        resize_model(1)
    resize_model(1, process_local=["state/model<attributes>/extra"])


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_rate_inside_a_parallel_model_in_reshard_is_named(wrapper):
    def create_state(_, world_size):
        states.append(state := {"model": WRAPPERS[wrapper](nn.Linear(2, 2), world_size)})
        unwrap_model(state).optimizer = torch.optim.SGD(state["model"].parameters(), lr=1)
        return state

    def resize_model(rate):
        def set_rate(state, *_):
            unwrap_model(state).optimizer.param_groups[0]["lr"] = rate

        parts = save_ranks(2, create_state, set_rate)
        resize_ranks(parts, 3, create_state, create_functions=lambda *_: functions)

    states, functions = [], {"model": lambda _: states[-1]["model"].state_dict()}
    resize_model(1)
    with pytest.raises(MismatchError, match=r"changed .*optimizer"):
        resize_model(0.5)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="reshard_resets_inner_optimizer"
)
def test_other_parameter_in_a_list_of_the_same_length_is_named():
    def create_state(*_):
        model = nn.Sequential(nn.PReLU(), nn.PReLU())
        model.frozen = [model[0].weight]
        return {"model": model}

    def freeze_other_layer(state, *_):
        state["model"].frozen[0] = state["model"][1].weight

    parts = save_ranks(2, create_state, freeze_other_layer)
    with pytest.raises(MismatchError):
        resize_ranks(parts, 3, create_state, create_functions=copy_first)


class Learner(nn.PReLU):
    def __init__(self, momentum=0):
        super().__init__()
        self.optimizer = torch.optim.SGD(self.parameters(), lr=1, momentum=momentum)


class SavingLearner(Learner):
    def get_extra_state(self):
        return self.optimizer.state_dict()

    def set_extra_state(self, state):
        self.optimizer.load_state_dict(state)


def halve_rate(state, *_):
    model = state["model"]
    model(-torch.ones(1)).backward()
    model.optimizer.step()
    model.zero_grad()
    model.optimizer.param_groups[0]["lr"] /= 2


@pytest.mark.parametrize("momentum", [0, 0.5])
@pytest.mark.parametrize("source", ["extra state", "own key", "holder", "copy"])
def test_rate_of_an_inner_optimizer_survives_if_a_rule_restores_it(source, momentum):
    def create_state(*_):
        model = (SavingLearner if source == "extra state" else Learner)(momentum)
        holders = {"own key": model.optimizer, "holder": OptimizerHolder(model.optimizer)}
        return {"model": model} | ({"optimizer": holders[source]} if source in holders else {})

    options = (
        {"replicated_keys": ["model"]} if source == "copy" else {"create_functions": copy_both}
    )
    states = resize_ranks(save_ranks(2, create_state, halve_rate), 3, create_state, **options)
    assert [state["model"].optimizer.param_groups[0]["lr"] for state in states] == [0.5] * 3


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("location", ["key", "holder", "attribute"])
def test_function_must_assign_the_parameters_that_steps_have_changed(location, is_resumed):
    def create_state(rank, world_size):
        state = create_partitioned_state(rank, world_size)
        optimizers.append(optimizer := state.pop("optimizer"))
        if location == "attribute":
            state["model"].optimizer = optimizer
            return state
        return state | {"optimizer": optimizer if location == "key" else OptimizerHolder(optimizer)}

    def select_parameters(state, rank, _):
        if rank == 1:
            select_other_parameters(state | {"optimizer": optimizers[-1]})

    def assign_parameters(old):
        group = optimizers[-1].param_groups[0]
        group["params"] = list(group["params"])
        return old[0]

    def resize_job(run_step, create_functions):
        parts = save_ranks(2, create_state, run_step)
        parts = resume_ranks(parts, create_state) if is_resumed else parts
        resize_ranks(parts, 3, create_state, create_functions=create_functions)

    optimizers = []
    resize_job(lambda *_: None, copy_both)
    with pytest.raises(MismatchError, match="other parameters than before the first step"):
        resize_job(select_parameters, copy_both)
    resize_job(select_parameters, lambda *_: copy_both() | {"model": assign_parameters})


class CountingModule(nn.PReLU):
    def __init__(self):
        super().__init__()
        self.slot = Slot(self.weight, 0, [])

    def get_extra_state(self):
        return self.slot.count

    def set_extra_state(self, count):
        self.slot.count = count


def test_function_may_restore_an_attribute_on_only_one_rank():
    def create_state(*_):
        return {"model": CountingModule()}

    def create_functions(rank, _):
        def add_counts(old):
            return old[0] | {"_extra_state": sum(s["_extra_state"] for s in old if rank == 1)}

        return {"model": add_counts}

    parts = save_ranks(2, create_state, lambda state, *_: state["model"].set_extra_state(4))
    states = resize_ranks(parts, 3, create_state, create_functions=create_functions)
    assert [state["model"].slot.count for state in states] == [0, 8, 0]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_function_may_replace_the_optimizer_or_extend_it_on_one_rank(is_replaced):
    def create_state(*_):
        model = nn.Sequential(nn.PReLU(), nn.PReLU())
        states.append({"model": model, "optimizer": torch.optim.SGD(model[0].parameters())})
        return states[-1]

    def unfreeze_layer(state, rank, world_size):
        if is_replaced:
            state["optimizer"] = torch.optim.SGD(state["model"].parameters())
        elif rank == world_size - 1:
            state["optimizer"].add_param_group({"params": [state["model"][1].weight]})

    def create_functions(rank, world_size):
        def restore_optimizer(_):
            unfreeze_layer(states[-1], rank, world_size)
            return states[-1]["optimizer"].state_dict()

        return copy_both() | {"optimizer": restore_optimizer}

    def count_parameters(state, *_):
        return sum(len(group["params"]) for group in state["optimizer"].param_groups)

    states = []
    parts = save_ranks(2, create_state, unfreeze_layer)
    options = {"create_functions": create_functions, "read_result": count_parameters}
    counts = resize_ranks(parts, 3, create_state, **options)
    assert counts == ([2, 2, 2] if is_replaced else [1, 1, 2])


SCHEDULER_MARK = pytest.mark.xfail(
    strict=True, raises=MismatchError, reason="reshard_names_optimizer_of_scheduler"
)


@pytest.mark.parametrize("is_declared", [pytest.param(False, marks=SCHEDULER_MARK), True])
def test_scheduler_may_have_a_function_in_reshard(is_declared):
    def create_state(*_):
        state = create_uniform_state()
        return state | {"scheduler": torch.optim.lr_scheduler.StepLR(state["optimizer"], 1)}

    def advance_schedule(state, *_):
        state["optimizer"].step()
        state["scheduler"].step()

    [state] = resize_ranks(
        save_ranks(2, create_state, advance_schedule),
        1,
        create_state,
        create_functions=lambda *_: copy_both() | {"scheduler": lambda old: old[0]},
        process_local=["state/scheduler<attributes>/optimizer"] if is_declared else [],
    )
    assert state["scheduler"].last_epoch == 1


@pytest.mark.parametrize("is_rebound", [False, True])
def test_other_parameter_of_an_exchanged_optimizer_is_named(is_rebound):
    def create_state(*_):
        model = nn.Sequential(nn.PReLU(), nn.PReLU())
        first, second = (torch.optim.SGD(layer.parameters()) for layer in model)
        return {"model": model, "optimizer": first, "other": second}

    def exchange_optimizers(state, *_):
        state["optimizer"], state["other"] = state["other"], state["optimizer"]
        if is_rebound:
            state["optimizer"].param_groups[0]["params"] = [state["model"][0].weight]

    def create_functions(*_):
        return copy_both() | {"other": lambda old: old[0]}

    parts = save_ranks(2, create_state, exchange_optimizers)
    if is_rebound:
        with pytest.raises(MismatchError, match="the optimizer in state key"):
            resize_ranks(parts, 3, create_state, create_functions=create_functions)
    else:
        for state in resize_ranks(parts, 3, create_state, create_functions=create_functions):
            assert state["optimizer"].param_groups[0]["params"][0] is state["model"][1].weight


def create_uniform_state(*_):
    return create_partitioned_state(0, 1)


@pytest.mark.parametrize("program", ["", "changed"])
def test_function_may_assign_parameters_that_are_equal_on_all_ranks(program):
    def create_state(*_):
        states.append(create_uniform_state())
        return states[-1]

    def assign_parameters(old):
        select_other_parameters(states[-1])
        return old[0]

    states = []
    parts = save_ranks(2, create_state, select_other_parameters)
    functions = copy_both() | {"optimizer": assign_parameters}
    [state] = resize_ranks(
        parts, 1, create_state, create_functions=lambda *_: functions, program=program
    )
    assert state["optimizer"].param_groups[0]["params"][0] is state["model"][2].weight


def test_new_ranks_may_start_with_the_parameters_that_steps_have_assigned():
    def create_state(_, world_size):
        model = nn.Sequential(nn.PReLU(), nn.PReLU())
        state = {"model": model, "optimizer": torch.optim.SGD(model[0].parameters())}
        return add_group(state) if world_size == 3 else state

    def add_group(state, *_):
        state["optimizer"].add_param_group({"params": [state["model"][1].weight]})
        return state

    resize_ranks(
        save_ranks(2, create_state, add_group), 3, create_state, create_functions=copy_both
    )


def test_step_may_replace_a_model_and_its_optimizer_by_copies():
    def create_state(*_):
        model = nn.PReLU()
        return {"model": model, "optimizer": torch.optim.SGD(model.parameters())}

    def copy_state(state, *_):
        state.update(copy.deepcopy(state))

    parts = save_ranks(2, create_state, copy_state)
    resize_ranks(parts, 3, create_state, create_functions=copy_both)


def test_step_may_add_a_cached_buffer_to_a_ddp_model_in_reshard():
    def create_state(*_):
        model = nn.BatchNorm1d(2)
        model.register_buffer("cache", None, persistent=False)
        return {"model": nn.parallel.DistributedDataParallel(model, init_sync=False)}

    def fill_cache(state, *_):
        unwrap_model(state).cache = torch.ones(2)
        state["model"]._assign_modules_buffers()  # As each forward pass does.

    resize_ranks(
        save_ranks(2, create_state, fill_cache),
        3,
        create_state,
        create_functions=copy_first,
        process_local=["state/model<attributes>/module.cache"],
    )
