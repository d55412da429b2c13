"""Steps add or remove submodules, repeat hooks, and assign new functions."""

import copy
import functools
import gc

import pytest

from stepmark.errors import MismatchError, UsageError
from stepmark.state.codec.function_keys import compute_function_key
from stepmark.state.variables.exemptions import AttributeHolder
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names

torch = pytest.importorskip("torch")
nn = torch.nn


class Scale(nn.Module):
    def __init__(self, factor, inner=None):
        super().__init__()
        self.factor, self.call_count, self.inner = factor, 0, inner
        self.register_buffer("offset", torch.randn(2))

    def forward(self, inputs):
        self.call_count += 1
        outputs = inputs if self.inner is None else self.inner(inputs)
        return outputs * self.factor + self.offset / self.call_count


def add_layer(model, step):
    model.append(nn.Linear(2, 2))


def add_nested_modules(model, step):
    model.append(nn.Sequential(Scale(step / 7, nn.LayerNorm(2)), nn.Dropout(0.25)))


def add_user_of_initial_layer(model, step):
    model.append(Scale(0.5, model[0]))


def add_and_remove_layers(model, step):
    if step % 3 == 1:
        del model[-1]
    else:
        model.append(copy.deepcopy(model[0]))


def insert_layers(model, step):
    model.insert(step % 2, Scale(1 + step / 7) if step % 3 else nn.Linear(2, 2))


def wrap_initial_layers(model, step):
    if step < 3:
        model[step] = Scale(0.75, model[step])


def remove_first_layer(model, step):
    if step == 2:
        del model[0]


def remove_initial_layer(model, step):
    if step == 2:
        del model[-1]


def repeat_initial_layers(model, step):
    if step < 2:
        model.append(model[step + 2])
    elif step == 2:
        model[-1] = model[1]
    elif step == 3:
        del model[-1]


class SelfHooked(nn.Linear):
    def __init__(self):
        super().__init__(2, 2)
        self.register_forward_hook(self.scale_output)

    def scale_output(self, module, inputs, output):
        return output * self.bias


def add_layer_with_its_own_hook(model, step):
    model.append(SelfHooked())


def add_layers_with_builtin_functions(model, step):
    model.append(nn.TransformerEncoderLayer(2, 1, 4, activation="gelu" if step % 2 else torch.sin))


@pytest.mark.parametrize(
    "change_model",
    [
        add_layer,
        add_nested_modules,
        add_user_of_initial_layer,
        add_and_remove_layers,
        insert_layers,
        wrap_initial_layers,
        remove_first_layer,
        remove_initial_layer,
        repeat_initial_layers,
        add_layer_with_its_own_hook,
        add_layers_with_builtin_functions,
    ],
)
def test_steps_may_add_and_remove_submodules(change_model, capsys):
    def run_job(worker):
        model = nn.Sequential(nn.Linear(2, 2), scale := Scale(0.5), nn.Linear(2, 2), nn.Tanh())
        scale.register_forward_hook(create_hook(0.25))
        optimizer = torch.optim.Adam(model.parameters(), 0.1)
        for step in worker.steps({"model": model, "optimizer": optimizer}):
            known_ids = {id(p) for group in optimizer.param_groups for p in group["params"]}
            change_model(model, step)
            if parameters := [p for p in model.parameters() if id(p) not in known_ids]:
                optimizer.add_param_group({"params": parameters})
            optimizer.zero_grad()
            model(torch.randn(3, 2)).square().sum().backward()
            optimizer.step()
        return (
            repr(model),
            scale.call_count,
            {name: v.tolist() for name, v in model.state_dict().items()},
        )

    check_job(run_job)
    assert "warning" not in capsys.readouterr().err


@pytest.mark.parametrize("has_initial_metric", [True, False])
def test_steps_may_create_metrics(has_initial_metric, capsys):
    torchmetrics = pytest.importorskip("torchmetrics")

    def create_tracker():
        return torchmetrics.MetricTracker(torchmetrics.MeanMetric(), maximize=True)

    def run_job(worker):
        model = nn.ModuleDict({"tracker": create_tracker()} if has_initial_metric else {})
        for step in worker.steps({"model": model}):
            if "tracker" not in model:
                model["tracker"] = create_tracker()
            if step % 2 == 0:
                model.tracker.increment()
            model.tracker.update(torch.randn(3))
        return model.tracker.compute_all().tolist()

    check_job(run_job)
    assert "warning" not in capsys.readouterr().err


