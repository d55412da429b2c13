"""Steps attach a module that the state also holds elsewhere, or replace one that it shares."""

import copy
from unittest import mock

import pytest

from stepmark.errors import MismatchError
from stepmark.state.snapshot import origins
from tests.unit.state.helpers import LocalWorker, check_job, track_state

torch = pytest.importorskip("torch")
nn = torch.nn


class Scale(nn.Module):
    def __init__(self, factor):
        super().__init__()
        self.factor, self.call_count = factor, 0
        self.weight = nn.Parameter(torch.rand(()))

    def forward(self, inputs):
        self.call_count += 1
        return inputs * self.factor * self.weight + 1 / self.call_count


def create_state(is_model_first):
    heads = nn.Sequential(Scale(0.5), Scale(1.5), Scale(2.5))
    state = {"model": nn.Sequential(heads[0], Scale(0.25)), "heads": heads, "spare": Scale(1.25)}
    return state if is_model_first else dict(reversed(state.items()))


def append_spare(state, step):
    if step == 1:
        state["model"].append(state["spare"])


def append_and_remove_spare(state, step):
    state["model"].pop(-1) if step % 2 else state["model"].append(state["spare"])


def replace_by_spare(state, step):
    if step == 1:
        state["model"][1] = state["spare"]


def replace_by_spare_and_delete_its_key(state, step):
    replace_by_spare(state, step)
    if step == 3:
        del state["spare"]


def select_head(state, step):
    state["model"][0] = state["heads"][step % 3]


def select_head_once(state, step):
    if step == 1:
        state["model"][0] = state["heads"][2]


def replace_selected_head_in_its_list(state, step):
    select_head_once(state, step)
    if step == 3:
        state["heads"][2] = Scale(0.125)


def copy_shared_head(state, step):
    if step == 1:
        state["model"][0] = copy.deepcopy(state["model"][0])


def exchange_layers(state, step):
    if step == 1:
        state["model"][1], state["heads"][1] = state["heads"][1], state["model"][1]


def move_head(state, step):
    if step == 1:
        state["model"].append(state["heads"].pop(1))
    if step == 3:
        state["heads"].append(state["model"].pop(-1))


def move_spare(state, step):
    if step == 1:
        state["model"].append(state.pop("spare"))


def select_head_by_key(state, step):
    state["current"] = state["heads"][step % 3]


def replace_key_of_shared_head(state, step):
    if step == 1:
        state["model"].append(state["spare"])
    if step == 3:
        state["spare"] = Scale(0.125)


def move_shared_head(state, step):
    if step == 1:
        state["model"][0], state["model"][1] = state["model"][1], state["model"][0]


def share_new_module(state, step):
    if step == 1:
        state["model"][1] = state["heads"][1] = Scale(0.125)


def append_new_module_twice(state, step):
    if step == 1:
        state["heads"].append(state["model"].append(Scale(0.125))[-1])


def copy_model(state, step):
    if step == 1:
        state["model"] = copy.deepcopy(state["model"])


def promote_spare(state, step):
    state["model"][1], state["spare"] = state["spare"], Scale(step / 8)


def attach_to_each_other(state, step):
    if step == 1:
        state["model"].append(state["heads"][1])
        state["heads"].append(state["model"][1])


def append_and_extend_heads(state, step):
    if step == 1:
        state["model"].append(state["heads"])
    if step in (2, 4):
        state["heads"].append(Scale(0.75))


def wrap_spare(state, step):
    if step == 1:
        state["model"].append(nn.Sequential(state["spare"], nn.Tanh()))


