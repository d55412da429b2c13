"""A restore keeps the `param_groups` and `state` that wrappers share with their optimizers."""

import copy
import itertools
from collections import defaultdict
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.unit.state.helpers import LocalWorker, LostVariablesError, check_job, list_lost_names

torch = pytest.importorskip("torch")
Optimizer = torch.optim.Optimizer


class PlainWrapper:
    """Delegates its state_dict, and reads the inner optimizer's state through an alias."""

    def __init__(self, parameters):
        self.inner = torch.optim.Adam(parameters, 0.1)
        self.param_groups, self.state = self.inner.param_groups, self.inner.state

    def step(self):
        self.inner.step()
        for entry in self.state.values():
            entry["exp_avg"] *= 0.5

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state_dict):
        self.inner.load_state_dict(state_dict)


class DelegatingWrapper(PlainWrapper, Optimizer):
    pass


class InheritingWrapper(Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        PlainWrapper.__init__(self, parameters)

    def step(self):
        PlainWrapper.step(self)


class RebindingWrapper(DelegatingWrapper):
    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        self.param_groups, self.state = self.inner.param_groups, self.inner.state


class NestedWrapper(DelegatingWrapper):
    def __init__(self, parameters):
        self.inner = RebindingWrapper(parameters)
        self.param_groups, self.state = self.inner.param_groups, self.inner.state


class UnsavedAliasWrapper(PlainWrapper):
    """`aliases` is in `process_local`, so only load_state_dict restores it."""

    def __init__(self, parameters):
        self.inner = torch.optim.Adam(parameters, 0.1)
        self.aliases = SimpleNamespace(groups=self.inner.param_groups)

    param_groups = property(lambda self: self.aliases.groups)
    state = property(lambda self: self.inner.state)

    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        self.aliases = SimpleNamespace(groups=self.inner.param_groups)


class ForwardingWrapper(Optimizer):
    """It has no containers until the inherited load_state_dict assigns them."""

    def __init__(self, parameters):
        self.inner = torch.optim.Adam(parameters, 0.1)

    def __getattr__(self, name):
        return getattr(vars(self)["inner"], name)

    def step(self):
        PlainWrapper.step(self)


class Lookahead(Optimizer):
    """The "state" of its state_dict is that of the inner optimizer, not its own."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.inner = torch.optim.Adam(parameters, 0.1)
        self.param_groups = self.inner.param_groups

    def step(self):
        self.inner.step()
        for parameter in self.param_groups[0]["params"]:
            slow = self.state[parameter].setdefault("slow", parameter.detach().clone())
            parameter.data.copy_(slow.lerp_(parameter.data, 0.5))

    def state_dict(self):
        return self.inner.state_dict() | {"slow_state": super().state_dict()["state"]}

    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict | {"state": state_dict["slow_state"]})
        self.inner.load_state_dict(state_dict)


class PlainCombination:
    def __init__(self, parameters):
        self.optimizers = create_optimizers(parameters)
        self.param_groups = self.list_groups()

    def list_groups(self):
        return [group for optimizer in self.optimizers for group in optimizer.param_groups]

    def step(self):
        for optimizer in self.optimizers:
            optimizer.step()

    def state_dict(self):
        return [optimizer.state_dict() for optimizer in self.optimizers]

    def load_state_dict(self, state_dict):
        for optimizer, saved in zip(self.optimizers, state_dict, strict=True):
            optimizer.load_state_dict(saved)


class Combination(PlainCombination, Optimizer):
    pass


class PropertyCombination(Combination):
    def __init__(self, parameters):
        self.optimizers = create_optimizers(parameters)

    param_groups = property(Combination.list_groups)

    def state_dict(self):
        return {"optimizers": super().state_dict()}

    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict["optimizers"])


class OmittingAdam(torch.optim.Adam):
    """Its load_state_dict reads the previous groups after the base class has replaced them."""

    def state_dict(self):
        state_dict = super().state_dict()
        del state_dict["param_groups"][0]["betas"]
        return state_dict

    def load_state_dict(self, state_dict):
        previous_groups = self.param_groups
        super().load_state_dict(state_dict)
        self.param_groups[0]["betas"] = previous_groups[0]["betas"]


def create_optimizers(parameters):
    return [torch.optim.Adam(parameters[:1], 0.1), torch.optim.SGD(parameters[1:], 0.1)]


def train(worker, optimizer_class, has_inner_key=False, change_optimizer=None):
    weights = [torch.nn.Parameter(torch.ones(2)) for _ in range(2)]
    optimizer = optimizer_class(weights)
    state = {"weights": weights, "inner": has_inner_key and optimizer.inner, "optimizer": optimizer}
    for step in worker.steps(state, process_local=["state/optimizer<attributes>/aliases"]):
        if change_optimizer and step == 2:
            change_optimizer(optimizer)
        for weight in weights[: 1 + step // 3]:  # The second gets its optimizer state in step 3.
            weight.grad = weight.detach() + step
        optimizer.step()
        for index in range(len(optimizer.param_groups) if step % 2 else 0):
            optimizer.param_groups[index]["lr"] *= 0.5
    return [weight.tolist() for weight in weights]


@pytest.mark.parametrize("has_inner_key", [False, True])
@pytest.mark.parametrize(
    "wrapper_class",
    [
        PlainWrapper,
        DelegatingWrapper,
        InheritingWrapper,
        RebindingWrapper,
        NestedWrapper,
        UnsavedAliasWrapper,
        ForwardingWrapper,
        Lookahead,
    ],
)
def test_wrapper_resumes_exactly(wrapper_class, has_inner_key):
    check_job(train, wrapper_class, has_inner_key)


@pytest.mark.parametrize("wrapper_class", [PlainCombination, Combination, PropertyCombination])
def test_wrapper_of_several_optimizers_resumes_exactly(wrapper_class):
    check_job(train, wrapper_class)


def test_load_state_dict_can_read_the_previous_groups():
    check_job(train, OmittingAdam)


def test_restore_does_not_use_the_placeholder_of_an_unsaved_attribute():
    check_job(train, RebindingWrapper, False, lambda wrapper: setattr(wrapper, "log", [iter([0])]))


def train_tasks(worker):
    weight = torch.nn.Parameter(torch.ones(2))
    optimizer = torch.optim.Adam([weight], 0.1)
    tasks = [optimizer.state, defaultdict(dict)]
    state = {"weight": weight, "optimizer": optimizer, "tasks": tasks}
    for step in worker.steps(state):
        optimizer.state = tasks[step // 2 % 2]
        weight.grad = weight.detach() + step
        optimizer.step()
    return weight.tolist()


def test_step_can_exchange_the_state_of_an_optimizer():
    check_job(train_tasks)


def list_group_keys(worker):
    weight = torch.nn.Parameter(torch.ones(2))
    optimizer = torch.optim.Adam([weight], 0.1)
    state = {"weight": weight, "groups": optimizer.param_groups, "optimizer": optimizer}
    for _ in worker.steps(state):
        state["groups"][0]["lr"] = state["groups"][0].pop("lr") / 2
    return list(optimizer.param_groups[0])


def test_group_keeps_its_key_order():
    check_job(list_group_keys)


def reload_optimizer(optimizer):
    optimizer.load_state_dict(optimizer.state_dict())
    optimizer.param_groups, optimizer.state = optimizer.inner.param_groups, optimizer.inner.state


def add_group(optimizer):
    optimizer.inner.add_param_group({"params": [torch.nn.Parameter(torch.ones(2))]})


@pytest.mark.parametrize("change_optimizer", [reload_optimizer, add_group])
def test_step_can_change_the_groups_of_an_optimizer_subclass(change_optimizer):
    check_job(train, RebindingWrapper, False, change_optimizer)


def test_step_can_load_a_plain_wrapper():
    check_job(train, PlainWrapper, False, reload_optimizer)


def test_step_can_add_a_group_to_a_plain_wrapper():
    check_job(train, PlainWrapper, False, add_group)


def test_step_can_assign_the_state_of_a_forwarding_wrapper():
    check_job(train, ForwardingWrapper, False, lambda wrapper: setattr(wrapper, "state", {}))


def replace_containers(worker, read_result):
    weight = torch.nn.Parameter(torch.ones(2))
    optimizer = torch.optim.Adam([weight], 0.1)
    state = {"weight": weight, "optimizer": optimizer}
    for step in worker.steps(state):
        if step == 2:
            optimizer.load_state_dict(optimizer.state_dict())
            state["moments"] = optimizer.state
    return read_result(optimizer, state["moments"])


def test_replaced_optimizer_state_keeps_its_alias():
    check_job(replace_containers, lambda optimizer, moments: optimizer.state is moments)


def test_reloaded_group_keeps_its_key_order():
    check_job(replace_containers, lambda optimizer, _: list(optimizer.param_groups[0]))


def alias_containers(worker, change_name, is_alias_first, rate=0.5):
    weights = [torch.nn.Parameter(torch.ones(2)) for _ in range(3)]
    optimizer = torch.optim.Adam([{"params": [weight]} for weight in weights[:2]], rate)
    state = dict.fromkeys(["aliases"] * is_alias_first) | {"weights": weights, "adam": optimizer}
    for step in worker.steps(state):
        if step == 1 and change_name == "reload":
            optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
        elif step == 1 and change_name == "add":
            optimizer.add_param_group({"lr": 0.25, "params": weights[2:]})
        elif step == 1 and change_name == "remove":
            del optimizer.param_groups[0]
        elif step == 2:
            state["aliases"] = [optimizer.state, optimizer.param_groups, *optimizer.param_groups]
        for weight in weights[1:]:
            weight.grad = weight.detach() + step
        optimizer.step()
    containers = [optimizer.state, optimizer.param_groups, *optimizer.param_groups]
    assert list(map(id, containers)) == list(map(id, state["aliases"]))
    groups = [(list(group), group["lr"]) for group in optimizer.param_groups]
    return groups, [weight.tolist() for weight in weights]


@pytest.mark.parametrize("is_alias_first", [False, True])
@pytest.mark.parametrize("change_name", ["none", "reload", "add", "remove"])
def test_step_can_store_aliases_of_the_containers(change_name, is_alias_first):
    check_job(alias_containers, change_name, is_alias_first, step_count=4)


@pytest.mark.parametrize("is_alias_first", [False, True])
@pytest.mark.parametrize("change_name", ["none", "reload"])
def test_new_rate_reaches_a_group_with_an_alias(change_name, is_alias_first):
    def change_rate(worker):
        worker.program, rate = ("old", 0.5) if worker.generation == 1 else ("new", 2.0)
        return alias_containers(worker, change_name, is_alias_first, rate)

    groups, _ = LocalWorker(5, [3, 4], "", ["state", "state:adam"]).run_job(change_rate)
    assert [rate for _, rate in groups] == [2.0, 2.0]


def test_process_local_alias_follows_a_reloaded_group():
    def reload_group(worker):
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(2))], 1.0)
        (group,) = optimizer.param_groups
        for step in worker.steps({"optimizer": optimizer}, process_local=["group"]):
            if step == 1:
                optimizer.load_state_dict(optimizer.state_dict())
                (group,) = optimizer.param_groups
            group["lr"] /= 2
        return optimizer.param_groups[0]["lr"]

    check_job(reload_group)


class ExtendingWrapper(PlainWrapper):
    def load_state_dict(self, state_dict):
        for _ in state_dict["param_groups"][1:]:
            add_group(self)
        super().load_state_dict(state_dict)


def test_load_state_dict_can_add_the_saved_groups():
    check_job(train, ExtendingWrapper, False, add_group)


def test_optimizer_with_two_key_paths_shares_no_container():
    class OwnOptimizer(torch.optim.SGD):
        def state_dict(self):
            return super().state_dict()

    def run_job(worker):
        optimizer = OwnOptimizer([torch.nn.Parameter(torch.ones(1))], 1.0)
        for _ in worker.steps([optimizer, optimizer]):
            optimizer.param_groups[0]["lr"] /= 2
        return optimizer.param_groups[0]["lr"]

    check_job(run_job, step_count=2)


def test_optimizer_subclass_is_named_if_its_inner_optimizer_has_dropped_their_state():
    def replace_inner_state(optimizer):
        optimizer.inner.state = defaultdict(dict)

    names = list_lost_names(train, RebindingWrapper, False, replace_inner_state)
    assert names == ["state/optimizer<containers>"]
    check_job(train, RebindingWrapper, False, lambda optimizer: optimizer.inner.state.clear())


@pytest.mark.xfail(strict=True, raises=LostVariablesError, reason="wrapper_step_named_as_lost")
def test_step_can_load_a_forwarding_wrapper():
    def load_wrapper(worker):
        class Wrapper(ForwardingWrapper):
            def step(self):
                self.inner.step()

        return train(worker, Wrapper, False, lambda o: o.load_state_dict(o.state_dict()))

    check_job(load_wrapper)


def test_restore_does_not_make_a_forwarding_wrapper_run_global_hooks():
    from torch.optim.optimizer import register_optimizer_step_post_hook

    def run_job(worker):
        class Wrapper(ForwardingWrapper):
            def step(self):
                self.inner.step()

        optimizer, calls = Wrapper([torch.nn.Parameter(torch.ones(1))]), []
        with register_optimizer_step_post_hook(lambda *_: calls.append(len(calls))):
            for _ in worker.steps({"optimizer": optimizer, "calls": calls}):
                optimizer.step()
        return calls

    check_job(run_job, step_count=2)


def test_unsaved_alias_of_earlier_groups_is_kept_or_named():
    def reload_inner(optimizer):
        optimizer.inner.load_state_dict(optimizer.inner.state_dict())

    with suppress(LostVariablesError):
        check_job(train, UnsavedAliasWrapper, False, reload_inner)


class Float32Momentum(Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter].setdefault("total", torch.zeros(2)).add_(0.1)


class PlainHolder(PlainWrapper):
    def __init__(self, inner):
        self.inner = inner

    param_groups = property(lambda self: self.inner.param_groups)


class OptimizerHolder(PlainHolder, Optimizer):
    pass


@pytest.mark.parametrize("keys", [["outer"], ["inner", "outer"], ["outer", "inner"]])
@pytest.mark.parametrize("middle_class", [PlainHolder, OptimizerHolder])
@pytest.mark.parametrize("outer_class", [PlainHolder, OptimizerHolder])
def test_wrapped_optimizer_keeps_the_dtype_of_its_state(outer_class, middle_class, keys):
    def accumulate(worker):
        weight = torch.nn.Parameter(torch.ones(2, dtype=torch.bfloat16))
        inner = Float32Momentum([weight])
        outer = outer_class(middle_class(inner))
        for _ in worker.steps({key: inner if key == "inner" else outer for key in keys}):
            inner.step()
        return inner.state[weight]["total"].tolist()

    check_job(accumulate, step_count=2)


@pytest.mark.parametrize(
    "operations", list(itertools.permutations(["add", "remove", "reverse", "reload", "move"], 3))
)
def test_each_group_keeps_its_own_parameters(operations):
    def change_groups(worker):
        weights = [torch.nn.Parameter(torch.ones(1)) for _ in range(5)]
        first = torch.optim.SGD([{"params": weights[:1]}, {"params": weights[1:3]}], 1.0)
        second = torch.optim.SGD(weights[3:4], 0.5)
        for step in worker.steps({"weights": weights, "first": first, "second": second}):
            match operations[step : step + 1]:
                case ["add"]:
                    first.add_param_group({"params": weights[4:], "lr": 0.25})
                case ["remove"]:
                    del first.param_groups[0]
                case ["reverse"]:
                    first.param_groups.reverse()
                case ["reload"]:
                    first.load_state_dict(first.state_dict())
                case ["move"]:
                    second.param_groups[0] = first.param_groups.pop(0)
            for weight in weights:
                weight.grad = torch.ones(1)
            first.step()
            second.step()
        return [weight.item() for weight in weights]

    check_job(change_groups, step_count=5)