@pytest.mark.xfail(strict=True, raises=UsageError, reason="added_library_submodules_cannot_resume")
def test_added_submodule_may_hold_a_method_of_an_initial_one():
    def run_job(worker):
        model = nn.Sequential(nn.Tanh())
        for _ in worker.steps({"model": model}):
            model.append(Scale(0.5, model[0].forward))
        return model(torch.ones(2)).tolist()

    check_job(run_job)


def create_hook(offset):
    return lambda module, inputs, output: output + offset


@pytest.mark.parametrize("removes_hooks", [False, True])
def test_steps_may_repeat_an_initial_hook(removes_hooks, capsys):
    def run_job(worker):
        model, outputs = nn.Linear(2, 2), []
        model.register_forward_hook(create_hook(0.5))
        model.handle = model.register_forward_hook(create_hook(1.0))
        for step in worker.steps({"model": model, "outputs": outputs}):
            if removes_hooks and step % 2:
                model.handle.remove()
            model.handle = model.register_forward_hook(create_hook(1.0))
            outputs.append(model(torch.ones(2)).tolist())
        return outputs

    check_job(run_job)
    assert "warning" not in capsys.readouterr().err


def double_output(module, inputs, output):
    return 2 * output


class HookCallback:
    def __init__(self):
        self.call_count, self.handle = 0, None

    def shift_input(self, module, inputs, options):
        self.call_count += 1
        return (inputs[0] + self.call_count,), options

    def scale_gradient(self, module, input_gradients, output_gradients):
        return (input_gradients[0] * self.call_count,)

    def state_dict(self):
        return {}

    def load_state_dict(self, saved):
        pass


def test_steps_may_add_and_remove_functions_and_methods_as_hooks(capsys):
    def run_job(worker):
        model, callback, outputs = nn.Sequential(nn.Linear(2, 2)), HookCallback(), []
        for step in worker.steps({"model": model, "callback": callback, "outputs": outputs}):
            if step == 0:
                callback.handle = model[0].register_forward_pre_hook(
                    callback.shift_input, with_kwargs=True
                )
            if step == 1:
                model.register_forward_hook(double_output)
                model[0].register_full_backward_hook(callback.scale_gradient)
            if step == 4:
                callback.handle.remove()
            (output := model(inputs := torch.ones(2, requires_grad=True))).sum().backward()
            outputs.append((output.tolist(), inputs.grad.tolist()))
        return outputs

    check_job(run_job)
    assert "warning" not in capsys.readouterr().err


@pytest.mark.parametrize("has_handle", [False, True])
def test_hook_that_the_first_step_adds_again_is_applied_once(has_handle):
    def run_job(worker):
        model, outputs, is_added = nn.Linear(2, 2), [], False
        handle = model.register_forward_hook(double_output) if has_handle else None
        state = {"model": model, "outputs": outputs}
        for _ in worker.steps(state, process_local=["is_added", "handle"]):
            if has_handle:
                handle.remove()
                handle = model.register_forward_hook(double_output)
            elif not is_added:
                is_added = bool(model.register_forward_hook(double_output))
            outputs.append(model(torch.ones(2)).tolist())
        return outputs, len(model._forward_hooks)

    check_job(run_job)


def test_hook_is_restored_if_only_garbage_holds_its_handle(request):
    def run_job(worker):
        model = nn.Linear(2, 2)
        for step in worker.steps({"model": model}):
            if step == 0:
                cycle = [model.register_forward_hook(double_output)]
                cycle.append(cycle)
                del cycle
        return len(model._forward_hooks)

    gc.disable()
    request.addfinalizer(gc.enable)
    assert LocalWorker(3, [1]).run_job(run_job) == 1