@pytest.mark.parametrize("is_model_first", [True, False])
@pytest.mark.parametrize(
    "change_state",
    [
        append_spare,
        append_and_remove_spare,
        replace_by_spare,
        replace_by_spare_and_delete_its_key,
        select_head,
        select_head_once,
        replace_selected_head_in_its_list,
        copy_shared_head,
        exchange_layers,
        move_shared_head,
        share_new_module,
        append_new_module_twice,
        copy_model,
        promote_spare,
        move_head,
        move_spare,
        pytest.param(
            select_head_by_key,
            marks=pytest.mark.xfail(
                strict=True, raises=MismatchError, reason="attached_state_module_cannot_resume"
            ),
        ),
        replace_key_of_shared_head,
        attach_to_each_other,
        append_and_extend_heads,
        wrap_spare,
    ],
)
def test_steps_may_share_modules_between_keys(change_state, is_model_first, capsys):
    def run_job(worker):
        state = create_state(is_model_first)
        for step in worker.steps(state):
            change_state(state, step)
            sum(module(torch.ones(())) for module in state.values()).backward()
            for parameter in nn.ModuleDict(state).parameters():
                parameter.data -= parameter.grad / 16
                parameter.grad = None
        layers = nn.ModuleDict(state).named_modules()
        return [(n, m.factor, m.call_count, m.weight.item()) for n, m in layers if type(m) is Scale]

    check_job(run_job)
    assert "warning" not in capsys.readouterr().err


class InitialOnlyIdentity(nn.Identity):
    def __setstate__(self, fields):
        raise AssertionError("an initial module needs no __setstate__")


def test_attached_module_keeps_its_hooks_and_stores_no_constant_attribute(capsys):
    def double_output(module, inputs, output):
        return 2 * output

    def run_job(worker):
        model, spare = nn.Sequential(), InitialOnlyIdentity()
        spare.ticket = "dummy-" + str(len(model))
        spare.register_forward_hook(lambda module, inputs, output: output + 1)
        for step in worker.steps({"model": model, "spare": spare}):
            if step == 0:
                model.append(spare)
            if step == 1:
                model[0].register_forward_hook(double_output)
        return model[0] is spare, model(1)

    assert (worker := LocalWorker(4, [1, 2, 3])).run_job(run_job) == (True, 4)
    assert b"dummy-0" not in bytes(worker.snapshot)
    assert "warning" not in capsys.readouterr().err


def test_snapshot_reads_the_state_twice_however_many_modules_attach_one():
    class Counter:
        def state_dict(self):
            calls.append(None)
            return {}

        def load_state_dict(self, _saved):
            pass

    calls, encoder, models = [], nn.Identity(), [nn.Sequential() for _ in range(20)]
    loop_state = track_state([Counter(), encoder, models])
    for model in models:
        model.append(encoder)
    calls.clear()
    with mock.patch.object(origins, "Target", wraps=origins.Target) as create_target:
        loop_state.capture_snapshot(None)
    assert len(calls) == create_target.call_count == 1


def export_module(module):
    class Exporter:
        def state_dict(self):
            return {"module": module}

        def load_state_dict(self, _saved):
            pass

    return Exporter()


@pytest.mark.parametrize(
    ("change_state", "is_exported"),
    [
        (select_head_once, False),
        (copy_model, False),
        (share_new_module, False),
        pytest.param(
            select_head_once,
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="changed_submodule_blocks_collective"
            ),
        ),
    ],
)
def test_changed_submodules_add_no_call_of_state_dict(change_state, is_exported, capsys):
    """It may have a collective, and only some ranks may make the change."""

    class Counter:
        def state_dict(self):
            print("state_dict")
            return {}

        def load_state_dict(self, _saved):
            pass

    def run_job(worker, change_state):
        state = create_state(True) | {"counter": Counter()}
        state |= {"exporter": export_module(nn.Identity())} if is_exported else {}
        for step in worker.steps(state):
            change_state(state, step)
            state["spare"].call_count += 1

    call_counts = []
    for change in (change_state, lambda *_: None):
        check_job(run_job, change, step_count=3)
        call_counts.append(capsys.readouterr().out.count("state_dict"))
    assert call_counts[0] == call_counts[1] > 0


def test_returned_module_with_its_own_key_adds_no_call_of_state_dict():
    state = create_state(True)
    state["exporter"] = exporter = export_module(state["heads"])
    loop_state = track_state(state)
    select_head_once(state, 1)
    cls = type(exporter)
    with mock.patch.object(cls, "state_dict", autospec=True, side_effect=cls.state_dict) as method:
        loop_state.capture_snapshot(None)
    assert method.call_count == 1


