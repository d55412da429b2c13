"""A restore keeps the `param_groups` and `state` that wrappers share with their optimizers."""

from collections import defaultdict
from types import SimpleNamespace

import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import check_job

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="step_changes_wrapped_param_groups")
def test_step_can_load_a_plain_wrapper():
    check_job(train, PlainWrapper, False, reload_optimizer)


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="step_changes_wrapped_param_groups")
def test_step_can_add_a_group_to_a_plain_wrapper():
    check_job(train, PlainWrapper, False, add_group)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="forwarding_wrapper_own_state_overwrites_inner"
)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rebound_optimizer_state_alias_lost")
def test_replaced_optimizer_state_keeps_its_alias():
    check_job(replace_containers, lambda optimizer, moments: optimizer.state is moments)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="reloaded_group_key_order_fails_replay"
)
def test_reloaded_group_keeps_its_key_order():
    check_job(replace_containers, lambda optimizer, _: list(optimizer.param_groups[0]))