def keep_output(module, inputs, output):
    return output


class HookGuard:
    def __init__(self, module):
        self.handle, self.cycle = module.register_forward_hook(keep_output), self

    def __del__(self):
        self.handle.remove()


def test_finalizer_may_remove_a_hook_during_a_snapshot(request):
    def run_job(worker):
        model = nn.Linear(2, 2)
        for step in worker.steps({"model": model}):
            if step == 0:
                model.handle = model.register_forward_hook(double_output)
                HookGuard(model)
        return len(model._forward_hooks)

    gc.disable()
    request.addfinalizer(gc.enable)
    assert LocalWorker(3, [1]).run_job(run_job) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="second_equal_hook_replaces_restored")
def test_first_step_may_add_a_hook_for_the_second_time():
    def run_job(worker):
        model = nn.Linear(2, 2)
        for step in worker.steps({"model": model}):
            if step < 2:
                model.register_forward_hook(double_output)
        return len(model._forward_hooks)

    assert LocalWorker(3, [1]).run_job(run_job) == 2


def test_resume_is_refused_if_a_temporary_hook_has_suppressed_a_restored_one():
    def run_job(worker):
        model = nn.Linear(2, 2)
        for step in worker.steps({"model": model}):
            if step == 0:
                model.register_forward_hook(double_output)
            with model.register_forward_hook(double_output):
                model(torch.ones(2))

    with pytest.raises(MismatchError, match="added and removed the hook double_output"):
        LocalWorker(3, [1]).run_job(run_job)


def test_new_hook_does_not_take_the_id_of_one_on_an_added_submodule(monkeypatch):
    def run_job(worker):
        monkeypatch.setattr(torch.utils.hooks.RemovableHandle, "next_id", 0)
        model = nn.Sequential()
        for step in worker.steps({"model": model}):
            if step == 0:
                model.append(nn.Identity())
            model[0].register_forward_hook(double_output)
        return model(1)

    check_job(run_job)


class Configuration:
    def __init__(self):
        self.api_key, self.url = "dummy-" + "key", "db://user:dummy-" + "password@host"
        self.factor = 1


def test_added_submodule_stores_only_the_changed_fields_of_a_shared_object():
    def run_job(worker):
        model = nn.Sequential()
        model.configuration = Configuration()
        for _ in worker.steps({"model": model}):
            model.append(nn.Identity())
            model[-1].configuration = model.configuration
            model[0].configuration.factor += 1
        assert b"dummy-" not in bytes(worker.snapshot or b"")
        assert all(layer.configuration is model.configuration for layer in model)
        return vars(model.configuration)

    check_job(run_job)


def test_step_may_attach_another_module_of_the_state():
    def run_job(worker):
        model, spare = nn.Sequential(), nn.Linear(2, 2)
        for step in worker.steps({"model": model, "spare": spare}):
            if step == 0:
                model.append(spare)
        return model[0] is spare

    assert LocalWorker(3, [1]).run_job(run_job)


def test_added_submodule_stores_no_credential_of_a_new_nested_object(capsys):
    def run_job(worker):
        model = nn.Sequential()
        for _ in worker.steps({"model": model}):
            model.append(nn.Identity())
            model[-1].clients = [Configuration()]

    (worker := LocalWorker(2, [9])).run_job(run_job)
    assert b"dummy-key" not in bytes(worker.snapshot)
    assert "api_key" in capsys.readouterr().err


def test_copy_of_a_module_in_the_first_step_gets_the_restored_hook_itself():
    def run_job(worker):
        model = nn.Sequential(nn.Identity())
        for step in worker.steps({"model": model}):
            if step == 0:
                model[0].register_forward_hook(double_output)
            model.append(copy.deepcopy(model[0]))
        return model(1)

    check_job(run_job, step_count=3)


def test_credentials_in_a_new_submodule_or_partial_are_not_stored(capsys):
    def run_job(worker):
        model = nn.Sequential()
        for _ in worker.steps({"model": model}):
            model.append(nn.Tanh())
            model[-1].api_key = "dummy-" + "key"
            model.first = functools.partial(double_output, password="dummy-" + "key")
            model.second = functools.partial(double_output, "dummy-" + "token0OfThisTest1234")

    (worker := LocalWorker(2, [9])).run_job(run_job)
    assert b"dummy-" not in bytes(worker.snapshot)
    assert "api_key" in capsys.readouterr().err