@pytest.mark.parametrize("change_state", [select_head, share_new_module, append_and_extend_heads])
def test_steps_may_share_a_module_that_only_a_state_dict_returns(change_state):
    def run_job(worker):
        state = create_state(True)
        modules = {"model": state["model"], "heads": state["heads"]}
        state["heads"] = export_module(state["heads"])
        for step in worker.steps(state):
            change_state(modules, step)
            for module in modules.values():
                module[0].weight.data += module(torch.ones(())).detach() / 16
        return [module(torch.ones(())).item() for module in modules.values()]

    check_job(run_job)


class Holder:
    def __init__(self, module):
        self.module = module

    def state_dict(self):
        return self.module.state_dict()

    def load_state_dict(self, state_dict):
        self.module.load_state_dict(state_dict)


def append_layer(state):
    state["model"].append(Scale(0.125))


def tie_held_layer(state):
    state["other"][0] = state["model"][0]


def move_held_layer(state):
    state["other"].append(state["model"].pop(0))
    state["model"].append(Scale(0.125))


def rebind_held_layer(state):
    state["holder"].module = state["other"][0]


def run_holder_job(worker, change_state, is_holder_first):
    model, other = nn.Sequential(Scale(0.5)), nn.Sequential(Scale(1.5))
    state = {"holder": Holder(model[0]), "model": model, "other": other}
    state = state if is_holder_first else dict(reversed(state.items()))
    for step in worker.steps(state):
        if step == 1:
            change_state(state)
        model[0].weight.data += other(torch.ones(())).detach()
    return model(torch.ones(())).item(), state["holder"].module(torch.ones(())).item()


@pytest.mark.parametrize("is_holder_first", [True, False])
@pytest.mark.parametrize("change_state", [append_layer, tie_held_layer, move_held_layer])
def test_object_may_hold_a_submodule_in_an_attribute(change_state, is_holder_first, capsys):
    check_job(run_holder_job, change_state, is_holder_first, step_count=3)
    assert "warning" not in capsys.readouterr().err


def copy_held_layer(state):
    state["holder"].module = copy.deepcopy(state["holder"].module)


def copy_holder(state):
    state["holder"] = copy.deepcopy(state["holder"])


@pytest.mark.parametrize("is_holder_first", [True, False])
@pytest.mark.parametrize("change_state", [rebind_held_layer, copy_held_layer, copy_holder])
def test_step_may_rebind_the_module_of_an_object(change_state, is_holder_first):
    check_job(run_holder_job, change_state, is_holder_first, step_count=3)


@pytest.mark.xfail(strict=True, raises=MismatchError, reason="object_loads_into_earlier_module")
def test_step_may_rebind_an_object_to_a_module_with_other_keys():
    def hold_model(state):
        state["holder"].module = state["other"]

    check_job(run_holder_job, hold_model, False, step_count=3)


def check_heads_job(change_state, wrap_heads):
    """`change_state` also gets the modules, because `state` may lack the key of the heads."""

    def run_job(worker):
        state = create_state(True)
        modules = {"model": state["model"], "heads": state["heads"]}
        wrap_heads(state)

        def list_layers():
            return [layer for layer in nn.ModuleDict(modules).modules() if type(layer) is Scale]

        for step in worker.steps(state):
            if step == 1:
                change_state(state, **modules)
            for layer in list_layers():
                layer.weight.data += layer(torch.ones(())).detach() / 16
        return [layer.weight.item() for layer in list_layers()]

    check_job(run_job, step_count=4)


def test_step_may_delete_the_key_of_a_module_that_a_state_dict_returns():
    def delete_key_and_share_layer(state, model, heads):
        del state["heads"]
        model[1] = heads[1] = Scale(0.125)

    check_heads_job(
        delete_key_and_share_layer, lambda state: state.update(export=export_module(state["heads"]))
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="module_without_key_is_unlisted")
def test_step_may_exchange_a_layer_of_a_module_behind_a_forwarding_object():
    class Forwarder:
        def __init__(self, module):
            self.module = module

        def state_dict(self):
            return self.module.state_dict()

        def load_state_dict(self, values):
            self.module.load_state_dict(values)

    def exchange_layers(_state, model, heads):
        model[1], heads[1] = heads[1], model[1]

    check_heads_job(exchange_layers, lambda state: state.update(heads=Forwarder(state["heads"])))