def test_hook_with_another_closure_is_not_restored_as_an_initial_one():
    def run_job(worker):
        model = nn.Linear(2, 2)
        model.register_forward_hook(create_hook(1.0))
        for step in worker.steps({"model": model}):
            if step == 0:
                model.register_forward_hook(create_hook(2.0))

    with pytest.raises(MismatchError, match="hooks or functions of 'model'"):
        LocalWorker(4, [2]).run_job(run_job)


@pytest.mark.parametrize(
    "create_function",
    [
        lambda step: functools.partial(create_hook(1.0), None, ()),
        lambda step: functools.partial(nn.functional.softmin, dim=step % 2),
    ],
)
def test_steps_may_assign_a_new_partial(create_function):
    def run_job(worker):
        model, outputs = nn.Module(), []
        model.function = create_function(0)
        for step in worker.steps({"model": model, "outputs": outputs}):
            outputs.append(model.function(torch.randn(2, 2)).tolist())
            model.function = create_function(step)
        return outputs

    check_job(run_job)


def test_closures_whose_cells_can_change_are_not_equal():
    def create_counter():
        count = 0

        def increment():
            nonlocal count
            count += 1

        return increment, lambda: count

    first, second, only_first, only_second = (create_counter() for _ in range(4))
    only_first, only_second = only_first[0], only_second[0]
    assert compute_function_key(first[1]) != compute_function_key(second[1])
    assert compute_function_key(only_first) != compute_function_key(only_second)


def test_steps_may_toggle_activation_checkpointing():
    transformers = pytest.importorskip("transformers")
    config = {"vocab_size": 8, "n_positions": 4, "n_embd": 4, "n_layer": 1, "n_head": 1}

    def run_job(worker):
        model = transformers.GPT2LMHeadModel(transformers.GPT2Config(**config, use_cache=False))
        model.activation_checkpointing_enable()
        for step in worker.steps({"model": model}):
            model(tokens := torch.randint(8, (2, 4)), labels=tokens).loss.backward()
            model.activation_checkpointing_disable()
            if step != 1:
                model.disable_input_require_grads()
            model.activation_checkpointing_enable()
        return model.lm_head.weight.grad.tolist(), len(model.transformer.wte._forward_hooks)

    check_job(run_job, step_count=3)


def test_unsaved_attribute_of_a_framework_object_is_announced_and_spares_the_others(capsys):
    def run_job(worker):
        holder = AttributeHolder()
        for _ in worker.steps({"trainer": holder}):
            holder.count, holder.values = getattr(holder, "count", 0) + 1, (n for n in "ab")
        return holder.count

    check_job(run_job)
    assert "cannot hold state/trainer<attributes>/values" in capsys.readouterr().err


@pytest.mark.parametrize("adds_token", [False, True])
def test_module_may_hold_a_pretrained_model_and_its_tokenizer(adds_token):
    transformers, tokenizers = map(pytest.importorskip, ["transformers", "tokenizers"])
    config = {"vocab_size": 3, "n_embd": 4, "n_layer": 1, "n_head": 1}

    def run_job(worker):
        backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "a": 1}, "pad"))
        model = nn.Sequential(transformers.GPT2Model(transformers.GPT2Config(**config)))
        model.tokenizer = transformers.PreTrainedTokenizerFast(
            tokenizer_object=backend, pad_token="pad"
        )
        del backend
        for step in worker.steps({"model": model, "ids": (ids := [])}):
            ids.append(model.tokenizer("a", padding="max_length", max_length=2 + step).input_ids)
            if adds_token:
                model.tokenizer.add_tokens(["b"])
        return ids

    if adds_token:
        assert "state/model<attributes>/tokenizer/_tokenizer" in list_lost_names(run_job)
    else:
        check_job(run_job, step_count=2)
